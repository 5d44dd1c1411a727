package io.tidewater.client.link;

import io.tidewater.api.wire.Call;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.IdTable;
import io.tidewater.protocol.routing.Lanes;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call on one connection that has no reply yet. */
final class Outgoing implements IdTable.Entry, Lanes.Sent {
    private final Link link;
    final int id;
    final Lanes.Waiter waiter;
    final long madeNanos;

    /** An append's rows are not those of this call, but {@link #rows}. */
    Call<?> call;

    /** An append's rows, until they have been written. */
    private @Nullable ByteBuffer rows;

    int rowBytes;

    /** Set while the rows are elsewhere: what is run when there is room for them. */
    @Nullable
    Runnable onRoom;

    int awaitedBytes;

    /** What it uses of the connection's allowance. */
    int unaskedBytes;

    /** An append's stream. Until the append has been given to {@link Credits}, it is only a hint. */
    Credits.@Nullable Stream stream;

    /** It has had to ask for credit, and waits in its stream's line. */
    boolean inLine;

    boolean granted;

    /** For how long the node has answered pings, and not this. */
    int owedSeconds;

    Outgoing(Link link, int id, Call<?> call, Lanes.Waiter waiter, long madeNanos) {
        this.link = link;
        this.id = id;
        this.call = call;
        this.waiter = waiter;
        this.madeNanos = madeNanos;
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public void cancel() {
        link.cancel(this);
    }

    @Override
    public Lanes.@Nullable Hint hint() {
        return stream;
    }

    @Override
    public void deliver(Call.Append head, ByteBuffer lent) {
        call = head;
        onRoom = null;
        rows = lent;
        rowBytes = lent.remaining();
        link.transmit(this);
        if (rows != null) {
            rows = ByteBuffer.wrap(Frame.Append.keep(lent));
        }
    }

    /** Gives the rows to be written, which happens once. */
    ByteBuffer takeRows() {
        ByteBuffer taken = Objects.requireNonNull(rows);
        rows = null;
        return taken;
    }

    /** The node has no deadline for an ask while it grants others of its stream, nor for rows that are still on their way here. */
    boolean mayWait(long sinceNanos) {
        boolean creditFlows = stream != null && stream.line.grantedNanos - sinceNanos >= 0;
        return onRoom != null ? granted || creditFlows : inLine && creditFlows;
    }
}
