package io.tidewater.server.scan;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.lake.scan.Piece;
import io.tidewater.lake.scan.TableScan.Rows;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A scan's place among its files, at which it can let go of all that it has read ahead and begin again. */
final class FileCursor {
    private final LongFunction<Iterator<Piece>> groupsFrom;
    private long position;
    private Iterator<Piece> groups;
    private @Nullable Iterator<Rows> group;

    FileCursor(LongFunction<Iterator<Piece>> groupsFrom, long start) {
        this.groupsFrom = groupsFrom;
        this.position = start;
        this.groups = groupsFrom.apply(start);
    }

    /**
     * Moves to the next row group, if there is one. It blocks for the store and for memory. One that is not decoded here
     * goes to {@code hand} at once, with the count of its rows that lay before the cursor, and has no batches.
     */
    boolean nextGroup(ObjLongConsumer<Piece.Stored> hand) {
        if (!groups.hasNext()) {
            return false;
        }
        switch (groups.next()) {
            case Piece.Decoded(Iterator<Rows> rows) -> group = rows;
            case Piece.Stored stored -> {
                hand.accept(stored, Math.max(0, position - stored.start()));
                position = stored.end();
                group = null;
            }
        }
        return true;
    }

    boolean isDecoding() {
        return group != null;
    }

    /** Delivers the group's next batch, if it has one. It only computes. */
    boolean step(Consumer<RowBatch> deliver) {
        if (group == null || !group.hasNext()) {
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
        group = null;
    }
}
