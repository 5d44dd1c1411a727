package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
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
 * <p>A stream that is behind holds small batches back, and sends them as one. Most of a small append's cost does not depend
 * on its rows, so a backlog is cheaper to store than the same rows were on time. A batch that has been sent is never
 * joined, since a late copy of it may yet be stored (journal/decisions/clients/joined-backlogs.md).
 */
final class Pipeline {
    /** A node bounds its unanswered calls, of which one stream should not have all. Credits bound their bytes. */
    private static final int MOST_UNDER_WAY = 5_000;

    /** Longer than an append takes on a node that keeps up. */
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** With one, a stream that flushes rarely would wait twice for a slow node. */
    private static final int UNDER_WAY_WHILE_BEHIND = 2;

    /** After an append that took this long, one is under way at a time. A second would carry a moment's rows at the price of many. */
    private static final long FAR_BEHIND_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Beside this many bytes of rows, an append's own cost is small. */
    private static final int MOST_JOINED_BYTES = 256 << 10;

    private final Caller caller;
    private final Scheduler scheduler;
    private final Call.OpenStream stream;
    private final long token;
    private final Deque<Slot> unsent = new ArrayDeque<>();
    private final Deque<Slot> underWay = new ArrayDeque<>();

    private long sequence;
    private long unsentBytes;
    private long lastTookNanos;

    /** A batch has been taken back, and nothing is sent until all before it are acknowledged. */
    private boolean draining;

    private @Nullable TidewaterException failure;

    private static final class Slot {
        final Call.Append call;
        final EncodedBatch batch;
        final long nextOffset;
        final CompletableFuture<Long> acknowledged;

        /** The writer's batches, if it was joined from several. */
        List<Slot> parts = List.of();

        boolean joinable = true;
        long sentNanos;
        boolean stored;

        @Nullable
        TidewaterException refusal;

        @Nullable
        Future<?> attempt;

        Slot(Call.Append call, EncodedBatch batch, CompletableFuture<Long> acknowledged) {
            this.call = call;
            this.batch = batch;
            this.nextOffset = call.offset() + batch.rowCount();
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
            unsent.add(new Slot(call, batch, acknowledged));
            unsentBytes += batch.bytes().length;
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
        while (!draining && !unsent.isEmpty() && underWay.size() < MOST_UNDER_WAY && !waitsForMore()) {
            underWay.add(takeNext());
            send(underWay.getLast());
        }
    }

    private boolean waitsForMore() {
        if (underWay.isEmpty() || unsentBytes >= MOST_JOINED_BYTES || !unsent.element().joinable) {
            return false;
        }
        return lastTookNanos > FAR_BEHIND_NANOS
                || (underWay.size() >= UNDER_WAY_WHILE_BEHIND
                        && Math.max(lastTookNanos, ageOf(underWay.element())) > LATE_NANOS);
    }

    private long ageOf(Slot slot) {
        return scheduler.nanoTime() - slot.sentNanos;
    }

    private Slot takeNext() {
        Slot first = unsent.remove();
        long bytes = first.batch.bytes().length;
        List<Slot> parts = new ArrayList<>(1);
        parts.add(first);
        for (Slot next = unsent.peek(); next != null && first.joinable && next.joinable; next = unsent.peek()) {
            if (bytes + next.batch.bytes().length > MOST_JOINED_BYTES || !first.batch.canBeJoinedBy(next.batch)) {
                break;
            }
            bytes += next.batch.bytes().length;
            parts.add(unsent.remove());
        }
        unsentBytes -= bytes;
        try {
            return parts.size() == 1 ? first : join(parts);
        } catch (RuntimeException | OutOfMemoryError e) {
            // Joining only saves the node some work.
            for (int i = parts.size() - 1; i > 0; i--) {
                putBack(parts.get(i));
            }
            return first;
        }
    }

    /** It leaves the stream as its parts would, with the last cursor that any of them has. */
    private static Slot join(List<Slot> parts) {
        EncodedBatch batch =
                EncodedBatch.join(parts.stream().map(part -> part.batch).toList());
        String cursor = null;
        for (Slot part : parts) {
            cursor = part.call.cursor() == null ? cursor : part.call.cursor();
        }
        Call.Append first = parts.get(0).call;
        var joined = new Slot(
                first.withBatch(first.offset(), first.sequence(), cursor, batch.bytes()),
                batch,
                new CompletableFuture<>());
        joined.parts = parts;
        return joined;
    }

    @SuppressWarnings("ReferenceEquality")
    private void send(Slot slot) {
        boolean first = underWay.peek() == slot;
        CompletableFuture<Reply.Appended> attempt = attempt(slot);
        slot.attempt = attempt;
        slot.joinable = false;
        slot.sentNanos = scheduler.nanoTime();

        attempt.whenCompleteAsync(
                (reply, thrown) -> {
                    if (failure == null && slot.attempt == attempt) {
                        answered(slot, first, reply, thrown == null ? null : TidewaterException.from(thrown));
                    }
                },
                scheduler);
    }

    private CompletableFuture<Reply.Appended> attempt(Slot slot) {
        try {
            return caller.call(slot.call, cause -> retried(slot, cause));
        } catch (RuntimeException | OutOfMemoryError e) {
            return CompletableFuture.failedFuture(e);
        }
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
            slot.stored = false;
            slot.refusal = null;
            putBack(slot);
        }
    }

    private void putBack(Slot slot) {
        slot.joinable = false;
        unsent.addFirst(slot);
        unsentBytes += slot.batch.bytes().length;
    }

    /** The refusal may be of one part, or only of their sum. Sent singly, each fares as it would have. */
    private void takeApart(Slot joined) {
        takeBackFrom(joined.call.sequence());
        unsentBytes -= unsent.remove().batch.bytes().length;
        for (int i = joined.parts.size() - 1; i >= 0; i--) {
            putBack(joined.parts.get(i));
        }
    }

    /** A gap is a reordering unless every earlier batch had been acknowledged when this one was sent. */
    private void answered(Slot slot, boolean sentFirst, Reply.Appended reply, @Nullable TidewaterException refusal) {
        if (refusal == null && reply.nextOffset() == slot.nextOffset) {
            slot.stored = true;
            lastTookNanos = ageOf(slot);
        } else if (refusal == null) {
            String message =
                    "a batch that ends at " + slot.nextOffset + " was acknowledged as ending at " + reply.nextOffset();
            slot.refusal = new TidewaterException(ErrorCode.INTERNAL, message);
        } else if (refusal.code() == ErrorCode.OFFSET_GAP && !sentFirst) {
            takeBackFrom(slot.call.sequence());
        } else if (!slot.parts.isEmpty()
                && (refusal.code() == ErrorCode.BAD_ROWS || refusal.code() == ErrorCode.LIMIT_EXCEEDED)) {
            takeApart(slot);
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
            slot.parts.forEach(part -> part.acknowledged.completeExceptionally(cause));
            slot.acknowledged.completeExceptionally(cause);
        }
    }
}
