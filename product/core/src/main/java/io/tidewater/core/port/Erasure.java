package io.tidewater.core.port;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.core.scan.Lineage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rows that rounds of maintenance are to take out of a base table: those of a delete, or those that have expired.
 *
 * @param id names a delete, so that a new owner can carry on its count; absent for expiry
 * @param rows go from any file that is rewritten
 * @param pressing those of them that are worth rewriting a file for
 * @param cut for each tablet, the last generation that may lose rows; absent if any may
 */
public record Erasure(
        @Nullable String id,
        Filter rows,
        Filter pressing,
        @Nullable List<Long> cut) {
    private static final Filter NO_ROW = new Filter.Or(List.of());

    /** One that takes out no row, but rewrites every file that lies outside the table's folder. */
    public static Erasure gathering(String id) {
        return new Erasure(id, NO_ROW, NO_ROW, List.of());
    }

    public boolean gathers() {
        return rows.equals(NO_ROW);
    }

    /**
     * How far an erasure has come. It stays true only while every round of the table is given it.
     *
     * @param left by manifest, the files that may still hold such rows; none for a manifest that has not been read, and
     *     absent before the first round
     * @param compactsNext whether compaction has the next turn, if it is due
     */
    public record Progress(@Nullable Map<String, List<String>> left, long erasedRows, boolean compactsNext) {
        public static final Progress NOT_BEGUN = new Progress(null, 0, false);

        public boolean isDone() {
            return left != null && left.isEmpty();
        }
    }

    /** The indexes of the rows that stay, in order. The batch must hold the filter's columns. */
    public int[] survivors(RowBatch batch, Lineage lineage) {
        var stays = new BitSet(batch.rowCount());
        stays.set(0, batch.rowCount());
        Arrays.stream(rows.matchingRows(batch))
                .filter(row -> cut == null || lineage.mergeOf(row).isBefore(cut))
                .forEach(stays::clear);
        return stays.stream().toArray();
    }
}
