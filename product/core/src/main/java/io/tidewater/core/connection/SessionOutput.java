package io.tidewater.core.connection;

import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.AppendPacer;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's frames, in as few writes to the socket as it can. Frames that are sent in one turn of the loop leave
 * together, and acknowledgements wait briefly for those of the appends that came with theirs.
 */
final class SessionOutput {
    private static final long KEEP_ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /**
     * Appends that arrived together. A write to a socket costs more than all the rest of an append, so their acknowledgements wait for the
     * last of them. They do not wait long, or one slow log would delay the others (journal/decisions/speed/fewer-socket-writes.md).
     */
    static final class AckBatch {
        private final long cameNanos;
        private int unanswered;

        private AckBatch(long cameNanos) {
            this.cameNanos = cameNanos;
        }
    }

    private final Sessions sessions;
    private final Pipe pipe;

    /** The routes as its client last heard them, or nothing if that is another node. */
    Reply.@Nullable Routes told;

    /** The appends of the read that is under way. */
    private @Nullable AckBatch arriving;

    private Scheduler.@Nullable Timer hold;

    /** Whose acknowledgements wait without a timer, until they are late. */
    private @Nullable AckBatch heldLong;

    /** Acknowledgements that wait for others. They are encoded only when they leave, so that a held one touches no socket. */
    private @Nullable Held lastHeld;

    private record Held(Frame.Answer answer, @Nullable Held before) {}

    /** A client of release 0.4 cannot be asked for patience. */
    boolean mayAskForPatience = true;

    private long sentNanos;

    /** When the patience that was last asked for ends. A write renews it after a quarter of its time, and one is made after half. */
    private long patientUntilNanos;

    private boolean flushDue;
    private boolean closed;

    SessionOutput(Sessions sessions, Pipe pipe) {
        this.sessions = sessions;
        this.pipe = pipe;
        this.patientUntilNanos = sessions.loop.nanoTime();
    }

    /** Nothing more is written. */
    void close() {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    void send(Frame frame) {
        if (!closed) {
            writeHeld();
            pipe.write(frame);
            flushSoon();
        }
    }

    /** Has the append acknowledged with the others of this read. Another node's appends are not, since it batches them for its own clients. */
    void addToBatch(OpenCall append, long cameNanos) {
        if (told != null) {
            if (arriving == null) {
                arriving = new AckBatch(cameNanos);
            }
            append.ackBatch = arriving;
            arriving.unanswered++;
        }
    }

    void endBatch() {
        arriving = null;
    }

    /** The call has been dropped, so no acknowledgement waits for it any more. */
    void stopWaitingFor(OpenCall call) {
        if (call.ackBatch != null) {
            call.ackBatch.unanswered--;
        }
    }

    /** Sends the reply to a call that has been dropped, and leaves so many others open. */
    void answer(OpenCall call, Reply reply, int openCalls) {
        AckBatch others = call.ackBatch;
        if (others != null && others.unanswered > 0 && reply instanceof Reply.Appended) {
            lastHeld = new Held(new Frame.Answer(call.id, reply), lastHeld);
            flushAfterHold(others, openCalls);
        } else {
            send(new Frame.Answer(call.id, reply));
        }
    }

    private void writeHeld() {
        if (lastHeld != null) {
            var inOrder = new ArrayDeque<Frame>();
            for (Held held = lastHeld; held != null; held = held.before) {
                inOrder.addFirst(held.answer);
            }
            lastHeld = null;
            inOrder.forEach(pipe::write);
        }
    }

    private void flushAfterHold(AckBatch others, int openCalls) {
        if (hold != null || flushDue) {
            return;
        }
        long waited = sessions.loop.nanoTime() - others.cameNanos;
        // A client that has more under way may be waiting for this acknowledgement to send on.
        if (openCalls == others.unanswered && AppendPacer.holdsAcksUntilLate(waited, sessions.busyConnections())) {
            heldLong = heldLong == null ? others : heldLong;
        } else {
            hold = sessions.loop.schedule(AppendPacer.ackHold(waited), this::flush);
        }
    }

    void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            sessions.flushSoon(this);
        }
    }

    void flush() {
        flushDue = false;
        heldLong = null;
        if (hold != null) {
            hold.cancel();
            hold = null;
        }
        sentNanos = sessions.loop.nanoTime();
        if (!closed) {
            writeHeld();
            sessions.addNews(this, pipe);
            long patience = patienceNanos();
            if (patience > 0 && patientUntilNanos - sentNanos <= patience / 4 * 3) {
                patientUntilNanos = sentNanos + patience;
                pipe.write(new Frame.Patience((int) TimeUnit.NANOSECONDS.toMillis(patience)));
            }
            pipe.flush();
        }
    }

    /** The client has begun to wait for replies, and from now on must hear that the node is alive. */
    void startKeepAlive(long now) {
        sentNanos = now;
    }

    void tick(long now, boolean idle) {
        if (heldLong != null && (idle || AppendPacer.isLate(now - heldLong.cameNanos))) {
            flushSoon();
        }
        if (idle || now - sentNanos < KEEP_ALIVE_NANOS) {
            return;
        }
        long patience = patienceNanos();
        if (patience == 0) {
            send(new Frame.Alive(0));
        } else if (patientUntilNanos - now <= patience / 2) {
            flushSoon();
        }
    }

    private long patienceNanos() {
        return mayAskForPatience ? sessions.port.routes().patience().toNanos() : 0;
    }
}
