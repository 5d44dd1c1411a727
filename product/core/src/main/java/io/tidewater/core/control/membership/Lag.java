package io.tidewater.core.control.membership;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Whether a ping would wait inside this node. A node that is swamped misses pings just as one that is cut off does, and
 * only it can tell which. It finds out by sending an empty task through each queue that a ping has to pass.
 */
final class Lag {
    private final Scheduler loop;
    private final Timing timing;
    private final List<Probe> probes = new CopyOnWriteArrayList<>();
    private final Waits waits = new Waits();
    private long lastNanos;
    private long laggingUntilNanos;
    private long jammedUntilNanos;

    private static final class Probe {
        final Executor queue;
        volatile boolean waiting;
        volatile long tookNanos;
        long sentNanos;

        Probe(Executor queue) {
            this.queue = queue;
        }
    }

    Lag(Scheduler loop, Timing timing) {
        this.loop = loop;
        this.timing = timing;
        this.laggingUntilNanos = loop.nanoTime();
        this.jammedUntilNanos = loop.nanoTime();
    }

    /** May be called from any thread, unlike the rest. */
    void watch(Executor queue) {
        probes.add(new Probe(queue));
    }

    /** Gives the longest wait in any queue, in nanoseconds, that of the loop included. */
    long tick(long loopNanos) {
        long now = loop.nanoTime();
        long worst = loopNanos;
        long answered = 0;
        for (Probe probe : probes) {
            answered = Math.max(answered, probe.tookNanos);
            if (probe.waiting) {
                worst = Math.max(worst, now - probe.sentNanos);
            } else if (!send(probe, now)) {
                worst = Long.MAX_VALUE;
            }
        }
        // A node that is late misses ticks, and each sample stands for those too.
        long missed = Math.min(loopNanos, timing.failureTimeout().toNanos())
                / timing.tick().toNanos();
        lastNanos = Math.max(worst, answered);
        waits.sample(lastNanos, 1 + missed);
        if (worst > timing.suspicion().toNanos()) {
            // It has to last until a peer has read it in a heartbeat.
            laggingUntilNanos = now + timing.failureTimeout().toNanos();
        }
        if (worst > timing.isolation().toNanos() / 2) {
            jammedUntilNanos = now + timing.failureTimeout().toNanos();
        }
        return worst;
    }

    /** Whether a ping would wait so long that its sender may give it up. */
    boolean isJammed() {
        return loop.nanoTime() - jammedUntilNanos < 0;
    }

    /** Whether tasks have been prompt in every queue for most of the last seconds. */
    boolean hasSpareTime() {
        return waits.highMillis() <= timing.prompt().toMillis();
    }

    boolean isQueueing() {
        return lastNanos > timing.harmlessAnswer().toNanos();
    }

    boolean isLagging() {
        return loop.nanoTime() - laggingUntilNanos < 0;
    }

    private boolean send(Probe probe, long now) {
        probe.sentNanos = now;
        probe.waiting = true;
        try {
            probe.queue.execute(() -> {
                probe.tookNanos = loop.nanoTime() - now;
                probe.waiting = false;
            });
            return true;
        } catch (RejectedExecutionException full) {
            probe.waiting = false;
            return false;
        }
    }
}
