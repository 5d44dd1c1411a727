package io.tidewater.core.shard.state;

import java.util.HashSet;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The tablets that one chore must look at: those that the log has changed, and those whose time has come. So a round costs
 * nothing for a tablet that is idle or only waiting, however many of those a shard has. More rows in an open generation are no change.
 */
public final class Agenda {
    /** Asks for another look in the next round. */
    public static final long NEXT_ROUND = Long.MIN_VALUE;

    /** Asks for no other look unless the tablet changes. */
    public static final long WHEN_CHANGED = TabletQueue.NEVER;

    private final ShardState state;
    private final TabletQueue waiting = new TabletQueue();
    private Set<Tablet> changed = new HashSet<>();
    private boolean begun;
    private long lastRoundMillis = Long.MIN_VALUE;

    /** The first round looks at every tablet. */
    public Agenda(ShardState state) {
        this.state = state;
    }

    /** Must be called after each log object. */
    public void noteChanges() {
        changed.addAll(state.lastChanged());
    }

    /**
     * Shows the tablets to {@code look}, in the order of the shard's state. It gives the wall time of each one's next look. A tablet
     * that has been removed is shown one last time. If the clock has gone back, every time counts as come.
     */
    public void round(long nowMillis, ToLongFunction<Tablet> look) {
        Set<Tablet> due = changed;
        changed = new HashSet<>();
        waiting.through(nowMillis < lastRoundMillis ? Long.MAX_VALUE : nowMillis)
                .forEach(due::add);
        lastRoundMillis = nowMillis;
        Stream<Tablet> ordered = due.stream().sorted(Tablet.MANIFEST_ORDER);
        if (!begun) {
            begun = true;
            ordered = Stream.concat(ordered.filter(Tablet::isRemoved), state.tablets().stream());
        }
        for (Tablet tablet : ordered.toList()) {
            long next = look.applyAsLong(tablet);
            waiting.put(tablet, tablet.isRemoved() ? WHEN_CHANGED : next);
        }
    }
}
