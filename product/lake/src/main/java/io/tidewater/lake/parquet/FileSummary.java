package io.tidewater.lake.parquet;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.parquet.ColumnSummary;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What a manifest needs to know about a finished Parquet file. */
public record FileSummary(long rows, List<Long> rowGroupOffsets, List<ColumnSummary> columns) {
    /** Without the statistics that a reader can do without. Polars takes a decimal's absent bound for zero. */
    public FileSummary lean(Schema schema) {
        Set<Integer> decimals = WrittenSchema.of(schema).leaves().stream()
                .filter(leaf -> leaf.type() instanceof Type.Decimal)
                .map(leaf -> leaf.fields().getLast().id())
                .collect(Collectors.toSet());
        return new FileSummary(
                rows,
                rowGroupOffsets,
                columns.stream()
                        .filter(column -> decimals.contains(column.fieldId()))
                        .toList());
    }
}
