package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.routing.Caller;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream's batches in flight and acknowledges them in order. A batch is sent unchanged however often it is
 * sent, and the first final failure fails every batch behind it, for good. Its state lives on the scheduler.
 *
 * <p>While the node is late, small batches wait here and then go as one. Most of a small append's cost does not depend
 * on its rows, so a backlog is then cheaper to store than the same rows would have been on time (journal/backlogs.md).
 */
final class Pipeline {
    /** A node bounds its unanswered calls, of which one stream should not have all. Credits bound their bytes. */
    private static final int MOST_UNDER_WAY = 5_000;

    /** Longer than an append takes on a node that keeps up. */
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Beside this many bytes of rows, an append's own cost is small. */
    private static final int MOST_JOINED_BYTES = 256 << 10;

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

    /** One of the writer's batches. */
    private record Part(EncodedBatch batch, long nextOffset, CompletableFuture<Long> acknowledged) {}

    /** One append. It can take more parts until it is first sent. */
    private static final class Slot {
        final List<Part> parts = new ArrayList<>(1);
        final long offset;
        final long sequence;
        long bytes;
        long sentNanos;
        boolean stored;

        @Nullable
        String cursor;

        Call.@Nullable Append call;

        @Nullable
        TidewaterException refusal;

        @Nullable
        Future<?> attempt;

        Slot(long offset, long sequence) {
            this.offset = offset;
            this.sequence = sequence;
        }

        Part last() {
            return parts.get(parts.size() - 1);
        }

        boolean isEmpty() {
            return last().nextOffset == offset;
        }

        boolean canGrow() {
            return call == null && !isEmpty() && bytes < MOST_JOINED_BYTES;
        }

        boolean takes(EncodedBatch batch) {
            return canGrow()
                    && batch.rowCount() > 0
                    && batch.schemaId() == last().batch.schemaId()
                    && bytes + batch.bytes().length <= MOST_JOINED_BYTES;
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
            Slot slot = unsent.peekLast();
            if (slot == null || !slot.takes(batch)) {
                slot = new Slot(offset, ++sequence);
                slot.cursor = cursorAtRisk();
                unsent.add(slot);
            }
            slot.parts.add(new Part(batch, offset + batch.rowCount(), acknowledged));
            slot.bytes += batch.bytes().length;
            slot.cursor = cursor != null ? cursor : slot.cursor;
            sendWhatMay();
        });
    }

    /** An empty batch leaves no gap when it is overtaken, and may never arrive, so the next batch repeats its cursor. */
    private @Nullable String cursorAtRisk() {
        Slot previous = unsent.isEmpty() ? underWay.peekLast() : unsent.peekLast();
        return previous != null && previous.isEmpty() ? previous.cursor : null;
    }

    void abandon(TidewaterException cause) {
        scheduler.execute(() -> fail(cause));
    }

    private void sendWhatMay() {
        draining &= !underWay.isEmpty();
        while (!draining && !unsent.isEmpty() && underWay.size() < MOST_UNDER_WAY && !waitsForMore()) {
            underWay.add(unsent.remove());
            send(underWay.getLast());
        }
    }

    private boolean waitsForMore() {
        return !underWay.isEmpty()
                && unsent.size() == 1
                && unsent.element().canGrow()
                && scheduler.nanoTime() - underWay.element().sentNanos > LATE_NANOS;
    }

    private Call.Append callOf(Slot slot) {
        if (slot.call == null) {
            EncodedBatch batch = slot.parts.size() == 1
                    ? slot.last().batch
                    : EncodedBatch.join(slot.parts.stream().map(Part::batch).toList());
            slot.call = new Call.Append(
                    stream.table(),
                    stream.tableId(),
                    stream.tablet(),
                    stream.stream(),
                    token,
                    slot.offset,
                    slot.sequence,
                    batch.schemaId(),
                    slot.cursor,
                    RowFormat.NATIVE,
                    batch.bytes());
        }
        return slot.call;
    }

    @SuppressWarnings("ReferenceEquality")
    private void send(Slot slot) {
        boolean first = underWay.peek() == slot;
        CompletableFuture<Reply.Appended> attempt = caller.call(callOf(slot), cause -> retried(slot, cause));
        slot.sentNanos = scheduler.nanoTime();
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
            takeBackFrom(refused.sequence + 1);
        }
    }

    private void takeBackFrom(long firstSequence) {
        draining = true;
        while (!underWay.isEmpty() && underWay.getLast().sequence >= firstSequence) {
            Slot slot = underWay.removeLast();
            if (slot.attempt != null) {
                slot.attempt.cancel(false);
                slot.attempt = null;
            }
            slot.stored = false;
            slot.refusal = null;
            unsent.addFirst(slot);
        }
    }

    /** A gap is a reordering unless every earlier batch had been acknowledged when this one was sent. */
    private void answered(Slot slot, boolean sentFirst, Reply.Appended reply, @Nullable TidewaterException refusal) {
        if (refusal == null && reply.nextOffset() == slot.last().nextOffset) {
            slot.stored = true;
        } else if (refusal == null) {
            String message = "a batch that ends at " + slot.last().nextOffset + " was acknowledged as ending at "
                    + reply.nextOffset();
            slot.refusal = new TidewaterException(ErrorCode.INTERNAL, message);
        } else if (refusal.code() == ErrorCode.OFFSET_GAP && !sentFirst) {
            takeBackFrom(slot.sequence);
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
            slot.parts.forEach(part -> part.acknowledged.complete(part.nextOffset));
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
            slot.parts.forEach(part -> part.acknowledged.completeExceptionally(cause));
        }
    }
}
