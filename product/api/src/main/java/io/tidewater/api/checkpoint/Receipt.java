package io.tidewater.api.checkpoint;

import io.tidewater.api.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A version of a base table that can be read straight from the store until {@code readableUntilMillis}.
 *
 * @param snapshotId absent for a table without rows
 * @param published for each tablet, the generation through which this version holds its rows
 * @param position a short text to save: a scan of a later receipt gives the rows since it
 * @param work what the checkpoint took. Absent if it had no rows to merge, or if a node that merged them has since been replaced
 */
public record Receipt(
        TableName table,
        String tableId,
        String metadataLocation,
        @Nullable Long snapshotId,
        long readableUntilMillis,
        List<Long> published,
        String position,
        @Nullable CheckpointWork work) {
    /**
     * Comes before the location of a version that stock readers may misread until its files are written again. None of them
     * opens such a location, and its error quotes this. Tidewater's own clients read the version all the same.
     */
    public static final String WITHHELD = "checkpoint-again://";

    public Receipt(
            TableName table,
            String tableId,
            String metadataLocation,
            @Nullable Long snapshotId,
            long readableUntilMillis,
            List<Long> published,
            String position) {
        this(table, tableId, metadataLocation, snapshotId, readableUntilMillis, published, position, null);
    }

    public Receipt after(@Nullable CheckpointWork done) {
        return new Receipt(
                table, tableId, metadataLocation, snapshotId, readableUntilMillis, published, position, done);
    }

    public Receipt withheld() {
        return new Receipt(
                table,
                tableId,
                WITHHELD + metadataLocation,
                snapshotId,
                readableUntilMillis,
                published,
                position,
                work);
    }

    /** The positive proof that a checkpoint needs: the same table, and every tablet published far enough. */
    public boolean covers(Ticket ticket) {
        return tableId.equals(ticket.tableId()) && reaches(published, ticket.generations());
    }

    /** Whether each of {@code marks} is at least the matching one of {@code wanted}. */
    public static boolean reaches(List<Long> marks, List<Long> wanted) {
        return marks.size() == wanted.size()
                && IntStream.range(0, marks.size()).allMatch(tablet -> marks.get(tablet) >= wanted.get(tablet));
    }
}
