package io.tidewater.kafka;

import io.tidewater.api.table.TableName;
import java.util.Map;

/**
 * Where a run of a partition's records begins.
 *
 * @param stream is where the progress is saved
 * @param place lies before the progress's own while tables are refilled. The progress stands still until the run has come back to it,
 *     so a task that dies meanwhile finds the same loss again
 * @param refills the tables that have lost records, with the cursors that they were left with
 */
record Bookmark(ProgressStream stream, Progress progress, Place place, Map<TableName, Cursor> refills) {
    /** The partition will be read from its start, but only for records that the sink has not dealt with. */
    Bookmark searchFromStart() {
        return new Bookmark(stream, progress, new Place(0, place.passed()), refills);
    }
}
