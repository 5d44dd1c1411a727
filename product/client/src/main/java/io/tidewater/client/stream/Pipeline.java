package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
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
    /** A node bounds its unanswered calls, of which one stream should not have all. Credits bound their bytes. */
    private static final int MOST_UNDER_WAY = 5_000;

    private final Caller caller;
    private final Scheduler scheduler;
    private final Call.OpenStream stream;
    private final long token;
    private final Deque<Slot> unsent = new ArrayDeque<>();
    private final Deque<Slot> underWay = new ArrayDeque<>();

    private long sequence;

    /** A batch has been taken back, and nothing is sent until all before it are acknowledged. */
    private boolean draining;

    private @Nullable TidewaterException failure;

    private static final class Slot {
        final Call.Append call;
        final long nextOffset;
        final CompletableFuture<Long> acknowledged;

        boolean stored;

        @Nullable
        TidewaterException refusal;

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
                    batch.format(),
                    batch.bytes());
            unsent.add(new Slot(call, offset + batch.rowCount(), acknowledged));
            sendWhatMay();
        });
    }

    /** An empty batch leaves no gap when it is overtaken, and may never arrive, so the next batch repeats its cursor. */
    private @Nullable String cursorAtRisk() {
        Slot previous = unsent.isEmpty() ? underWay.peekLast() : unsent.peekLast();
        return previous != null && previous.nextOffset == previous.call.offset() ? previous.call.cursor() : null;
    }

    void abandon(TidewaterException cause) {
        scheduler.execute(() -> fail(cause));
    }

    private void sendWhatMay() {
        draining &= !underWay.isEmpty();
        while (!draining && !unsent.isEmpty() && underWay.size() < MOST_UNDER_WAY) {
            underWay.add(unsent.remove());
            send(underWay.getLast());
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void send(Slot slot) {
        boolean first = underWay.peek() == slot;
        CompletableFuture<Reply.Appended> attempt = caller.call(slot.call, cause -> retried(slot, cause));
        slot.attempt = attempt;

        attempt.whenCompleteAsync(
                (reply, thrown) -> {
                    if (failure == null && slot.attempt == attempt) {
                        answered(slot, first, reply, thrown == null ? null : TidewaterException.from(thrown));
                    }
                },
                scheduler);
    }

    /** What follows a refused batch would be read only to be refused too. The batch itself is sent again by the caller. */
    private void retried(Slot refused, TidewaterException cause) {
        if (cause.code() == ErrorCode.BUSY && refused.attempt != null) {
            takeBackFrom(refused.call.sequence() + 1);
        }
    }

    private void takeBackFrom(long firstSequence) {
        draining = true;
        while (!underWay.isEmpty() && underWay.getLast().call.sequence() >= firstSequence) {
            Slot slot = underWay.removeLast();
            if (slot.attempt != null) {
                slot.attempt.cancel(false);
                slot.attempt = null;
            }
            unsent.addFirst(new Slot(slot.call, slot.nextOffset, slot.acknowledged));
        }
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
            takeBackFrom(slot.call.sequence());
        } else {
            slot.refusal = refusal;
        }
        advance();
    }

    /** Outcomes take effect in order, so a batch that was stored before a fence is not reported as failed. */
    private void advance() {
        while (!underWay.isEmpty() && underWay.element().stored) {
            Slot slot = underWay.remove();
            slot.attempt = null;
            slot.acknowledged.complete(slot.nextOffset);
        }
        Slot oldest = underWay.peek();
        if (oldest != null && oldest.refusal != null) {
            fail(oldest.refusal);
            return;
        }
        sendWhatMay();
    }

    private void fail(TidewaterException cause) {
        if (failure != null) {
            return;
        }
        failure = cause;
        underWay.addAll(unsent);
        unsent.clear();
        for (Slot slot = underWay.poll(); slot != null; slot = underWay.poll()) {
            if (slot.attempt != null) {
                slot.attempt.cancel(false);
            }
            slot.acknowledged.completeExceptionally(cause);
        }
    }
}
