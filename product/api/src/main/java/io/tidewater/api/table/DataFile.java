package io.tidewater.api.table;

/**
 * A stored Parquet file.
 *
 * @param details its partition and column statistics, in a form that only the lake reads
 */
public record DataFile(String key, long rows, long sizeBytes, byte[] details) {}
