package io.tidewater.core.connection;

import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.IdTable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A call that a connection has yet to answer, and what it holds meanwhile. Only its {@link Sender} methods are thread-safe. */
final class OpenCall implements Sender, IdTable.Entry {
    enum Stage {
        /** It waits for credit behind others of its stream, which have the deadline. */
        HELD_BACK,
        /** It waits for credit, from its stream's owner and then from the port. */
        ASKING,
        /** Its bytes are set aside, and have yet to arrive. */
        AWAITED,
        /** The node is working on it. */
        RUNNING
    }

    private final Session session;
    final int id;
    Stage stage = Stage.AWAITED;
    long dueNanos;
    int bytes;
    volatile boolean dropped;

    /** What it holds of a budget. An append within the allowance holds nothing there. */
    Budget.@Nullable Share share;

    /** What it holds of the connection's {@link Allowance}. */
    int allowedBytes;

    /** Whether it is in the connection's {@link AppendCount}. */
    boolean counted;

    /** Its frame has begun. */
    boolean arriving;

    SessionOutput.@Nullable AckBatch ackBatch;

    @Nullable
    CompletableFuture<?> reply;

    /** The stream of an append, while it waits for credit. */
    StreamNumbers.@Nullable Bound asksFor;

    @Nullable
    CompletableFuture<Void> creditOver;

    @Nullable
    LongConsumer timer;

    long beganNanos;

    OpenCall(Session session, int id) {
        this.session = session;
        this.id = id;
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public void answer(Reply outcome) {
        session.answerSoon(this, outcome);
    }

    @Override
    public void timeWith(LongConsumer waits) {
        timer = waits;
    }

    @Override
    public boolean hasLeft() {
        return dropped;
    }

    /** An ask is not late while its stream's earlier ones are being granted. */
    boolean isLate(long now) {
        Long putOff = asksFor == null ? null : asksFor.asksDueNanos;
        return stage != Stage.HELD_BACK && now - dueNanos >= 0 && (putOff == null || now - putOff >= 0);
    }

    void endCredit() {
        if (creditOver != null) {
            creditOver.complete(null);
        }
    }
}
