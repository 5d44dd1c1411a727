package io.tidewater.lake.merge;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.List;

/**
 * The memory that partitioning adds to a pass. Each partition gets a file, and a file of one row still has a page, a
 * footer entry and statistics for every column, all held until the commit.
 */
public record PartitionCosts(int columns) {
    /** Rows held while they are sorted into partitions. Past this, each partition gets another file. */
    static final long SORTING_BYTES = 128 << 20;

    private static final int BYTES_PER_FILE = 2 << 10;
    private static final int BYTES_PER_COLUMN = 300;

    /** Room is made for this many files before a pass starts. One that makes more is charged for them afterwards. */
    private static final int FILES_EXPECTED = 4096;

    public static PartitionCosts of(Schema schema) {
        return new PartitionCosts(count(schema.fields()));
    }

    /** Decoded, even a null takes a slot of eight bytes. */
    public long atWorst(long rows, long bytes) {
        return Math.min(SORTING_BYTES, bytes + rows * columns * Long.BYTES) + ofFiles(Math.min(rows, FILES_EXPECTED));
    }

    long ofFiles(long files) {
        return files * (BYTES_PER_FILE + (long) columns * BYTES_PER_COLUMN);
    }

    private static int count(List<Field> fields) {
        return fields.stream()
                .mapToInt(field -> field.type().isNested() ? count(field.type().children()) : 1)
                .sum();
    }
}
