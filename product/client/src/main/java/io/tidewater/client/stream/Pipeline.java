package io.tidewater.client.stream;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.routing.Caller;
import io.tidewater.client.routing.RouterOptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream's batches in flight and acknowledges them in order. A batch is sent unchanged however often it is
 * sent, and the first final failure fails every batch behind it, for good. Its state lives on the scheduler.
 */
final class Pipeline {
    /** About 80 MB/s at a 100 ms acknowledgement, and the most that a reordering or a refusal makes a writer send again. */
    private static final long WINDOW_BYTES = 8 << 20;

    /** For when answers are slow. It is as much as one request takes of a stream, so that a backlog arrives in order. */
    private static final long WIDE_WINDOW_BYTES = Limits.MAX_BATCH_BYTES;

    /**
     * A full node reads every retry only to refuse it. So the window starts again from this after a {@code busy}, and
     * grows by what is acknowledged.
     */
    private static final long WINDOW_BYTES_AFTER_BUSY = 1 << 20;

    /** This much is worth a connection of its own, even to a slow node. A backlog still waits, to go as one request. */
    private static final long LARGE_BATCH_BYTES = 1 << 20;

    /** As many as one request takes, so that they stay in order. About 30,000 one-row batches a second. */
    private static final int WINDOW_BATCHES = 5_000;

    /**
     * Small batches wait behind one that is this late, or that follows such a one. Each would otherwise
     * open a connection of its own, and thousands of writers would use up a slow node's descriptors in seconds.
     */
    private static final Duration OVERDUE = RouterOptions.defaults().doubtAfter();

    private final Caller caller;
    private final Scheduler scheduler;
    private final Call.OpenStream stream;
    private final long token;
    private final Deque<Slot> unsent = new ArrayDeque<>();
    private final Deque<Slot> window = new ArrayDeque<>();
    private long windowBytes;
    private long earnedBytes = WIDE_WINDOW_BYTES;
    private long sequence;
    private int overtakers;
    private boolean lastWasLate;
    private @Nullable TidewaterException failure;

    private static final class Slot {
        final Call.Append call;
        final long nextOffset;
        final CompletableFuture<Long> acknowledged;
        long sentNanos;
        boolean stored;

        @Nullable
        TidewaterException refusal;

        /** It arrived before an earlier batch, and waits to be sent again. */
        boolean overtook;

        @Nullable
        Future<?> attempt;

        Slot(Call.Append call, long nextOffset, CompletableFuture<Long> acknowledged) {
            this.call = call;
            this.nextOffset = nextOffset;
            this.acknowledged = acknowledged;
        }
    }

    Pipeline(Caller caller, Scheduler scheduler, Call.OpenStream stream, long token) {
        this.caller = caller;
        this.scheduler = scheduler;
        this.stream = stream;
        this.token = token;
    }

    void submit(long offset, EncodedBatch batch, @Nullable String cursor, CompletableFuture<Long> acknowledged) {
        scheduler.execute(() -> {
            if (failure != null) {
                acknowledged.completeExceptionally(failure);
                return;
            }
            var call = new Call.Append(
                    stream.table(),
                    stream.tableId(),
                    stream.tablet(),
                    stream.stream(),
                    token,
                    offset,
                    ++sequence,
                    batch.schemaId(),
                    cursor != null ? cursor : cursorAtRisk(),
                    RowFormat.NATIVE,
                    batch.bytes());
            unsent.add(new Slot(call, offset + batch.rowCount(), acknowledged));
            fillWindow();
        });
    }

    /** An empty batch leaves no gap when it is overtaken, and may never arrive, so the next batch repeats its cursor. */
    private @Nullable String cursorAtRisk() {
        Slot previous = unsent.isEmpty() ? window.peekLast() : unsent.peekLast();
        return previous != null && previous.nextOffset == previous.call.offset() ? previous.call.cursor() : null;
    }

    void abandon(TidewaterException cause) {
        scheduler.execute(() -> fail(cause));
    }

