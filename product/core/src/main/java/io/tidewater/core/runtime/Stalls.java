package io.tidewater.core.runtime;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's unfinished work, of every kind. Whatever has made no progress for {@link #PATIENCE} shows with its cause in
 * the node's status, its metrics and its log. Thread-safe.
 */
public final class Stalls {
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(Stalls.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** A status goes out with every ping, so it tells only of the oldest few, and briefly. */
    private static final int MOST_TOLD = 5;

    private static final int LONGEST_CAUSE = 400;

    private final Scheduler clock;
    private final Set<Work> unfinished = new LinkedHashSet<>();
    private final Map<TableName, Work> oldestByTable = new HashMap<>();
    private NodeStatus.Stalled found = NodeStatus.Stalled.NOTHING;
    private long lookedNanos;

    public Stalls(Scheduler clock) {
        this.clock = clock;
        this.lookedNanos = clock.nanoTime();
    }

    /** Watches a piece of work until it is ended. {@code what} reads well before "has made no progress". */
    public Work begin(String what) {
        return begin(what, null);
    }

    /** The same for work that may be one table's. */
    public synchronized Work begin(String what, @Nullable TableName table) {
        var work = new Work(what, table);
        unfinished.add(work);
        return work;
    }

    /** What was stalled at the last look, which is at most a second old. */
    public synchronized NodeStatus.Stalled found() {
        long now = clock.nanoTime();
        if (now - lookedNanos >= BETWEEN_LOOKS.toNanos()) {
            lookedNanos = now;
            List<Work> stalled = unfinished.stream()
                    .filter(work -> now - work.progressNanos > PATIENCE.toNanos())
                    .sorted(Comparator.comparingLong(work -> work.progressNanos - now))
                    .toList();
            found = new NodeStatus.Stalled(
                    stalled.size(),
                    stalled.stream().limit(MOST_TOLD).map(Work::tell).toList());
            oldestByTable.clear();
            stalled.stream()
                    .filter(work -> work.table != null)
                    .forEach(work -> oldestByTable.putIfAbsent(work.table, work));
        }
        return found;
    }

    /** As of the same look, and whether or not it is among the few that a status tells of. */
    public synchronized Optional<NodeStatus.Stall> oldestOf(TableName table) {
        found();
        return Optional.ofNullable(oldestByTable.get(table)).map(Work::tell);
    }

    /** One piece of work. */
    public final class Work {
        private final String what;
        private final @Nullable TableName table;
        private long progressNanos;
        private long progressMillis;
        private String cause = "";
        private boolean logged;

        private Work(String what, @Nullable TableName table) {
            this.what = what;
            this.table = table;
            progressed();
        }

        public void progressed() {
            synchronized (Stalls.this) {
                progressNanos = clock.nanoTime();
                progressMillis = clock.wallMillis();
                cause = "it has neither ended nor failed";
                logged = false;
            }
        }

        /** Says why it does not get on: what it waits for, or how it last failed. */
        public void blame(String why) {
            synchronized (Stalls.this) {
                cause = why.length() > LONGEST_CAUSE ? why.substring(0, LONGEST_CAUSE) + "..." : why;
            }
        }

        public void end() {
            synchronized (Stalls.this) {
                unfinished.remove(this);
            }
        }

        private NodeStatus.Stall tell() {
            if (!logged) {
                logged = true;
                LOG.warn("{} has made no progress for over {} s: {}", what, PATIENCE.toSeconds(), cause);
            }
            return new NodeStatus.Stall(what, progressMillis, cause);
        }
    }
}
