package io.tidewater.server.scan;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.lake.scan.TableScan.Rows;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** A scan's place among its files, at which it can let go of all that it has read ahead and begin again. */
final class FileCursor {
    private final LongFunction<Iterator<Iterator<Rows>>> groupsFrom;
    private long position;
    private Iterator<Iterator<Rows>> groups;
    private Iterator<Rows> group = Collections.emptyIterator();

    FileCursor(LongFunction<Iterator<Iterator<Rows>>> groupsFrom, long start) {
        this.groupsFrom = groupsFrom;
        this.position = start;
        this.groups = groupsFrom.apply(start);
    }

    /** Moves to the next row group, if there is one. It blocks for the store and for memory. */
    boolean nextGroup() {
        if (!groups.hasNext()) {
            return false;
        }
        group = groups.next();
        return true;
    }

    /** Delivers the group's next batch, if it has one. It only computes. */
    boolean step(Consumer<RowBatch> deliver) {
        if (!group.hasNext()) {
            return false;
        }
        Rows rows = group.next();
        deliver.accept(rows.batch());
        // A group is decoded from its first row, so its first batches may be empty and end before the position.
        position = Math.max(position, rows.end());
        return true;
    }

    void letGo() {
        groups = groupsFrom.apply(position);
        group = Collections.emptyIterator();
    }
}
