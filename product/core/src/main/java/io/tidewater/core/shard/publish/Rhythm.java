package io.tidewater.core.shard.publish;

/**
 * When a tablet was last checkpointed, and how long after the time before. Most jobs run on a schedule, so that is a fair guess at when
 * the next checkpoint will come. A wrong guess costs only what a right one would have saved.
 *
 * @param lastMillis on the wall clock
 */
public record Rhythm(long lastMillis, long gapMillis) {
    /** A tablet's first checkpoint is taken for one of a job that runs once in each merge age. */
    static Rhythm first(long nowMillis, long ageMillis) {
        return new Rhythm(nowMillis, ageMillis);
    }

    /** Checkpoints that come close together are one job's retries, or jobs with one schedule, and count as one. */
    Rhythm after(long nowMillis, long ageMillis) {
        long gap = nowMillis - lastMillis;
        return Math.abs(gap) < ageMillis / 10 ? this : new Rhythm(nowMillis, gap);
    }

    /** Tables that were checkpointed together once must not be merged together for ever. */
    boolean isOverdue(long nowMillis, long ageMillis) {
        return nowMillis - nextMillis() > ageMillis / 10;
    }

    long nextMillis() {
        return lastMillis + gapMillis;
    }
}
