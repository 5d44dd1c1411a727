package io.tidewater.repair.copy;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.Timeline;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** After a restore or a loss, a job's output can be ahead of its input. This finds such cursors. Thread-safe. */
public final class Cursors {
    private record Saved(TableName table, String kind, String name, Position position) {}

    /** @param isLast whether the table was still adding rows on this timeline */
    private record Kept(TableName table, Timeline.Span span, Position restored, boolean isLast) {}

    /** The cursors that were ahead, and what jobs lacked, at one time. */
    public static final class Unmet {
        final Set<CursorAhead> ahead;
        final Set<JobCommits.Need> needs;

        private Unmet(Set<CursorAhead> ahead, Set<JobCommits.Need> needs) {
            this.ahead = ahead;
            this.needs = needs;
        }
    }

    private final List<Saved> cursors = new ArrayList<>();
    private final Map<Long, Kept> timelines = new HashMap<>();
    private final JobCommits jobs = new JobCommits();

    public synchronized void add(TableImage table) {
        add(table.name(), table.base());
        table.tablets().forEach(tablet -> add(table.name(), tablet));
    }

    /** A table whose timeline a restore has yet to end. */
    public void addAsRestored(TableImage table) {
        Timeline ended = table.base().timeline().restoredFrom(table.definition());
        add(new TableImage(table.definition(), table.base().on(ended), table.tablets()));
    }

    public synchronized void forget(Set<TableName> tables) {
        jobs.forget(tables);
        cursors.removeIf(saved -> tables.contains(saved.table));
        timelines.values().removeIf(kept -> tables.contains(kept.table));
    }

    /** A tablet of a shard that has been repaired. */
    public synchronized void add(Tablet tablet) {
        if (tablet.isHome()) {
            add(tablet.ref().table(), tablet.home().base());
        }
        add(tablet.ref().table(), TabletImage.of(tablet));
    }

    /**
     * A version of format 1 or 2 has a timeline of its own, which holds the rows of those that were ended at it. Its one position
     * is the same whatever sequence it is given.
     */
    private void add(TableName table, BaseTable base) {
        Timeline.Span own = null;
        for (Timeline.Span span : base.numbered(1).ended().reversed()) {
            own = span.offset() > 0 ? span : own;
            boolean isLast = !base.timeline().ended().isEmpty()
                    && span.id() == base.timeline().ended().getLast().id();
            timelines.put(span.id(), new Kept(table, span, (own == null ? span : own).last(), isLast));
        }
    }

    private void add(TableName table, TabletImage tablet) {
        jobs.add(table, tablet.transactions());
        tablet.streams().forEach(stream -> add(table, "stream", stream.name(), stream.cursor()));
        tablet.transactions().forEach(saved -> add(table, "transaction", saved.name(), saved.cursor()));
    }

    private void add(TableName table, String kind, String name, @Nullable String cursor) {
        if (cursor != null) {
            Position.allIn(cursor).forEach(position -> cursors.add(new Saved(table, kind, name, position)));
        }
    }

    /** Whether a restore of this base table would have the rows up to that position. */
    static boolean reaches(TableDefinition table, BaseTable base, Position position) {
        return base.on(base.timeline().restoredFrom(table)).numbered(1).ended().stream()
                .anyMatch(span -> span.holds(position));
    }

    /** Whether a later state of the cursor's input may reach it. None can if a restore or a loss has ended that timeline. */
    synchronized boolean mayBeReached(CursorAhead cursor) {
        Kept kept = timelines.get(Position.allIn(cursor.cursor()).getFirst().timeline());
        return kept != null && kept.isLast;
    }

    /** These tables and all that feed them through jobs, in groups such that no job leads from one group to another. */
    synchronized List<Set<TableName>> withTheirInputs(Set<TableName> tables) {
        Map<TableName, Set<TableName>> inputs = jobs.dependencies();
        for (Saved saved : cursors) {
            Kept kept = timelines.get(saved.position.timeline());
            if (kept != null) {
                inputs.computeIfAbsent(saved.table, _ -> new TreeSet<>()).add(kept.table);
            }
        }
        Set<TableName> all = reachable(tables, inputs);
        var neighbours = new HashMap<TableName, Set<TableName>>();
        for (TableName output : all) {
            for (TableName input : inputs.getOrDefault(output, Set.of())) {
                neighbours.computeIfAbsent(output, _ -> new TreeSet<>()).add(input);
                neighbours.computeIfAbsent(input, _ -> new TreeSet<>()).add(output);
            }
        }
        var groups = new ArrayList<Set<TableName>>();
        while (!all.isEmpty()) {
            groups.add(reachable(Set.of(all.iterator().next()), neighbours));
            groups.getLast().forEach(all::remove);
        }
        return groups;
    }

    private static Set<TableName> reachable(Set<TableName> from, Map<TableName, Set<TableName>> edges) {
        var found = new TreeSet<>(from);
        for (var next = new ArrayDeque<>(from); !next.isEmpty(); ) {
            for (TableName table : edges.getOrDefault(next.remove(), Set.of())) {
                if (found.add(table)) {
                    next.add(table);
                }
            }
        }
        return found;
    }

    /** What jobs with several outputs need of tables that were read too early. */
    synchronized List<JobCommits.Need> unmetByJobs() {
        return jobs.unmet();
    }

    public synchronized Unmet unmet() {
        return new Unmet(Set.copyOf(ahead()), Set.copyOf(unmetByJobs()));
    }

    /** Once every table has been added. */
    public synchronized List<CursorAhead> ahead() {
        var ahead = new ArrayList<CursorAhead>();
        for (Saved saved : cursors) {
            Kept kept = timelines.get(saved.position.timeline());
            if (kept == null || !kept.span.holds(saved.position)) {
                ahead.add(new CursorAhead(
                        saved.table,
                        saved.kind,
                        saved.name,
                        saved.position.toString(),
                        kept == null ? null : kept.table,
                        kept == null || kept.restored.number() < 0 ? null : kept.restored.toString()));
            }
        }
        ahead.sort(Comparator.comparing(CursorAhead::table)
                .thenComparing(CursorAhead::kind)
                .thenComparing(CursorAhead::name));
        return ahead;
    }
}
