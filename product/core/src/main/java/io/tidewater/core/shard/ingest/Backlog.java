package io.tidewater.core.shard.ingest;

import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.merge.MergeTrigger;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.Tablet;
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
    private final List<ShardContext> tenures = new ArrayList<>();
    private final Map<ShardContext, Long> waiting = new HashMap<>();
    private long waitingBytes;

    public Backlog(Settings settings) {
        this.settings = settings;
        this.logStall = new Timing(settings.failureTimeout()).logStall();
    }

    public void include(ShardContext context) {
        tenures.add(context);
        context.log().onClose(() -> tenures.remove(context));
    }

    /** Counts rows in or out that are on their way to a log, outside it. */
    void countWaiting(ShardContext context, long moreBytes) {
        waiting.merge(context, moreBytes, Long::sum);
        waiting.remove(context, 0L);
        waitingBytes += moreBytes;
    }

    /** Whether rows should be packed now rather than when they are due. */
    public boolean memoryIsShort() {
        return memoryBytes() > settings.memoryBytes() / 2;
    }

    /** The logged rows of the shards whose bucket answers. */
    public long packableBytes() {
        return tenures.stream()
                .filter(context -> !isStranded(context, context.env().store().silences()))
                .mapToLong(context -> context.manifest().holdings().loggedBytes())
                .sum();
    }

    /** Whether a log's write is taking so long that it may need the bandwidth that other transfers take. */
    public boolean aLogIsSlow() {
        return tenures.stream()
                .anyMatch(context -> context.log().waitingForStore().compareTo(SLOW_WRITE) > 0);
    }

    /** Why the whole shard takes no rows for now, if its log is stuck, as it is when the store is dead or full. */
    @Nullable
    public String stallOf(ShardContext context) {
        return context.log().waitingForStore().compareTo(logStall) > 0
                ? "the store has not taken a write to "
                        + Keys.logOf(context.manifest().shard()) + " for over " + logStall.toMillis() + " ms"
                : null;
    }

    /** Why the tablet takes no rows for now, if it does not. */
    @Nullable
    public String refusalFor(ShardContext context, Tablet tablet, MergeTrigger mergeTrigger) {
        String refusal = stallOf(context);
        if (refusal == null) {
            refusal = lackOfMemory(context, tablet);
        }
        if (refusal == null) {
            refusal = excessBacklog(tablet, mergeTrigger.cannotMerge(tablet));
            if (refusal != null) {
                mergeTrigger.mergeEarly(tablet);
            }
        }
        return refusal;
    }

    private @Nullable String lackOfMemory(ShardContext context, Tablet tablet) {
        long budget = settings.memoryBytes();
        long memory = memoryBytes();
        if (memory <= budget / 2) {
            return null;
        }
        List<Duration> silences = context.env().store().silences();
        if (isStranded(context, silences)) {
            return "this node holds " + memory + " bytes of rows, and the bucket of "
                    + Keys.logOf(context.manifest().shard()) + " does not answer";
        }
        long stranded = tenures.stream()
                .filter(each -> isStranded(each, silences))
                .mapToLong(each -> heldBy(each) + waiting.getOrDefault(each, 0L))
                .sum();
        long othersHold = Math.max(stranded, mostHeldInAnotherBucket(context));
        if (memory - Math.max(0, othersHold - (budget - budget / RESERVE_DIVISOR)) > budget) {
            return "this node holds " + memory
                    + " bytes of rows that the store has not taken or that are not packed yet";
        }
        return tablet.generations().loggedBytes() > budget / GREEDY_DIVISOR
                ? tablet + " is being written faster than its rows can be packed"
                : null;
    }

    /** A bucket that answers may still take its packs more slowly than its rows come. */
    private long mostHeldInAnotherBucket(ShardContext context) {
        long[] held = new long[context.env().store().buckets().first()];
        for (ShardContext each : tenures) {
            held[each.bucket()] += heldBy(each) + waiting.getOrDefault(each, 0L);
        }
        held[context.bucket()] = 0;
        return Arrays.stream(held).max().orElseThrow();
    }

    /** A shard's log and packs are in one bucket, and its rows cannot leave memory while that is silent. */
    private boolean isStranded(ShardContext context, List<Duration> silences) {
        return silences.get(context.bucket()).compareTo(logStall) > 0;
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
        for (ShardContext each : tenures) {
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
        for (ShardContext context : tenures) {
            for (int index = 0; index < tablet.definition().tablets(); index++) {
                Tablet sibling = context.manifest().named(tablet.ref().table(), index);
                bytes += sibling == null ? 0 : sibling.generations().unmergedBytes();
            }
        }
        return bytes;
    }

    private long memoryBytes() {
        long bytes = waitingBytes;
        for (ShardContext context : tenures) {
            bytes += heldBy(context);
        }
        return bytes;
    }

    private static long heldBy(ShardContext context) {
        return context.log().heldBytes() + context.manifest().holdings().loggedBytes();
    }
}
