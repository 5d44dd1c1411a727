package io.tidewater.core.workers;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Judges whether checkpoints are short of cores or of the link to the store, by where they queue. It needs no figure for the
 * link: files queue for it when far more are on their way than it has just carried. Runs on the loop.
 */
final class BottleneckDetector {
    /** Two trips to the store, so that files which are only in flight do not count as a queue. */
    private static final long LATELY_NANOS = Duration.ofMillis(125).toNanos();

    /** What may be sent before the link has shown anything. One of 1 Gbit/s carries it in half that time. */
    private static final long UNPROVEN_BYTES = 8 << 20;

    /** A burst's uploads speed up as its handshakes end, and busy cores are late to see them stored. Neither is a queue. */
    private static final int GROWTH = 2;

    /** One connection takes longer over a larger file's extra bytes than a core would take to compress them. */
    private static final long CONNECTION_BYTES = 4 << 20;

    private record Stored(long nanos, long bytes) {}

    private final Scheduler clock;
    private final Queue<Stored> lately = new ArrayDeque<>();
    private long latelyBytes;
    private long unstoredBytes;
    private long queuedNanos;

    BottleneckDetector(Scheduler clock) {
        this.clock = clock;
        this.queuedNanos = clock.nanoTime() - LATELY_NANOS;
    }

    void passesQueue() {
        queuedNanos = clock.nanoTime();
    }

    void follow(long bytes, CompletableFuture<?> stored) {
        unstoredBytes += bytes;
        stored.whenComplete((_, failure) -> {
            unstoredBytes -= bytes;
            if (failure == null) {
                forgetOld();
                lately.add(new Stored(clock.nanoTime(), bytes));
                latelyBytes += bytes;
            }
        });
    }

    /** Whether passes have lately queued for the cores, and files do not queue for the link, as a pass of this size finds it. */
    boolean isOfCores(long passBytes) {
        forgetOld();
        return passBytes < CONNECTION_BYTES
                && isRecent(queuedNanos)
                && unstoredBytes <= UNPROVEN_BYTES + GROWTH * latelyBytes;
    }

    private void forgetOld() {
        while (!lately.isEmpty() && !isRecent(lately.element().nanos)) {
            latelyBytes -= lately.remove().bytes;
        }
    }

    private boolean isRecent(long nanos) {
        return clock.nanoTime() - nanos < LATELY_NANOS;
    }
}
