package io.tidewater.core.control;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node tells the placement about itself: its capacity, and whether it may be given shards. It is <em>full</em>
 * while work queues there, whatever the cause. Runs on the loop.
 */
public final class Standing {
    /** The offered load that keeps one core busy. */
    static final long LOAD_PER_CORE = 60_000_000;

    /** Beyond this the node's one loop is the limit. */
    private static final int MOST_USEFUL_CORES = 16;

    /** The weight of one tick in the mean delay, which so remembers about a second. */
    private static final double SMOOTHING = 0.1;

    private static final int TIMEOUTS_FULL_BEFORE_HALVING = 5;
    private static final int MOST_HALVINGS = 5;

    /** Writers pay if a slow node is given shards before it has mended, so it waits longer. */
    private static final int WAITS_AFTER_HALVING = 8;

    private static final int MOST_DOUBLINGS = 5;
    private static final int MOST_RELAPSES = 5;
    private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

    private final Scheduler loop;
    private final Timing timing;
    private final long ratedCapacity;
    private double delayNanos;
    private boolean full;
    private long unexplainedSinceNanos;
    private int halvings;
    private int setbacks;
    private long trustedAtNanos;

    /** How many times in a row it was slow again soon after it was given shards. */
    private int relapses;

    /** A longer wait than {@link #trustedAtNanos}, which lasts only while the others can do without this node. */
    private long restsUntilNanos;

    private long sparedNanos;
    private @Nullable Long mendedNanos;

    public Standing(Scheduler loop, Timing timing, int cores) {
        this.loop = loop;
        this.timing = timing;
        this.ratedCapacity = LOAD_PER_CORE * Math.min(cores, MOST_USEFUL_CORES);
        this.unexplainedSinceNanos = loop.nanoTime();
        this.trustedAtNanos = loop.nanoTime();
        this.restsUntilNanos = loop.nanoTime();
        this.sparedNanos = loop.nanoTime();
    }

    /** One restart is routine. More in a row are a crash loop. */
    public void restarted(int times) {
        if (times > 1) {
            setbacks = times - 1;
            setBack(1);
        }
    }

    /** Another node took a shard without asking. */
    public void lostClaim() {
        setBack(1);
    }

    /**
     * Takes one look, once a tick. A node that stays full with little load, while nearly all others are not, has less capacity
     * than it seemed to, as on a slow link. Halving that lets the placement's one rule relieve it. When many nodes are
     * full nothing is halved, so a cluster that is too small slows down and keeps its shards where they are.
     *
     * @param delay how long work is queueing here
     * @param othersCope nearly all other nodes are at ease, and the store answers this one
     */
    public void observe(Duration delay, long load, boolean othersCope) {
        long now = loop.nanoTime();
        long limit = timing.suspicion().toNanos();
        delayNanos += SMOOTHING * (Math.min(delay.toNanos(), 2 * limit) - delayNanos);
        full = delayNanos > (full ? limit / 2 : limit);
        if (!full || !othersCope || load > ratedCapacity * Placement.FREE_LOAD) {
            unexplainedSinceNanos = now;
        } else if (now - unexplainedSinceNanos > timing.failureTimeout().toNanos() * TIMEOUTS_FULL_BEFORE_HALVING) {
            LOG.warn("this node cannot keep up while others can, so it halves the capacity that it offers");
            unexplainedSinceNanos = now;
            if (halvings == 0) {
                countRelapse(now);
            }
            halvings = Math.min(halvings + 1, MOST_HALVINGS);
            setBack(WAITS_AFTER_HALVING);
        }
        if (halvings > 0 && isSteady()) {
            halvings = 0;
            mendedNanos = now;
        }
    }

    /** No trial saw what is wrong with a node that relapses. Only more shards can tell, so they come ever more seldom. */
    private void countRelapse(long now) {
        long deadNodeExpiry = timing.deadNodeExpiry().toNanos();
        relapses =
                mendedNanos != null && now - mendedNanos < deadNodeExpiry ? Math.min(relapses + 1, MOST_RELAPSES) : 0;
        restsUntilNanos = now + (relapses == 0 ? 0 : deadNodeExpiry << (relapses - 1));
    }

    /**
     * Keeps a node that was slow from new shards while its link is in doubt. Once most others have long been full, even a
     * slow node is a help, and it rests no more. Called once a tick.
     */
    public void rest(boolean linkInDoubt, boolean mostOthersAreSteady) {
        long now = loop.nanoTime();
        if (mostOthersAreSteady) {
            sparedNanos = now;
        }
        if (now - sparedNanos > timing.recovery().toNanos()) {
            restsUntilNanos = now;
        } else if (linkInDoubt && halvings > 0) {
            restsUntilNanos = now
                    + Math.max(restsUntilNanos - now, timing.failureTimeout().toNanos());
        }
    }

    /** Whether it has halved its capacity, and keeps up since. */
    public boolean isRelieved() {
        return halvings > 0 && !full;
    }

    public long capacity() {
        return ratedCapacity >> halvings;
    }

    public boolean isFull() {
        return full;
    }

    /** Whether it may be given shards. */
    public boolean isSteady() {
        return !full && !hasFailedLately();
    }

    /** Whether it has lately crashed again and again, lost a claim, or been slow among peers that were not. */
    public boolean hasFailedLately() {
        return loop.nanoTime() - trustedAtNanos < 0 || loop.nanoTime() - restsUntilNanos < 0;
    }

    /** Each spell of trouble doubles the wait for new shards, until one has been long in coming. */
    private void setBack(int waits) {
        long now = loop.nanoTime();
        long trustedFor = now - trustedAtNanos;
        if (trustedFor >= 0) {
            setbacks = trustedFor > timing.deadNodeExpiry().toNanos() ? 1 : setbacks + 1;
        }
        trustedAtNanos = now
                + Math.max(
                        -trustedFor, waits * (timing.failureTimeout().toNanos() << Math.min(setbacks, MOST_DOUBLINGS)));
    }
}
