package io.tidewater.api.table;

import java.util.List;
import java.util.stream.Stream;

/**
 * The history that a table's {@link Position positions} count along. A restore or an accepted loss gives sequence numbers out
 * again, so it ends the timeline where the table then stands, and begins one with another id. Positions up to there keep
 * their meaning, and later ones are refused for ever.
 *
 * @param sequence that of the last commit that added rows. 0 if there is none, or if format 1 or 2 made the version
 * @param branch tells this timeline from earlier ones that had the same table id
 * @param ended the earlier ones, oldest first
 */
public record Timeline(long sequence, long branch, List<Span> ended) {
    public static final Timeline FIRST = new Timeline(0, 0, List.of());

    /** On the timeline with this id, a position stands for the sequence {@code offset} + its number, up to {@code through}. */
    public record Span(long id, long offset, long through) {
        public boolean holds(Position position) {
            return position.timeline() == id && sequenceOf(position) <= through;
        }

        public long sequenceOf(Position position) {
            return offset + position.number();
        }

        public Position last() {
            return new Position(through - offset, id);
        }
    }

    public Timeline {
        ended = List.copyOf(ended);
    }

    /** For a new table, whose id may be that of one which an accepted loss has given up. */
    public static Timeline firstIn(long incarnation) {
        return new Timeline(0, incarnation, List.of());
    }

    /** After a commit with this sequence number has added rows. */
    public Timeline at(long added) {
        return new Timeline(added, branch, ended);
    }

    /** Ends this timeline of the table here. The branch is from the clock, since an earlier one may be lost without trace. */
    public Timeline branched(TableDefinition table, long nowMillis) {
        return new Timeline(sequence, Math.max(branch + 1, nowMillis), spans(table));
    }

    /** The same for a copy of the table, whose new id is enough to tell its timeline apart. */
    public Timeline restoredFrom(TableDefinition table) {
        return new Timeline(sequence, FIRST.branch, spans(table));
    }

    /** With no earlier position that lies past this sequence. */
    public Timeline cutAt(long last) {
        return new Timeline(
                sequence,
                branch,
                ended.stream()
                        .map(span -> new Span(span.id, span.offset, Math.min(span.through, last)))
                        .toList());
    }

    /** It is named by the oldest timeline that came so far, so it changes only when rows are added. */
    public Position position(TableDefinition table) {
        return spans(table).stream()
                .filter(span -> span.through == sequence && span.through >= span.offset)
                .findFirst()
                .orElseThrow()
                .last();
    }

    /** The ended timelines, and then this one. */
    List<Span> spans(TableDefinition table) {
        return followedBy(new Span(Position.idOf(table.name() + "/" + table.id() + "/" + branch), 0, sequence));
    }

    List<Span> followedBy(Span last) {
        return ended.isEmpty()
                ? List.of(last)
                : Stream.concat(ended.stream(), Stream.of(last)).toList();
    }
}
