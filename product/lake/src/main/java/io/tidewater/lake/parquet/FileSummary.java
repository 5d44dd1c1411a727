package io.tidewater.lake.parquet;

import java.util.List;

/** What a manifest needs to know about a finished Parquet file. */
public record FileSummary(long rows, List<Long> rowGroupOffsets, List<ColumnSummary> columns) {}
