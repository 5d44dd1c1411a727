package io.tidewater.core.shard;

import io.tidewater.api.frame.Frame;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.lang.ref.WeakReference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a stream's appends share, and what the first of them found out. A node hears from a stream about once a second,
 * by when all that belongs to it has left the processor's caches. Each look-up by name would then cost more than checking
 * the rows, so later appends make none (journal/append-path.md).
 */
public final class Binding {
    final TabletRef ref;
    final String stream;
    final int schemaId;
    final RowFormat format;
    private final long token;
    private final long position;
    private final String namespace;

    /** Any thread may set it, since a table's schemas never change once it has them. */
    volatile @Nullable Schema schema;

    // Confined to the loop. A connection may outlast a shard's time here, and must not keep its rows in memory.
    private @Nullable Object foundIn;
    private @Nullable WeakReference<Tablet> tablet;

    /** Takes all but the offset, sequence, cursor and rows. */
    public Binding(Call.Append shared) {
        this.ref = new TabletRef(shared.table(), shared.tableId(), shared.tablet());
        this.stream = shared.stream();
        this.schemaId = shared.schemaId();
        this.format = shared.format();
        this.token = shared.token();
        this.position = shared.position();
        // Metrics look it up for each append, and one copy stays in the caches.
        this.namespace = shared.table().namespace().intern();
    }

    public long position() {
        return position;
    }

    public String namespace() {
        return namespace;
    }

    /** The call that a batch of this stream stands for. */
    public Call.Append complete(Frame.Append batch) {
        return new Call.Append(
                ref.table(),
                Objects.requireNonNull(ref.tableId()),
                ref.index(),
                stream,
                token,
                batch.offset(),
                batch.sequence(),
                schemaId,
                batch.cursor(),
                format,
                batch.rows());
    }

    LogRecord.Append recordOf(Frame.Append batch, int rows, byte[] encoded) {
        return new LogRecord.Append(
                ref, stream, token, batch.offset(), batch.sequence(), schemaId, batch.cursor(), rows, encoded);
    }

    /** {@code tenure} is any small object that stands for the manifest which holds the tablet. */
    void link(Object tenure, Tablet found) {
        foundIn = tenure;
        tablet = new WeakReference<>(found);
    }

    /** What looking the tablet up would give, if it has been linked in this tenure and is still there. */
    @Nullable
    Tablet tabletIn(Object tenure) {
        Tablet linked = tablet != null && tenure.equals(foundIn) ? tablet.get() : null;
        return linked == null || linked.isDropped() ? null : linked;
    }
}
