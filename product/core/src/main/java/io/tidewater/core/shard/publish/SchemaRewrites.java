package io.tidewater.core.shard.publish;

import io.tidewater.api.cluster.NodeStatus.AwaitedRewrite;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a table's files are written again for stock readers, who misread some from before a schema change. It is
 * put off while more changes may follow, so that they share one rewrite. But a reader who would be given such files starts
 * it at once, and waits for it. Readers wait only once for each rewrite, so a large table's checkpoints go on meanwhile.
 * Their receipts and the catalog then keep the version from those who would misread it.
 *
 * <p>All of this is a hint: a new owner starts again from the version's {@link Upkeep}.
 */
public final class SchemaRewrites {
    /** Long enough for the next command of a migration. */
    private static final Duration QUIET = Duration.ofSeconds(10);

    /** A status goes out with every ping, so it names only so many tables of a shard. */
    private static final int MOST_TOLD = 10;

    public enum Phase {
        /** The schema has just changed. */
        PUT_OFF,
        /** Nobody has asked for the table. */
        UNASKED,
        /** Readers are waiting. */
        AWAITED,
        /** They have waited long enough. */
        OVERDUE
    }

    /** A class, so that a timer can tell its own from a later one. */
    private static final class RewriteState {
        Phase phase;

        RewriteState(Phase phase) {
            this.phase = phase;
        }
    }

    private final ShardContext context;
    private final Demands demands;
    private final Consumer<Tablet> onAwaited;
    private final Rests rests;
    private final Map<Tablet, RewriteState> rewrites = new WeakHashMap<>();
    private final Map<Tablet, Long> turnedAwaySinceNanos = new LinkedHashMap<>();

    SchemaRewrites(ShardContext context, Demands demands, Consumer<Tablet> onAwaited) {
        this.context = context;
        this.demands = demands;
        this.onAwaited = onAwaited;
        this.rests = new Rests(context, onAwaited);
    }

    /** Settling counts only once the table is at rest. */
    public Upkeep upkeepOf(Tablet home) {
        Upkeep upkeep =
                context.env().lake().upkeepOf(home.definition(), home.home().base());
        if (upkeep == Upkeep.RENEWAL && turnsReadersAway(home)) {
            turnedAwaySinceNanos.putIfAbsent(home, context.env().loop().nanoTime());
        } else {
            turnedAwaySinceNanos.remove(home);
        }
        return upkeep == Upkeep.SETTLING && !rests.isAtRest(home) ? Upkeep.NONE : upkeep;
    }

    /** The tables whose stock readers have waited longest, or null if none wait. */
    public @Nullable List<AwaitedRewrite> awaited() {
        turnedAwaySinceNanos.keySet().removeIf(home -> home.isDropped() || home.isRemoved());
        long now = context.env().loop().nanoTime();
        List<AwaitedRewrite> longest = turnedAwaySinceNanos.entrySet().stream()
                .limit(MOST_TOLD)
                .map(each -> new AwaitedRewrite(
                        each.getKey().ref().table(), TimeUnit.NANOSECONDS.toMillis(now - each.getValue())))
                .toList();
        return longest.isEmpty() ? null : longest;
    }

    private boolean turnsReadersAway(Tablet home) {
        return context.env().lake().mayBeMisread(home.definition(), home.home().base());
    }

    /** Of a table whose upkeep is {@link Upkeep#RENEWAL}. */
    public Phase phaseOf(Tablet home) {
        RewriteState rewrite = rewrites.get(home);
        return rewrite == null ? Phase.UNASKED : rewrite.phase;
    }

    /** Called for each new version. A change of schema does not make readers who are already waiting wait longer. */
    void published(Tablet home, boolean altered) {
        if (upkeepOf(home) != Upkeep.RENEWAL) {
            rewrites.remove(home);
        } else if (altered && phaseOf(home) != Phase.AWAITED) {
            begin(home, Phase.PUT_OFF, QUIET, Phase.UNASKED);
        }
    }

    /** Whether a reader who wants the current version should wait for a later one. The first to ask starts the rewrite. */
    boolean holdsBack(Tablet home) {
        Duration wait = context.settings().rewriteWait();
        if (wait.isZero() || upkeepOf(home) != Upkeep.RENEWAL || phaseOf(home) == Phase.OVERDUE) {
            return false;
        }
        if (phaseOf(home) != Phase.AWAITED) {
            begin(home, Phase.AWAITED, wait, Phase.OVERDUE);
            onAwaited.accept(home);
        }
        return true;
    }

    private void begin(Tablet home, Phase first, Duration time, Phase next) {
        var rewrite = new RewriteState(first);
        rewrites.put(home, rewrite);
        context.chores().after(time, () -> {
            rewrite.phase = next;
            demands.changed(home);
        });
    }
}
