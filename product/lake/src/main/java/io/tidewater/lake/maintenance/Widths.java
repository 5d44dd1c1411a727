package io.tidewater.lake.maintenance;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;

/**
 * Keeps a round from joining narrow files to much wider ones. Each added column would be encoded for every old row, and
 * would repeat its path in the footer for every row group, of which a wide file has many.
 */
final class Widths {
    /** Rows times width that a round may add besides: some 16 million nulls. */
    private static final long PADDING = 1 << 30;

    private record Input(DataFile file, long width) {}

    private final ToLongFunction<DataFile> widthOf;
    private long paddingLeft = PADDING;

    Widths(ToLongFunction<DataFile> widthOf) {
        this.widthOf = widthOf;
    }

    /** What to join of files that the {@link Policy} would join. */
    List<List<DataFile>> divide(
            List<DataFile> planned, ToLongFunction<DataFile> rowsOf, ToLongFunction<List<DataFile>> odds) {
        List<Input> inputs = planned.stream()
                .map(file -> new Input(file, widthOf.applyAsLong(file)))
                .toList();
        long widest = inputs.stream().mapToLong(Input::width).max().orElseThrow();
        long padding = inputs.stream()
                .mapToLong(input -> input.file.recordCount() * (widest - 2 * input.width))
                .sum();
        if (padding <= paddingLeft) {
            paddingLeft -= Math.max(0, padding);
            return List.of(planned);
        }
        var groups = new ArrayList<List<DataFile>>();
        var left = new ArrayList<>(inputs);
        while (!left.isEmpty()) {
            long narrowest = left.stream().mapToLong(Input::width).min().orElseThrow();
            List<Input> alike =
                    left.stream().filter(input -> input.width <= 2 * narrowest).toList();
            left.removeIf(input -> input.width <= 2 * narrowest);
            groups.addAll(Policy.plan(alike.stream().map(Input::file).toList(), rowsOf, odds)
                    .groups());
        }
        return groups;
    }
}
