package io.tidewater.simulator.lake;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.simulator.world.Host;
import java.time.Instant;
import java.util.Iterator;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of simulated tables. Every value follows from a row's id and from the newest column that its writer knew, so a row
 * can be checked wherever it turns up and then be reduced to its id.
 */
public final class Rows {
    public static final Schema FIRST_SCHEMA = Schema.parse("id long not null, width int not null");

    /** For rows that must take up memory and bandwidth. Their ballast is not checked. */
    public static final Schema HEAVY_SCHEMA = Schema.parse("id long not null, ballast binary not null");

    /** For rows that expire. Each one's time is {@link #timeOf} its id. */
    public static final Schema TIMED_SCHEMA = Schema.parse("id long not null, at timestamptz not null");

    /** For a table with a primary key. Its rows share a few keys. */
    public static final Schema KEYED_SCHEMA = Schema.parse("id long, width int, key long, version long");

    /** What a row with a wrong value is reduced to. No writer sends it. */
    public static final long DAMAGED = -1;

    private static final int BALLAST_BYTES = 16 << 10;

    private Rows() {}

    public static Schema withAnotherColumn(Schema schema, String author) {
        return schema.addColumn("column " + schema.highestId() + " by " + author, Type.LONG);
    }

    public static long keyOf(long id) {
        return new SplittableRandom(id).nextInt(12);
    }

    public static long versionOf(long id) {
        return new SplittableRandom(~id).nextInt(4);
    }

    /** Whether the row deletes its key. */
    public static boolean deletes(PrimaryKey key, long id) {
        return key.deleteFieldId() != null && isMarker(id);
    }

    private static boolean isMarker(long id) {
        return id % 5 == 0;
    }

    public static Instant timeOf(long id) {
        return Instant.ofEpochMilli(Host.FIRST_WALL_MILLIS).plusSeconds(id);
    }

    static RowBatch timed(Schema schema, long[] ids) {
        RowBatchBuilder rows = RowBatch.builder(schema, ids.length);
        for (long id : ids) {
            rows.column(0).appendLong(id);
            rows.column(1).append(timeOf(id));
        }
        return rows.build();
    }

    public static RowBatch batch(Schema schema, long firstId, int count) {
        if (schema.field(1).type().equals(Type.TIMESTAMPTZ)) {
            return timed(schema, LongStream.range(firstId, firstId + count).toArray());
        }
        if (schema.equals(HEAVY_SCHEMA)) {
            return RowBatch.concat(LongStream.range(firstId, firstId + count)
                    .mapToObj(id -> heavy(schema, id, new byte[BALLAST_BYTES]))
                    .toList());
        }
        RowBatchBuilder rows = RowBatch.builder(schema, count);
        int width = schema.highestId();
        for (long id = firstId; id < firstId + count; id++) {
            rows.column(0).appendLong(id);
            boolean blank = mayBeBlank(schema, id);
            rows.column(1).append(blank ? null : Integer.valueOf(width));
            for (int column = 2; column < schema.size(); column++) {
                rows.column(column).append(blank ? null : valueOf(id, width, schema.field(column)));
            }
        }
        return rows.build();
    }

    public static RowBatch heavy(Schema schema, long id, byte[] ballast) {
        RowBatchBuilder row = RowBatch.builder(schema, 1);
        row.column(0).appendLong(id);
        row.column(1).append(ballast);
        return row.build();
    }

    public static long[] idsOf(Iterator<RowBatch> batches) {
        LongStream.Builder ids = LongStream.builder();
        batches.forEachRemaining(batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                ids.add(idOf(batch, row));
            }
        });
        return ids.build().toArray();
    }

    private static long idOf(RowBatch batch, int row) {
        if (batch.get(row, 0) instanceof Long timed
                && batch.get(row, 1) instanceof Instant at
                && at.equals(timeOf(timed))) {
            return timed;
        }
        if (batch.schema().equals(HEAVY_SCHEMA) && batch.get(row, 0) instanceof Long heavy) {
            return heavy;
        }
        if (batch.get(row, 0) instanceof Long blank
                && mayBeBlank(batch.schema(), blank)
                && batch.columns().stream().skip(1).allMatch(column -> column.isNull(row))) {
            return blank;
        }
        if (!(batch.get(row, 0) instanceof Long id && batch.get(row, 1) instanceof Integer width)) {
            return DAMAGED;
        }
        for (int column = 2; column < batch.schema().size(); column++) {
            if (!Objects.equals(
                    batch.get(row, column), valueOf(id, width, batch.schema().field(column)))) {
                return DAMAGED;
            }
        }
        // A narrower schema than the writer's has dropped some of its values.
        return width <= batch.schema().highestId() ? id : DAMAGED;
    }

    /** A writer that knows the width to be optional gives every third row nothing but its id. */
    private static boolean mayBeBlank(Schema schema, long id) {
        return !schema.field(1).required() && schema.indexOf("key") < 0 && id % 3 == 0;
    }

    private static @Nullable Object valueOf(long id, int width, Field column) {
        return switch (column.name()) {
            case "key" -> keyOf(id);
            case "version" -> versionOf(id);
            case PrimaryKey.DELETE_COLUMN -> isMarker(id);
            default -> column.id() <= width ? Long.valueOf(id * 31 + column.id() - 1) : null;
        };
    }
}
