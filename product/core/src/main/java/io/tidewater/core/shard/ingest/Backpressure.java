package io.tidewater.core.shard.ingest;

import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.merge.MergeTrigger;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.PackReferences;
import io.tidewater.core.shard.state.Tablet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the node what rows the shard holds, and says when one of its tablets must take no more. Runs on the loop. */
public final class Backpressure {
    /** Merges wait in the shard's state while their base table cannot be moved. */
    private static final int MOST_UNPUBLISHED_MERGES = 1000;

    /** Each token may add this fraction of a tablet's room once that is full, so that one token's flood shuts no other out. */
    private static final int RESERVE_DIVISOR = 4;

    /** For the tablets that are full: the bytes that each token has added since. */
    private final Map<TabletRef, Map<String, Long>> reservesUsed = new HashMap<>();

    private final ShardContext context;
    private final RowMemory memory;
    private final MergeTrigger mergeTrigger;

    public Backpressure(ShardContext context, RowMemory memory, MergeTrigger mergeTrigger) {
        this.context = context;
        this.memory = memory;
        this.mergeTrigger = mergeTrigger;
        report(context.state().tablets());
        context.log().onApplied(() -> {
            report(context.state().lastChanged());
            report(context.state().lastGrown());
        });
        context.log().onHeldBytes(memory::queued);
    }

    private void report(Collection<Tablet> changed) {
        PackReferences rows = context.state().packReferences();
        memory.stored(rows.unmergedBytes(), rows.loggedBytes());
        for (Tablet tablet : changed) {
            if (tablet.definition().tablets() > 1) {
                memory.storedIn(tablet.ref(), tablet.generations().unmergedBytes());
            }
        }
    }

    /** Why the whole shard takes no rows for now, if its log is stuck, as it is when the store is dead or full. */
    public @Nullable String stall() {
        return context.logIsStuck()
                ? "the store has not taken a write to "
                        + context.state().folder().log() + " for over "
                        + context.timing().logStall().toMillis() + " ms"
                : null;
    }

    /** Whether what holds the tablet up has failed, and is not merely busy. */
    public boolean isBroken(Tablet tablet) {
        return context.logIsStuck() || (mergeTrigger.cannotMerge(tablet) && excessBacklog(tablet) != null);
    }

    /** Why the tablet's next rows must wait, if they must. */
    public @Nullable String obstacleFor(Tablet tablet, @Nullable String bearer, long waitingBytes) {
        return memory.isKeptForOthers(new RowMemory.Writer(tablet.ref().table(), bearer), waitingBytes)
                        && !context.logIsStuck()
                ? "rows come faster than this node can log and pack them, and what is left of its time and its row-memory is kept for quieter tables"
                : refusalFor(tablet, bearer);
    }

    /** Why the tablet can take no rows from this token for now, even if it is its turn. */
    public @Nullable String refusalFor(Tablet tablet, @Nullable String bearer) {
        String refusal = stall();
        if (refusal == null) {
            refusal = memory.lackOfMemory();
        }
        if (refusal == null && isFull(tablet) && !hasReserve(tablet.ref(), bearer)) {
            refusal = tablet + " is being written faster than its rows can be packed";
        }
        if (refusal == null) {
            refusal = excessBacklog(tablet);
            if (refusal != null) {
                mergeTrigger.mergeEarly(tablet);
            }
        }
        return refusal;
    }

    /** Counts rows that have been let in against their token's reserve, if their tablet is full. */
    public void letIn(TabletRef tablet, @Nullable String bearer, int bytes) {
        Map<String, Long> used = reservesUsed.isEmpty() ? null : reservesUsed.get(tablet);
        if (used != null && bearer != null) {
            used.merge(bearer, (long) bytes, Long::sum);
        }
    }

    /** A tablet that has room again gives every token a new reserve. */
    private boolean isFull(Tablet tablet) {
        if (!memory.isShort()) {
            reservesUsed.clear();
            return false;
        }
        boolean full = tablet.generations().loggedBytes() > memory.mostForATablet();
        if (!full) {
            reservesUsed.remove(tablet.ref());
        }
        return full;
    }

    private boolean hasReserve(TabletRef tablet, @Nullable String bearer) {
        return bearer != null
                && reservesUsed.computeIfAbsent(tablet, _ -> new HashMap<>()).getOrDefault(bearer, 0L)
                        <= memory.mostForATablet() / RESERVE_DIVISOR;
    }

    private @Nullable String excessBacklog(Tablet tablet) {
        Generations rows = tablet.generations();
        int merges = rows.merges().size();
        return rows.unmergedBytes() > context.settings().tabletBacklogBytes() || merges > MOST_UNPUBLISHED_MERGES
                ? tablet + " has " + rows.unmergedBytes() + " bytes unmerged and " + merges + " merges unpublished"
                : memory.excessBacklog(
                        tablet.definition().name(), rows.unmergedBytes(), mergeTrigger.cannotMerge(tablet));
    }
}
