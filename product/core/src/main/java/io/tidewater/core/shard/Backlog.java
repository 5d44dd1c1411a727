package io.tidewater.core.shard;

import io.tidewater.core.Settings;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Generations;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.merge.Patrol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when a node's writers must wait, so that memory is bounded by settings whatever the store or the pool do. */
public final class Backlog {
    /** Merges wait in the manifest while their base table cannot be moved. */
    private static final int MOST_UNPUBLISHED_MERGES = 1000;

    /** Past half the budget, a tablet that holds this fraction of it waits, and leaves the rest to the others. */
    private static final int GREEDY_DIVISOR = 16;

    /** Shards have this fraction of the memory, on top if need be, whatever another bucket's are stuck with. */
    private static final int RESERVE_DIVISOR = 4;

    private static final Duration SLOW_WRITE = Duration.ofMillis(400);

    private final Settings settings;
    private final Duration logStall;
    private final List<Tenure> tenures = new ArrayList<>();
    private final Map<Tenure, Long> waiting = new HashMap<>();
    private long waitingBytes;

    public Backlog(Settings settings) {
        this.settings = settings;
        this.logStall = new Timing(settings.failureTimeout()).logStall();
    }

    void include(Tenure tenure) {
        tenures.add(tenure);
        tenure.log().onClose(() -> tenures.remove(tenure));
    }

    /** Counts rows in or out that are on their way to a log, outside it. */
    void countWaiting(Tenure tenure, long moreBytes) {
        waiting.merge(tenure, moreBytes, Long::sum);
        waiting.remove(tenure, 0L);
        waitingBytes += moreBytes;
    }

    /** Whether rows should be packed now rather than when they are due. */
    public boolean memoryIsShort() {
        return memoryBytes() > settings.memoryBytes() / 2;
    }

    /** The logged rows of the shards whose bucket answers. */
    public long packableBytes() {
        return tenures.stream()
                .filter(tenure -> !isStranded(tenure, tenure.env().store().silences()))
                .mapToLong(tenure -> tenure.manifest().holdings().loggedBytes())
                .sum();
    }

    /** Whether a log's write is taking so long that it may need the bandwidth that other transfers take. */
    public boolean aLogIsSlow() {
        return tenures.stream()
                .anyMatch(tenure -> tenure.log().waitingForStore().compareTo(SLOW_WRITE) > 0);
    }

    /** Why the whole shard takes no rows for now, if its log is stuck, as it is when the store is dead or full. */
    @Nullable
    String stallOf(Tenure tenure) {
        return tenure.log().waitingForStore().compareTo(logStall) > 0
                ? "the store has not taken a write to "
                        + Keys.logOf(tenure.manifest().shard()) + " for over " + logStall.toMillis() + " ms"
                : null;
    }

    /** Why the tablet takes no rows for now, if it does not. */
    @Nullable
    String refusalFor(Tenure tenure, Tablet tablet, Patrol patrol) {
        String refusal = stallOf(tenure);
        if (refusal == null) {
            refusal = lackOfMemory(tenure, tablet);
        }
        if (refusal == null) {
            refusal = excessBacklog(tablet, patrol.cannotMerge(tablet));
            if (refusal != null) {
                patrol.mergeEarly(tablet);
            }
        }
        return refusal;
    }

    private @Nullable String lackOfMemory(Tenure tenure, Tablet tablet) {
        long budget = settings.memoryBytes();
        long memory = memoryBytes();
        if (memory <= budget / 2) {
            return null;
        }
        List<Duration> silences = tenure.env().store().silences();
        if (isStranded(tenure, silences)) {
            return "this node holds " + memory + " bytes of rows, and the bucket of "
                    + Keys.logOf(tenure.manifest().shard()) + " does not answer";
        }
        long stranded = tenures.stream()
                .filter(each -> isStranded(each, silences))
                .mapToLong(each -> heldBy(each) + waiting.getOrDefault(each, 0L))
                .sum();
        long othersHold = Math.max(stranded, mostHeldInAnotherBucket(tenure));
        if (memory - Math.max(0, othersHold - (budget - budget / RESERVE_DIVISOR)) > budget) {
            return "this node holds " + memory
                    + " bytes of rows that the store has not taken or that are not packed yet";
        }
        return tablet.generations().loggedBytes() > budget / GREEDY_DIVISOR
                ? tablet + " is being written faster than its rows can be packed"
                : null;
    }

    /** A bucket that answers may still take its packs more slowly than its rows come. */
    private long mostHeldInAnotherBucket(Tenure tenure) {
        long[] held = new long[tenure.env().store().buckets().first()];
        for (Tenure each : tenures) {
            held[each.bucket()] += heldBy(each) + waiting.getOrDefault(each, 0L);
        }
        held[tenure.bucket()] = 0;
        return Arrays.stream(held).max().orElseThrow();
    }

    /** A shard's log and packs are in one bucket, and its rows cannot leave memory while that is silent. */
    private boolean isStranded(Tenure tenure, List<Duration> silences) {
        return silences.get(tenure.bucket()).compareTo(logStall) > 0;
    }

    /** Past half the budget, a table waits if it cannot be merged, or holds more than is left for all the others. */
    private @Nullable String excessBacklog(Tablet tablet, boolean failing) {
        Generations rows = tablet.generations();
        if (rows.unmergedBytes() > settings.tabletBacklogBytes()
                || rows.merges().size() > MOST_UNPUBLISHED_MERGES) {
            return tablet + " has " + rows.unmergedBytes() + " bytes unmerged and "
                    + rows.merges().size() + " merges unpublished";
        }
        long unmerged = 0;
        for (Tenure each : tenures) {
            unmerged += each.manifest().holdings().unmergedBytes();
        }
        // A tablet that has merged all its rows goes on whatever the others hold. That adds one round of batches at
        // most.
        if (unmerged <= settings.backlogBytes() / 2 || rows.unmergedBytes() == 0) {
            return null;
        }
        long own = unmergedBytesOfTable(tablet);
        return failing || own > settings.backlogBytes() - unmerged
                ? "this node has " + unmerged + " bytes unmerged, of which "
                        + tablet.ref().table() + " has " + own
                : null;
    }

    private long unmergedBytesOfTable(Tablet tablet) {
        long bytes = 0;
        for (Tenure tenure : tenures) {
            for (int index = 0; index < tablet.definition().tablets(); index++) {
                Tablet sibling = tenure.manifest().named(tablet.ref().table(), index);
                bytes += sibling == null ? 0 : sibling.generations().unmergedBytes();
            }
        }
        return bytes;
    }

    private long memoryBytes() {
        long bytes = waitingBytes;
        for (Tenure tenure : tenures) {
            bytes += heldBy(tenure);
        }
        return bytes;
    }

    private static long heldBy(Tenure tenure) {
        return tenure.log().heldBytes() + tenure.manifest().holdings().loggedBytes();
    }
}
