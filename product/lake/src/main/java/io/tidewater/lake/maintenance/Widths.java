package io.tidewater.lake.maintenance;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.iceberg.FileSchemas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.apache.iceberg.DataFile;

/**
 * Keeps a round from joining narrow files to much wider ones. Each added column would be stored again for every old row,
 * and would repeat its path in the footer for every row group, of which a wide file has many.
 */
final class Widths {
    /** Rows times width that a round may add besides: some 16 million nulls. */
    private static final long PADDING = 1 << 30;

    /** Files to join, and the narrowest schema that has all their columns and that serves stock readers. */
    record Group(List<DataFile> files, int schemaId) {}

    private record Input(DataFile file, int schemaId, long width) {}

    private final TableDefinition table;
    private final NavigableMap<Integer, Integer> lastWithHighestId = new TreeMap<>();
    private final Map<Integer, Long> widths = new HashMap<>();
    private final ToIntFunction<DataFile> highestIdIn;
    private final int leastHighestId;
    private long paddingLeft = PADDING;

    Widths(TableDefinition table, ToIntFunction<DataFile> highestIdIn) {
        this.table = table;
        for (int id = 0; id <= table.schemaId(); id++) {
            lastWithHighestId.put(table.schemas().get(id).highestId(), id);
        }
        this.highestIdIn = lastWithHighestId.size() == 1 ? _ -> lastWithHighestId.firstKey() : highestIdIn;
        this.leastHighestId = table.schemas()
                .get(Math.max(0, FileSchemas.oldestThatServes(table)))
                .highestId();
    }

    Group alone(DataFile file) {
        return groupOf(List.of(measure(file)));
    }

    /** What to join of files that the {@link Policy} would join. */
    List<Group> divide(List<DataFile> planned) {
        List<Input> inputs = planned.stream().map(this::measure).toList();
        long widest = inputs.stream().mapToLong(Input::width).max().orElseThrow();
        long padding = inputs.stream()
                .mapToLong(input -> input.file.recordCount() * (widest - 2 * input.width))
                .sum();
        if (padding <= paddingLeft) {
            paddingLeft -= Math.max(0, padding);
            return List.of(groupOf(inputs));
        }
        var groups = new ArrayList<Group>();
        var left = new ArrayList<>(inputs);
        while (!left.isEmpty()) {
            long narrowest = left.stream().mapToLong(Input::width).min().orElseThrow();
            List<Input> alike =
                    left.stream().filter(input -> input.width <= 2 * narrowest).toList();
            left.removeIf(input -> input.width <= 2 * narrowest);
            for (List<DataFile> files :
                    Policy.plan(alike.stream().map(Input::file).toList()).groups()) {
                groups.add(groupOf(alike.stream()
                        .filter(input -> files.contains(input.file))
                        .toList()));
            }
        }
        return groups;
    }

    private Input measure(DataFile file) {
        int schemaId = schemaWith(Math.max(leastHighestId, highestIdIn.applyAsInt(file)));
        return new Input(
                file,
                schemaId,
                widths.computeIfAbsent(
                        schemaId, id -> FileSchemas.widthOf(table.schemas().get(id))));
    }

    private static Group groupOf(List<Input> inputs) {
        return new Group(
                inputs.stream().map(Input::file).toList(),
                inputs.stream().mapToInt(Input::schemaId).max().orElseThrow());
    }

    /** Fields are only added, with rising ids, or widened. So this has every column of such a file, at least as wide. */
    private int schemaWith(int highestId) {
        Map.Entry<Integer, Integer> found = lastWithHighestId.ceilingEntry(highestId);
        if (found == null) {
            throw new IllegalStateException("a file has field " + highestId + ", which its table lacks");
        }
        return found.getValue();
    }
}
