package io.tidewater.cli.backup;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.PrimaryKey;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A hash of the rows that a reader would get from a table with these rows, whatever order it got them in. Not thread-safe. */
final class RowSum {

    /** @param hash 0 for a marker */
    private record Standing(long version, long hash) {}

    private final @Nullable PrimaryKey key;

    /** By the hash of the key. */
    private final Map<Long, Standing> standing = new HashMap<>();

    private long ofUnkeyed;

    /** With a key, it takes the rows in the order of their table's log. */
    RowSum(@Nullable PrimaryKey key) {
        this.key = key;
    }

    void add(RowBatch rows) {
        if (key == null) {
            ofUnkeyed += IntStream.range(0, rows.rowCount())
                    .mapToLong(row -> hashOf(rows, row))
                    .sum();
            return;
        }
        PrimaryKey.ByName names = key.namedIn(rows.schema());
        RowBatch keys = rows.project(rows.schema().select(names.columns()));
        Column versions = names.versionColumn() == null ? null : rows.column(names.versionColumn());
        for (int row = 0; row < rows.rowCount(); row++) {
            long version = versions == null
                    ? 0
                    : versions instanceof Column.Ints ints
                            ? ints.values()[row]
                            : ((Column.Longs) versions).values()[row];
            boolean isMarker = !key.keepFirst() && Boolean.TRUE.equals(rows.get(row, PrimaryKey.DELETE_COLUMN));
            standing.merge(
                    hashOf(keys, row),
                    new Standing(version, isMarker ? 0 : hashOf(rows, row)),
                    (old, next) -> names.keepFirst() || old.version > next.version ? old : next);
        }
    }

    long value() {
        return ofUnkeyed + standing.values().stream().mapToLong(Standing::hash).sum();
    }

    private static long hashOf(RowBatch rows, int row) {
        long digest = BatchDigest.of(rows.schema(), BatchCodec.encode(rows.slice(row, row + 1)))
                .all();
        // A digest adds up its values' hashes, so unmixed it would miss two rows that have swapped a value.
        return new SplittableRandom(digest).nextLong();
    }
}
