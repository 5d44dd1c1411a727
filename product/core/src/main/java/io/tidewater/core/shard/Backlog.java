package io.tidewater.core.shard;

import io.tidewater.core.Settings;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Generations;
import io.tidewater.core.manifest.Tablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a node's writers must wait, so that memory is bounded by settings whatever the store or the pool do. */
public final class Backlog {
    /** Merges wait in the manifest while their base table cannot be moved. */
    private static final int MOST_UNPUBLISHED_MERGES = 1000;

    /** Past half the budget, a tablet that holds this fraction of it waits, and leaves the rest to the others. */
    private static final int GREEDY_DIVISOR = 16;

    private static final Duration SLOW_WRITE = Duration.ofMillis(400);

    private final Settings settings;
    private final Duration logStall;
    private final List<Tenure> tenures = new ArrayList<>();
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
    void countWaiting(long moreBytes) {
        waitingBytes += moreBytes;
    }

    /** Whether rows should be packed now rather than when they are due. */
    public boolean memoryIsShort() {
        return memoryBytes() > settings.memoryBytes() / 2;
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
    String refusalFor(Tenure tenure, Tablet tablet) {
        String stall = stallOf(tenure);
        if (stall != null) {
            return stall;
        }
        Generations rows = tablet.generations();
        long memory = memoryBytes();
        if (memory > settings.memoryBytes()) {
            return "this node holds " + memory
                    + " bytes of rows that the store has not taken or that are not packed yet";
        }
        if (memory > settings.memoryBytes() / 2 && rows.loggedBytes() > settings.memoryBytes() / GREEDY_DIVISOR) {
            return tablet + " is being written faster than its rows can be packed";
        }
        if (rows.unmergedBytes() > settings.tabletBacklogBytes()
                || rows.merges().size() > MOST_UNPUBLISHED_MERGES) {
            return tablet + " has " + rows.unmergedBytes() + " bytes unmerged and "
                    + rows.merges().size() + " merges unpublished";
        }
        long unmerged = 0;
        for (Tenure each : tenures) {
            unmerged += each.manifest().holdings().unmergedBytes();
        }
        return unmerged > settings.backlogBytes() ? "this node has " + unmerged + " bytes unmerged" : null;
    }

    private long memoryBytes() {
        long bytes = waitingBytes;
        for (Tenure tenure : tenures) {
            bytes += tenure.log().heldBytes() + tenure.manifest().holdings().loggedBytes();
        }
        return bytes;
    }
}
