package io.tidewater.core.runtime;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.protocol.routing.Lanes;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where one stream's appends go, as the first of them found out. A node hears from a stream about once a second, by when
 * all that belongs to it has left the processor's caches, and a look-up by name costs as much as checking the rows
 * (journal/decisions/speed/porting-the-append-path.md). Thread-safe.
 */
public final class Binding {
    private final TabletRef ref;
    private final long position;
    private volatile @Nullable KnownTablet tablet;
    private Lanes.@Nullable Hint lane;

    /** For the appends that name the same tablet as this one. */
    public Binding(Call.Append stream) {
        this.ref = new TabletRef(stream.table(), stream.tableId(), stream.tablet());
        this.position = stream.position();
    }

    /** The tablet's place in the hash space. */
    public long position() {
        return position;
    }

    /** How the stream's last append was passed on to another node. Only the thread of the stream's connection uses this. */
    public Lanes.@Nullable Hint lane() {
        return lane;
    }

    @SuppressWarnings("ReferenceEquality") // Storing even the same reference again makes work for the collector.
    public void wentBy(Lanes.@Nullable Hint latest) {
        if (lane != latest) {
            lane = latest;
        }
    }

    /** Looks the tablet up only if it has not been found yet, or has gone since. */
    public @Nullable KnownTablet tablet(Function<TabletRef, @Nullable KnownTablet> byName) {
        KnownTablet known = tablet;
        if (known == null || known.schemas().isEmpty()) {
            known = byName.apply(ref);
            tablet = known;
        }
        return known;
    }
}
