package io.tidewater.core.control.membership;

import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * How slow this node is itself. A node that is short of CPU hears its peers late, so it must wait longer before it concludes
 * anything from their silence. Runs on the loop.
 */
public final class OwnDelay {
    private static final int PATIENCE_PER_WAIT = 8;

    private final Timing timing;
    private final Peers peers;
    private final Lag lag;
    private long lastTickNanos;
    private long latenessNanos;

    /** How long a ping has lately waited here, or at most neighbours. */
    private long slownessNanos;

    OwnDelay(Timing timing, Peers peers, Lag lag) {
        this.timing = timing;
        this.peers = peers;
        this.lag = lag;
    }

    /** Names a queue that pings pass through. May be called from any thread. */
    public void watchForLag(Executor queue) {
        lag.watch(queue);
    }

    /** Whether tasks have lately not had to queue for this node's threads. */
    public boolean hasSpareTime() {
        return lag.hasSpareTime();
    }

    /**
     * Notes that this node's machine denies it so much of its processor time. Its peers' machines may well do the same, and the
     * queues here take seconds to show it, in which time a starved peer could pass for a dead one.
     */
    public void isStarvedBy(int percent) {
        slownessNanos = Math.max(slownessNanos, timing.failureTimeout().toNanos() * percent / 100);
    }

    /** Whether tasks had to queue for this node's threads at the last tick. */
    public boolean isQueueing() {
        return lag.isQueueing();
    }

    /** Whether pings have lately waited long, here or at most neighbours, or this node's machine starves it. It fades over a second or two. */
    public boolean isBehind() {
        return isLagging() || slownessNanos > timing.suspicion().toNanos();
    }

    public boolean isLagging() {
        return lag.isLagging();
    }

    /** How much longer than usual a silence must last before this node, being slow itself, concludes anything from it. */
    public Duration allowance() {
        return Duration.ofNanos(PATIENCE_PER_WAIT
                * Math.max(0, slownessNanos - timing.quickHeartbeat().toNanos()));
    }

    boolean isJammed() {
        return lag.isJammed();
    }

    void start(long now) {
        lastTickNanos = now;
    }

    long lastTickNanos() {
        return lastTickNanos;
    }

    /** How much later than it was due the last tick came. */
    long latenessNanos() {
        return latenessNanos;
    }

    void tick(long now) {
        if (now - lastTickNanos > timing.suspicion().toNanos()) {
            // It was this node that stood still, so the others' silence means nothing.
            peers.all().stream().filter(peer -> !peer.dead).forEach(peer -> {
                peer.aliveNanos = now;
                peer.calledNanos = now;
            });
        }
        latenessNanos = Math.max(0, now - lastTickNanos - timing.tick().toNanos());
        long answers =
                Waits.middle(peers.all().stream().filter(peer -> peer.watched).map(peer -> peer.answerNanos), 0L);
        slownessNanos = Math.clamp(
                Math.max(lag.tick(latenessNanos), answers),
                slownessNanos - slownessNanos / 16,
                timing.isolation().toNanos() / 2);
        lastTickNanos = now;
    }
}
