package io.tidewater.repair.restore;

import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.Timeline;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tables share no instant in a backup, so a job's output can be ahead of its input. This finds such cursors. Thread-safe. */
final class Cursors {
    private record Saved(TableName table, String kind, String name, Position position) {}

    private record Kept(TableName table, Timeline.Span span, Position restored) {}

    private final List<Saved> cursors = new ArrayList<>();
    private final Map<Long, Kept> timelines = new HashMap<>();

    synchronized void add(TableImage table) {
        // A version of format 1 or 2 has a timeline of its own, which holds the rows of those that were ended at it.
        Timeline.Span own = null;
        for (Timeline.Span span : table.base().timeline().ended().reversed()) {
            own = span.offset() > 0 ? span : own;
            timelines.put(span.id(), new Kept(table.name(), span, (own == null ? span : own).last()));
        }
        for (TabletImage tablet : table.tablets()) {
            tablet.streams().forEach(stream -> add(table.name(), "stream", stream.name(), stream.cursor()));
            tablet.transactions().forEach(saved -> add(table.name(), "transaction", saved.name(), saved.cursor()));
        }
    }

    private void add(TableName table, String kind, String name, @Nullable String cursor) {
        if (cursor != null) {
            Position.allIn(cursor).forEach(position -> cursors.add(new Saved(table, kind, name, position)));
        }
    }

    /** Once every table has been added. */
    synchronized List<CursorAhead> ahead() {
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
