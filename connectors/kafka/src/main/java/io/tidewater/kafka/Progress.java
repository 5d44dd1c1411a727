package io.tidewater.kafka;

import io.tidewater.api.table.TableName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How far a connector has come in one partition. Tidewater stores it, and a task goes by it rather than by Kafka's committed offset.
 *
 * @param move counts the connector's moves from one Kafka cluster to another
 * @param floor where the connector began on this topic. Earlier records may be stored from another topic, so neither a reset nor a
 *     refill goes back past it
 * @param isFloorInDoubt release 0.4 began at the floor for a reason that it did not note: a skip, an upgrade or a move
 * @param setTo the offset that an operator last set, which Connect then commits without the sink's signature, or else {@link #NONE}
 * @param place every record before it has been stored, refused or skipped
 * @param skips the records that an operator has skipped, which a refill leaves out too
 * @param tables the cursor that each table had reached. A table whose cursor is now lower has lost records, as in a restore. A low
 *     cursor alone would not show that, since the later records may all have gone to other tables
 */
record Progress(
        Source source,
        int move,
        long floor,
        boolean isFloorInDoubt,
        long setTo,
        Place place,
        List<Skip> skips,
        Map<TableName, Cursor> tables) {
    static final long NONE = -1;

    record Skip(long from, long to) {}

    /** With {@link #NONE} as the offset, it begins at the first record that Kafka has. The first seek finds out which that is. */
    static Progress beginningAt(Source source, int move, long offset, Map<TableName, Cursor> tables) {
        return new Progress(source, move, offset, false, NONE, Place.at(Math.max(0, offset)), List.of(), tables);
    }

    boolean hasBegun() {
        return floor != NONE;
    }

    Cursor reached() {
        return place.passed();
    }

    Cursor cursorOf(TableName table) {
        return tables.getOrDefault(table, Cursor.NONE);
    }

    /** Whether the table has had records that its present cursor does not cover, and that a run from this place on would not bring. */
    boolean isMissedBy(Place start, TableName table, Cursor present) {
        return present.isBefore(cursorOf(table)) && present.isBefore(start.passed());
    }

    boolean isSkipped(long offset) {
        return skips.stream().anyMatch(skip -> skip.from() <= offset && offset < skip.to());
    }

    /** The tables keep their order, which {@link ProgressStream} relies on. */
    Progress at(Place next, Map<TableName, Cursor> newer) {
        var all = new LinkedHashMap<>(tables);
        all.putAll(newer);
        return new Progress(source, move, floor, isFloorInDoubt, setTo, next, skips, all);
    }

    Progress withoutSkipsFrom(long offset) {
        List<Skip> kept = skips.stream()
                .filter(skip -> skip.from() < offset)
                .map(skip -> new Skip(skip.from(), Math.min(skip.to(), offset)))
                .toList();
        return new Progress(source, move, floor, isFloorInDoubt, setTo, place, kept, tables);
    }
}
