package io.tidewater.core.table;

import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;

/**
 * Decides when a table's files are written again for stock readers, who misread some from before a schema change. It is
 * put off while more changes may follow, so that they share one rewrite. But a reader who would be given such files starts
 * it at once, and waits for it. Readers wait only once for each rewrite, so a large table's checkpoints go on meanwhile.
 * Their receipts and the catalog then keep the version from those who would misread it.
 *
 * <p>All of this is a hint: a new owner starts again from the version's {@link Upkeep}.
 */
final class Renewals {
    /** Long enough for the next command of a migration. */
    private static final Duration QUIET = Duration.ofSeconds(10);

    enum Phase {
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
    private static final class Spell {
        Phase phase;

        Spell(Phase phase) {
            this.phase = phase;
        }
    }

    private final ShardContext context;
    private final PublishWaiters waiters;
    private final Consumer<Tablet> onAwaited;
    private final Rests rests;
    private final Map<Tablet, Spell> spells = new WeakHashMap<>();

    Renewals(ShardContext context, PublishWaiters waiters, Consumer<Tablet> onAwaited) {
        this.context = context;
        this.waiters = waiters;
        this.onAwaited = onAwaited;
        this.rests = new Rests(context, onAwaited);
    }

    /** Shrinking counts only once the table is at rest. */
    Upkeep upkeepOf(Tablet home) {
        Upkeep upkeep =
                context.env().lake().upkeepOf(home.definition(), home.home().base());
        return upkeep == Upkeep.SHRINKING && !rests.isAtRest(home) ? Upkeep.NONE : upkeep;
    }

    /** Of a table whose upkeep is {@link Upkeep#RENEWAL}. */
    Phase phaseOf(Tablet home) {
        Spell spell = spells.get(home);
        return spell == null ? Phase.UNASKED : spell.phase;
    }

    /** Called for each new version. A change of schema does not make readers who are already waiting wait longer. */
    void published(Tablet home, boolean altered) {
        if (upkeepOf(home) != Upkeep.RENEWAL) {
            spells.remove(home);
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
        var spell = new Spell(first);
        spells.put(home, spell);
        context.chores().after(time, () -> {
            spell.phase = next;
            waiters.changed(home);
        });
    }
}
