package io.tidewater.core.control.placement;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;

/** Decides for how long this node takes no shards after it has crashed, lost a claim or been drained. Runs on the loop. */
public final class Cooldown {

    /** After crashes the wait is the failure timeout, doubled for each in a row, at most this often: 38 s by default. */
    private static final int MOST_DOUBLINGS = 5;

    private final Scheduler loop;
    private final Timing timing;
    private int doublings;
    private long trustedAtNanos;
    private long troubledNanos;
    private long drainedNanos;
    private long onProbationUntilNanos;
    private boolean wasDrained;

    public Cooldown(Scheduler loop, Timing timing) {
        this.loop = loop;
        this.timing = timing;
        this.trustedAtNanos = loop.nanoTime();
        this.troubledNanos = loop.nanoTime();
        this.onProbationUntilNanos = loop.nanoTime();
    }

    /** One restart is routine. More in a row are a crash loop. */
    public void restarted(int times) {
        if (times > 1) {
            setBack(times);
        }
    }

    /** Another node took a shard without asking. */
    public void lostClaim() {
        if (!areRecent()) {
            setBack(1);
        }
    }

    /**
     * Told at each tick whether the map drains this node. If the node can measure its fault without shards, the placer will see the
     * fault end, so a short wait is enough. Otherwise only writers can find out whether it has mended, so it waits long. It also
     * waits long if it was drained a short while ago. The placer may take it back early, if the others need it.
     */
    public void follow(boolean drained, boolean faultShows) {
        long now = loop.nanoTime();
        long longWait = timing.deadNodeExpiry().toNanos();
        if (drained && !wasDrained) {
            drainedNanos = now;
            trustedAtNanos = now + longWait;
        } else if (wasDrained && !drained) {
            trustedAtNanos = now;
            onProbationUntilNanos = now + longWait;
        }
        if (drained && faultShows && drainedNanos - onProbationUntilNanos >= 0) {
            trustedAtNanos = drainedNanos + (timing.failureTimeout().toNanos() << MOST_DOUBLINGS);
        }
        wasDrained = drained;
        if (drained || areRecent()) {
            troubledNanos = now;
        }
    }

    public boolean areRecent() {
        return loop.nanoTime() - trustedAtNanos < 0;
    }

    private void setBack(int more) {
        boolean inARow =
                loop.nanoTime() - troubledNanos < timing.deadNodeExpiry().toNanos();
        doublings = Math.min((inARow ? doublings : 0) + more, MOST_DOUBLINGS);
        trustedAtNanos = loop.nanoTime() + (timing.failureTimeout().toNanos() << doublings);
    }
}
