package io.tidewater.core.shard.publish;

import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;

/**
 * Cuts time into periods of one length, with a phase of its own for each table. So tables fall due evenly however they
 * were started, no time need be stored, and a clock that jumps either way delays nothing.
 */
public record Periods(long lengthMillis) {
    private static final Duration MOST_LEAD = Duration.ofSeconds(10);

    /** A little under the merge age, so that the trigger, the pass and a burst or a stalled upload fit within it too. */
    public static Periods ofMerges(Settings settings) {
        long age = settings.mergeAge().toMillis();
        return new Periods(age - Math.min(age / 6, MOST_LEAD.toMillis()));
    }

    static Periods ofVersions(Settings settings) {
        return new Periods(ofMerges(settings).lengthMillis() * settings.mergesPerVersion());
    }

    /** Whether two times lie in different periods of the tablet's table. */
    public boolean differ(Tablet tablet, long oneMillis, long otherMillis) {
        return endOf(tablet, oneMillis) != endOf(tablet, otherMillis);
    }

    /** When the table's next period begins, after the one that this time lies in. */
    public long endOf(Tablet tablet, long millis) {
        long phase = Math.floorMod((tablet.definition().id().hashCode() * 0x9E3779B97F4A7C15L) >>> 8, lengthMillis);
        return millis + lengthMillis - Math.floorMod(millis + phase, lengthMillis);
    }
}
