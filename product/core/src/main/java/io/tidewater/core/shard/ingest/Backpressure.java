package io.tidewater.core.shard.ingest;

import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.merge.MergeTrigger;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.PackReferences;
import io.tidewater.core.shard.state.Tablet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Tells the node what rows the shard holds, and says when one of its tablets must take no more. Runs on the loop. */
public final class Backpressure {
    /** Merges wait in the manifest while their base table cannot be moved. */
    private static final int MOST_UNPUBLISHED_MERGES = 1000;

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
    public @Nullable String obstacleFor(Tablet tablet, long waitingBytes) {
        return memory.isKeptForOthers(tablet.ref().table(), waitingBytes) && !context.logIsStuck()
                ? "rows come faster than they can be packed, and what is left of row-memory is kept for quieter tables"
                : refusalFor(tablet);
    }

    /** Why the tablet can take no rows for now, even if it is its turn. */
    public @Nullable String refusalFor(Tablet tablet) {
        String refusal = stall();
        if (refusal == null) {
            refusal = memory.lackOfMemory();
        }
        if (refusal == null && memory.isShort() && tablet.generations().loggedBytes() > memory.mostForATablet()) {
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

    private @Nullable String excessBacklog(Tablet tablet) {
        Generations rows = tablet.generations();
        int merges = rows.merges().size();
        return rows.unmergedBytes() > context.settings().tabletBacklogBytes() || merges > MOST_UNPUBLISHED_MERGES
                ? tablet + " has " + rows.unmergedBytes() + " bytes unmerged and " + merges + " merges unpublished"
                : memory.excessBacklog(
                        tablet.definition().name(), rows.unmergedBytes(), mergeTrigger.cannotMerge(tablet));
    }
}