    private void fillWindow() {
        Slot oldest = window.peek();
        boolean late = lastWasLate || (oldest != null && isLate(oldest));
        boolean slow = late && oldest != null;
        long mostBytes = Math.min(earnedBytes, late ? WIDE_WINDOW_BYTES : WINDOW_BYTES);
        while (overtakers == 0 && !unsent.isEmpty() && window.size() < WINDOW_BATCHES) {
            int bytes = unsent.element().call.rows().length;
            if ((slow && (bytes < LARGE_BATCH_BYTES || unsent.size() > 1))
                    || (!window.isEmpty() && windowBytes + bytes > mostBytes)) {
                return;
            }
            Slot slot = unsent.remove();
            window.add(slot);
            windowBytes += bytes;
            send(slot);
        }
    }

    private boolean isLate(Slot slot) {
        return scheduler.nanoTime() - slot.sentNanos > OVERDUE.toNanos();
    }

    @SuppressWarnings("ReferenceEquality")
    private void send(Slot slot) {
        boolean first = window.peek() == slot;
        CompletableFuture<Reply.Appended> attempt = caller.call(slot.call, cause -> retried(slot, cause));
        slot.attempt = attempt;
        slot.sentNanos = scheduler.nanoTime();
        attempt.whenCompleteAsync(
                (reply, thrown) -> {
                    if (failure == null && slot.attempt == attempt) {
                        answered(slot, first, reply, thrown == null ? null : TidewaterException.from(thrown));
                    }
                },
                scheduler);
    }

    /** Batches before the refused one stay under way, since the node may be storing them. */
    private void retried(Slot refused, TidewaterException cause) {
        if (cause.code() != ErrorCode.BUSY) {
            return;
        }
        earnedBytes = WINDOW_BYTES_AFTER_BUSY;
        while (windowBytes > earnedBytes
                && window.size() > 1
                && window.getLast().call.sequence() >= refused.call.sequence()
                && !window.getLast().stored) {
            takeBack(window.removeLast());
        }
    }

    private void takeBack(Slot slot) {
        if (slot.attempt != null) {
            slot.attempt.cancel(false);
            slot.attempt = null;
        }
        if (slot.overtook) {
            overtakers--;
        }
        windowBytes -= slot.call.rows().length;
        unsent.addFirst(new Slot(slot.call, slot.nextOffset, slot.acknowledged));
    }

    /** A gap is a reordering unless every earlier batch had been acknowledged when this one was sent. */
    private void answered(Slot slot, boolean sentFirst, Reply.Appended reply, @Nullable TidewaterException refusal) {
        if (refusal == null && reply.nextOffset() == slot.nextOffset) {
            slot.stored = true;
        } else if (refusal == null) {
            String message =
                    "a batch that ends at " + slot.nextOffset + " was acknowledged as ending at " + reply.nextOffset();
            slot.refusal = new TidewaterException(ErrorCode.INTERNAL, message);
        } else if (refusal.code() == ErrorCode.OFFSET_GAP && !sentFirst) {
            slot.overtook = true;
            overtakers++;
        } else {
            slot.refusal = refusal;
        }
        advance();
    }

    /** Outcomes take effect in order, so a batch that was stored before a fence is not reported as failed. */
    private void advance() {
        while (!window.isEmpty() && window.element().stored) {
            Slot slot = window.remove();
            windowBytes -= slot.call.rows().length;
            earnedBytes += slot.call.rows().length;
            lastWasLate = isLate(slot);
            slot.acknowledged.complete(slot.nextOffset);
        }
        Slot oldest = window.peek();
        if (oldest != null && oldest.refusal != null) {
            fail(oldest.refusal);
            return;
        }
        if (oldest != null && oldest.overtook) {
            overtakers = 0;
            for (Slot slot : window) {
                if (slot.overtook) {
                    slot.overtook = false;
                    send(slot);
                }
            }
        }
        fillWindow();
    }

    private void fail(TidewaterException cause) {
        if (failure != null) {
            return;
        }
        failure = cause;
        window.addAll(unsent);
        unsent.clear();
        for (Slot slot = window.poll(); slot != null; slot = window.poll()) {
            if (slot.attempt != null) {
                slot.attempt.cancel(false);
            }
            slot.acknowledged.completeExceptionally(cause);
        }
    }
}
