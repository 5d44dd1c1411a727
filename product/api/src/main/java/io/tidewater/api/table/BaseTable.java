package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The pointer to one version of a table's Iceberg metadata. Keys are relative to the store.
 *
 * @param manifestListKey absent, like the snapshot, until the table has rows
 * @param wantsMaintenance whether enough small files or manifests have gathered to be worth rewriting
 * @param purgeAtMillis when snapshots that still reach removed rows are to go, if there are any
 */
public record BaseTable(
        String metadataKey,
        @Nullable String manifestListKey,
        @Nullable Long snapshotId,
        boolean wantsMaintenance,
        Timeline timeline,
        @Nullable Long purgeAtMillis) {
    public BaseTable {
        timeline = Objects.requireNonNullElse(timeline, Timeline.FIRST);
    }

    public BaseTable(
            String metadataKey, @Nullable String manifestListKey, @Nullable Long snapshotId, boolean wantsMaintenance) {
        this(metadataKey, manifestListKey, snapshotId, wantsMaintenance, Timeline.FIRST);
    }

    public BaseTable(
            String metadataKey,
            @Nullable String manifestListKey,
            @Nullable Long snapshotId,
            boolean wantsMaintenance,
            Timeline timeline) {
        this(metadataKey, manifestListKey, snapshotId, wantsMaintenance, timeline, null);
    }

    public BaseTable on(Timeline other) {
        return new BaseTable(metadataKey, manifestListKey, snapshotId, wantsMaintenance, other, purgeAtMillis);
    }

    public BaseTable purgedAt(@Nullable Long millis) {
        return new BaseTable(metadataKey, manifestListKey, snapshotId, wantsMaintenance, timeline, millis);
    }

    /** It changes only when rows are added. */
    public Position position(TableDefinition table) {
        return isUnnumbered() ? ownSpan(0).last() : timeline.position(table);
    }

    /** Every timeline that this version knows of, with how much of it the version holds. */
    public List<Timeline.Span> spans(TableDefinition table) {
        return numbered(0).spans(table);
    }

    /** The timeline for the next version to carry on, given the sequence number in this one's metadata file. */
    public Timeline numbered(long sequence) {
        return isUnnumbered()
                ? new Timeline(sequence, timeline.branch(), timeline.followedBy(ownSpan(sequence)))
                : timeline;
    }

    /**
     * The sequence above which rows are new to a reader at {@code since}, in the version at {@code reached}. Both must lead up
     * to this version, or it fails as {@link ErrorCode#BAD_POSITION}.
     */
    public long sequenceOf(TableDefinition table, String since, Position reached) {
        if (since.strip().equals(Position.START)) {
            return 0;
        }
        Position from = Position.parse(since)
                .orElseThrow(
                        () -> refusal("since must be a receipt's position, such as 57-5f0c2a527d1e, or \"start\""));
        long first = sequenceOf(table, from, "position " + from);
        long last = sequenceOf(table, reached, "this receipt");
        if (first > last) {
            throw refusal(
                    "position " + from + " is later than this receipt of " + table.name() + ": take a new checkpoint");
        }
        // An unnumbered version's rows have sequences above the 0 that stands for it.
        return first == last ? Long.MAX_VALUE : first;
    }

    private long sequenceOf(TableDefinition table, Position position, String what) {
        Timeline.Span span = spans(table).stream()
                .filter(known -> known.id() == position.timeline())
                .findFirst()
                .orElseThrow(
                        () -> refusal(
                                what + " is not from the history of " + table.name()
                                        + ": it is of another table, of one that was dropped, or of a version that a restore left behind"));
        if (!span.holds(position)) {
            throw refusal(what + " is ahead of " + table.name()
                    + (timeline.ended().contains(span)
                            ? ": a restore or an accepted loss has undone it"
                            : ", which has never come so far"));
        }
        return span.sequenceOf(position);
    }

    /** A pointer of format 1 or 2 has no sequence, and an idle table keeps its pointer for ever. */
    private boolean isUnnumbered() {
        return snapshotId != null && timeline.sequence() == 0;
    }

    /** So such a version is a timeline of its own, whose one position is 0. */
    private Timeline.Span ownSpan(long sequence) {
        return new Timeline.Span(Position.idOf(metadataKey), sequence, sequence);
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_POSITION, message);
    }
}
