package io.tidewater.lake.maintenance;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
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
    /** What a column takes in a footer for each row group, apart from its path. */
    private static final int CHUNK_BYTES = 64;

    /** Rows times width that a round may add besides: some 16 million nulls. */
    private static final long PADDING = 1 << 30;

    /** Files to join, and the narrowest schema that has all their columns. */
    record Group(List<DataFile> files, Schema schema) {}

    private record Input(DataFile file, int highestId, long width) {}

    private final NavigableMap<Integer, Schema> lastWithHighestId = new TreeMap<>();
    private final Map<Integer, Long> widths = new HashMap<>();
    private final ToIntFunction<DataFile> highestIdIn;
    private long paddingLeft = PADDING;

    Widths(TableDefinition table, ToIntFunction<DataFile> highestIdIn) {
        table.schemas().forEach(schema -> lastWithHighestId.put(schema.highestId(), schema));
        this.highestIdIn = lastWithHighestId.size() == 1 ? _ -> lastWithHighestId.firstKey() : highestIdIn;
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
        int highestId = highestIdIn.applyAsInt(file);
        return new Input(
                file,
                highestId,
                widths.computeIfAbsent(highestId, id -> widthOf(schemaWith(id).fields(), 0)));
    }

    private Group groupOf(List<Input> inputs) {
        Input newest =
                inputs.stream().max(Comparator.comparingInt(Input::highestId)).orElseThrow();
        return new Group(inputs.stream().map(Input::file).toList(), schemaWith(newest.highestId));
    }

    /** Fields are only added, with rising ids, or widened. So this has every column of such a file, at least as wide. */
    private Schema schemaWith(int highestId) {
        Map.Entry<Integer, Schema> found = lastWithHighestId.ceilingEntry(highestId);
        if (found == null) {
            throw new IllegalStateException("a file has field " + highestId + ", which its table lacks");
        }
        return found.getValue();
    }

    private static long widthOf(List<Field> fields, int pathLength) {
        long width = 0;
        for (Field field : fields) {
            int path = pathLength + field.name().length();
            width += field.type().isNested() ? widthOf(field.type().children(), path) : CHUNK_BYTES + path;
        }
        return width;
    }
}
