package io.tidewater.core.format.record;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Timeline;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BaseTable} as it is stored.
 *
 * @param nameForm keeps out a node of 0.4, which would take a name in hex digits for one of release 0.1
 */
public record SavedBase(
        String metadataKey,
        @Nullable String manifestListKey,
        @Nullable Long snapshotId,
        boolean wantsMaintenance,
        long sequence,
        long branch,
        List<EndedTimeline> ended,
        @Nullable Long purgeAtMillis,
        @Since(5) @Nullable Integer nameForm) {
    /** A {@link Timeline.Span} as it is stored. */
    public record EndedTimeline(long id, long offset, long through) {}

    public static SavedBase of(BaseTable base) {
        Timeline timeline = base.timeline();
        return new SavedBase(
                base.metadataKey(),
                base.manifestListKey(),
                base.snapshotId(),
                base.wantsMaintenance(),
                timeline.sequence(),
                timeline.branch(),
                timeline.ended().stream()
                        .map(span -> new EndedTimeline(span.id(), span.offset(), span.through()))
                        .toList(),
                base.purgeAtMillis(),
                Keys.hexMarksIn(base.metadataKey()) < 0 ? null : 5);
    }

    public BaseTable restore() {
        var spans = ended.stream()
                .map(span -> new Timeline.Span(span.id, span.offset, span.through))
                .toList();
        return new BaseTable(
                metadataKey,
                manifestListKey,
                snapshotId,
                wantsMaintenance,
                new Timeline(sequence, branch, spans),
                purgeAtMillis);
    }
}
