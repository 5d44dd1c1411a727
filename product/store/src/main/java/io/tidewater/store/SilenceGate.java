package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The budget for attempts at a bucket that has stopped answering, each of which would cost a new connection. Those beyond
 * it are held here, where they look like lost ones to their requests. All are sent as soon as the bucket is heard again.
 * Runs on the scheduler.
 */
final class SilenceGate {
    private static final long SILENT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Duration TRIAL_EVERY = Duration.ofSeconds(2);
    private static final int BUDGET = 6;

    /** Left for requests that skip the queue, so that uploads which hang in one folder cannot hold up a log write. */
    private static final int RESERVED = 4;

    private final Scheduler scheduler;
    private final SequencedSet<Held<?>> urgent = new LinkedHashSet<>();
    private final SequencedSet<Held<?>> others = new LinkedHashSet<>();
    private int unanswered;
    private long waitingSinceNanos;
    private boolean waiting;
    private int budget = BUDGET;
    private Scheduler.@Nullable Timer refill;

    SilenceGate(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Each attempt is followed by a call of {@link #ended}. */
    <T> CompletableFuture<T> send(Purpose purpose, Supplier<CompletableFuture<T>> call) {
        unanswered++;
        if (!waiting) {
            waiting = true;
            waitingSinceNanos = scheduler.nanoTime();
        }
        if (!isSilent() || spend(purpose.queues() ? RESERVED : 0)) {
            return call.get();
        }
        var held = new Held<>(call);
        SequencedSet<Held<?>> line = purpose.queues() ? others : urgent;
        line.add(held);
        held.reply.whenComplete((_, _) -> {
            if (held.reply.isCancelled()) {
                line.remove(held);
            }
        });
        return held.reply;
    }

    /** @param heard whether the bucket ended the attempt, even with a refusal. Otherwise it was given up */
    void ended(boolean heard) {
        unanswered--;
        if (!heard) {
            waiting = unanswered > 0 || isSilent();
            return;
        }
        waiting = unanswered > 0;
        waitingSinceNanos = scheduler.nanoTime();
        budget = BUDGET;
        while (!urgent.isEmpty() || !others.isEmpty()) {
            (urgent.isEmpty() ? others : urgent).removeFirst().send();
        }
    }

    private boolean isSilent() {
        return waiting && scheduler.nanoTime() - waitingSinceNanos > SILENT_NANOS;
    }

    private boolean spend(int leaving) {
        if (refill == null) {
            refill = scheduler.schedule(TRIAL_EVERY, this::refill);
        }
        if (budget <= leaving) {
            return false;
        }
        budget--;
        return true;
    }

    private void refill() {
        budget = Math.min(BUDGET, budget + 1);
        refill = budget < BUDGET ? scheduler.schedule(TRIAL_EVERY, this::refill) : null;
        // The newest has the longest left to be answered in.
        if (!urgent.isEmpty() && spend(0)) {
            urgent.removeLast().send();
        } else if (!others.isEmpty() && spend(RESERVED)) {
            others.removeLast().send();
        }
    }

    private final class Held<T> implements Transfer.Progress {
        final Transfer<T> reply = new Transfer<>(this);
        private final Supplier<CompletableFuture<T>> call;
        private final long heldNanos = scheduler.nanoTime();
        private volatile Transfer.@Nullable Progress progress;

        Held(Supplier<CompletableFuture<T>> call) {
            this.call = call;
        }

        void send() {
            CompletableFuture<T> sent = call.get();
            progress = sent instanceof Transfer<T> transfer ? transfer.progress() : null;
            reply.whenComplete((_, _) -> sent.cancel(true));
            sent.whenComplete((value, failure) -> {
                if (failure == null) {
                    reply.complete(value);
                } else {
                    reply.completeExceptionally(failure);
                }
            });
        }

        @Override
        public Duration quietFor() {
            Transfer.Progress known = progress;
            return known == null ? Duration.ofNanos(scheduler.nanoTime() - heldNanos) : known.quietFor();
        }

        @Override
        public long announcedBytes() {
            Transfer.Progress known = progress;
            return known == null ? 0 : known.announcedBytes();
        }
    }
}
