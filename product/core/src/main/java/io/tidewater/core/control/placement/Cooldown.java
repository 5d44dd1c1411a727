package io.tidewater.core.control.placement;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;

/**
 * Whether this node has failed too lately to be given shards. Only shards can show for certain that it has recovered, and their
 * writers pay if it has not, so each setback in a row lengthens the wait. Runs on the loop.
 */
public final class Cooldown {

    /** A wait is the failure timeout, doubled. This is the longest after crashes, and the shortest after being slow: 38 s by default. */
    private static final int DOUBLINGS = 5;

    /** Being slow again doubles it this many more times, to 5 minutes and then 41. */
    private static final int RELAPSE = 3;

    private final Scheduler loop;
    private final Timing timing;
    private int doublings;
    private long trustedAtNanos;
    private long troubledNanos;
    private boolean wasDrained;

    public Cooldown(Scheduler loop, Timing timing) {
        this.loop = loop;
        this.timing = timing;
        this.trustedAtNanos = loop.nanoTime();
        this.troubledNanos = loop.nanoTime();
    }

    /** One restart is routine. More in a row are a crash loop. */
    public void restarted(int times) {
        if (times > 1) {
            setBack(times, 0, DOUBLINGS);
        }
    }

    /** Another node took a shard without asking. */
    public void lostClaim() {
        if (!areRecent()) {
            setBack(1, 0, DOUBLINGS);
        }
    }

    /** Told at each look whether the map sets this node aside. The placer may take it back early, if it is needed. */
    public void follow(boolean drained) {
        if (drained && !wasDrained) {
            setBack(RELAPSE, DOUBLINGS, DOUBLINGS + 2 * RELAPSE);
        } else if (wasDrained && !drained) {
            trustedAtNanos = loop.nanoTime();
        }
        wasDrained = drained;
        if (wasDrained || areRecent()) {
            troubledNanos = loop.nanoTime();
        }
    }

    public boolean areRecent() {
        return loop.nanoTime() - trustedAtNanos < 0;
    }

    private void setBack(int more, int least, int most) {
        boolean inARow =
                loop.nanoTime() - troubledNanos < timing.deadNodeExpiry().toNanos();
        doublings = Math.clamp((inARow ? doublings : 0L) + more, least, most);
        trustedAtNanos = loop.nanoTime() + (timing.failureTimeout().toNanos() << doublings);
    }
}
