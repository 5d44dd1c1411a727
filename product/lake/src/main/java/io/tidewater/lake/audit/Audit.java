package io.tidewater.lake.audit;

import java.util.List;
import java.util.SortedMap;

/**
 * What an audit of one base table found. The totals are those of the current snapshot's readable files.
 *
 * @param generationsByTablet the last generation that the table holds of each tablet that it holds any of
 * @param problems one sentence for each; empty if the table is sound
 * @param readWhole whether it has no problem but, at most, files that do not add up to its totals
 */
public record Audit(
        long rows,
        long removedRows,
        int files,
        long bytes,
        SortedMap<Integer, Long> generationsByTablet,
        List<String> problems,
        boolean readWhole) {}
