package io.tidewater.simulator.lake;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.simulator.world.Host;
import java.time.Instant;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of simulated tables. Every value follows from a row's id and from the highest field id that its writer knew, so a row
 * can be checked wherever it turns up and then be reduced to its id.
 */
public final class Rows {
    public static final Schema FIRST_SCHEMA = Schema.parse("id long not null, width int not null");

    /** For tables whose rows can expire. */
    public static final Schema TIMED_SCHEMA = FIRST_SCHEMA.addColumn("at", Type.TIMESTAMPTZ);

    /** What a row with a wrong value is reduced to. No writer sends it. */
    public static final long DAMAGED = -1;

    private Rows() {}

    public static Schema withAnotherColumn(Schema schema, String author) {
        return schema.addColumn("column " + schema.highestId() + " by " + author, Type.LONG);
    }

    public static RowBatch batch(Schema schema, long firstId, int count) {
        RowBatchBuilder rows = RowBatch.builder(schema, count);
        int width = schema.highestId();
        for (long id = firstId; id < firstId + count; id++) {
            rows.column(0).appendLong(id);
            rows.column(1).appendInt(width);
            for (int column = 2; column < schema.size(); column++) {
                rows.column(column).append(valueOf(id, width, schema.field(column)));
            }
        }
        return rows.build();
    }

    public static long[] idsOf(TableDefinition table, Iterator<RowBatch> batches) {
        int widest = table.schemas().stream().mapToInt(Schema::highestId).max().orElseThrow();
        LongStream.Builder ids = LongStream.builder();
        batches.forEachRemaining(batch -> {
            int whole = table.schema().fields().stream()
                    .mapToInt(Field::id)
                    .filter(id -> batch.schema().fields().stream().noneMatch(field -> field.id() == id))
                    .map(lacked -> lacked - 1)
                    .min()
                    .orElse(widest);
            for (int row = 0; row < batch.rowCount(); row++) {
                ids.add(idOf(batch, row, whole));
            }
        });
        return ids.build().toArray();
    }

    /** The batch has every column of the table up to the field id {@code whole}. */
    private static long idOf(RowBatch batch, int row, int whole) {
        if (!(batch.get(row, 0) instanceof Long id && batch.get(row, 1) instanceof Integer width)) {
            return DAMAGED;
        }
        for (int column = 2; column < batch.schema().size(); column++) {
            if (!Objects.equals(
                    batch.get(row, column), valueOf(id, width, batch.schema().field(column)))) {
                return DAMAGED;
            }
        }
        // A batch that lacks a column which the writer knew has lost some of its values.
        return width <= whole ? id : DAMAGED;
    }

    /** The columns that a filter may read, of these rows. */
    static RowBatch withIds(long[] ids) {
        return ids.length == 0
                ? RowBatch.empty(TIMED_SCHEMA)
                : RowBatch.concat(LongStream.of(ids)
                        .mapToObj(id -> batch(TIMED_SCHEMA, id, 1))
                        .toList());
    }

    /** A row's time, which runs about as fast as batches are sent. Some have none. */
    public static @Nullable Long millisOf(long id) {
        return id % 64 == 3 ? null : Long.valueOf(Host.FIRST_WALL_MILLIS + id * 2);
    }

    private static @Nullable Object valueOf(long id, int width, Field field) {
        if (field.type().equals(Type.TIMESTAMPTZ)) {
            Long millis = millisOf(id);
            return millis == null ? null : Instant.ofEpochMilli(millis);
        }
        return field.id() <= width ? Long.valueOf(id * 31 + field.id()) : null;
    }
}
