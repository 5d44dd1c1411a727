package io.tidewater.lake.scan;

import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.iceberg.TableSpecs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the statistics that a file cannot have: those of columns that were added after it was written, which are null in
 * all its rows. Without them, a filter on a new column would open every older file. Thread-safe.
 */
final class LaterColumns {
    private final TableSpecs specs;
    private final Set<Integer> filteredIds;
    private final Map<Integer, List<Integer>> laterBySchema = new ConcurrentHashMap<>();

    /** @param filteredIds the ids of the fields that a filter tests */
    LaterColumns(TableSpecs specs, Set<Integer> filteredIds) {
        this.specs = specs;
        this.filteredIds = filteredIds;
    }

    /** The file's statistics with those of the later fields, or null if it is older than none of the filtered fields. */
    @Nullable
    Metrics statisticsOf(DataFile file) {
        if (filteredIds.isEmpty()) {
            return null;
        }
        List<Integer> later = laterBySchema.computeIfAbsent(
                FileSchemas.idIn(file.location()),
                schemaId -> filteredIds.stream()
                        .filter(id -> specs.precedes(schemaId, id))
                        .toList());
        if (later.isEmpty()) {
            return null;
        }
        return new Metrics(
                file.recordCount(),
                null,
                with(file.valueCounts(), later, file.recordCount()),
                with(file.nullValueCounts(), later, file.recordCount()),
                with(file.nanValueCounts(), later, 0),
                file.lowerBounds(),
                file.upperBounds());
    }

    private static Map<Integer, Long> with(@Nullable Map<Integer, Long> counts, List<Integer> ids, long count) {
        var all = new HashMap<>(counts == null ? Map.of() : counts);
        ids.forEach(id -> all.putIfAbsent(id, count));
        return all;
    }
}
