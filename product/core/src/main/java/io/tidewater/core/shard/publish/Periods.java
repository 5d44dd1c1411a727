package io.tidewater.core.shard.publish;

import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Cuts time into periods of one length, with a phase of its own for each table. So tables fall due evenly however they
 * were started, no time need be stored, and a clock that jumps either way delays nothing.
 *
 * @param leadMillis enough for the work that falls due at a period's end
 */
public record Periods(long lengthMillis, long leadMillis) {
    private static final Duration MOST_LEAD = Duration.ofSeconds(10);

    /** A little under the merge age, so that the trigger, the pass and a burst or a stalled upload fit within it too. */
    public static Periods ofMerges(Settings settings) {
        long age = settings.mergeAge().toMillis();
        long lead = Math.min(age / 6, MOST_LEAD.toMillis());
        return new Periods(age - lead, lead);
    }

    static Periods ofVersions(Settings settings) {
        Periods merges = ofMerges(settings);
        return new Periods(merges.lengthMillis * settings.mergesPerVersion(), merges.leadMillis);
    }

    /** Whether two times lie in different periods of the tablet's table. */
    public boolean differ(Tablet tablet, long oneMillis, long otherMillis) {
        return endOf(tablet, oneMillis) != endOf(tablet, otherMillis);
    }

    /** When the table's next period begins, after the one that this time lies in. */
    public long endOf(Tablet tablet, long millis) {
        return endOf(tablet, null, millis);
    }

    /**
     * The same for a tablet that is checkpointed to this rhythm. If its checkpoints are a period or more apart, one of its periods ends
     * shortly before the next. The merge that its rows would have had anyway then leaves that checkpoint few of them. A tenth of a period
     * spreads the merges of a burst's tables. See journal/decisions/speed/merging-before-a-checkpoint.md.
     */
    public long endOf(Tablet tablet, @Nullable Rhythm rhythm, long millis) {
        long hash = (tablet.definition().id().hashCode() * 0x9E3779B97F4A7C15L) >>> 8;
        long someEnd = rhythm == null || rhythm.gapMillis() < lengthMillis
                ? -hash
                : rhythm.nextMillis() - leadMillis - hash % (1 + lengthMillis / 10);
        return millis + lengthMillis - Math.floorMod(millis - someEnd, lengthMillis);
    }
}
