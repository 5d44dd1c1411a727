package io.tidewater.lake.merge;

import static java.util.Objects.requireNonNull;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Schema;
import io.tidewater.lake.iceberg.DisputedPartitions;
import io.tidewater.lake.iceberg.IcebergValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows into partitions by remembering their positions. The partitions are then written one after another, so
 * memory does not depend on how many there are, as it would with a writer open for each.
 */
final class Partitioner {
    private static final long SELECTION_BYTES = 64;

    private record Source(int column, Function<Object, Object> transform, BiPredicate<Object, Object> isDisputed) {}

    private record Selection(RowBatch batch, int[] rows) {
        RowBatch toBatch() {
            return rows.length == batch.rowCount() ? batch : batch.select(rows);
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private final Map<List<@Nullable Object>, List<Selection>> partitions = new LinkedHashMap<>();
    private final IntConsumer onNewPartition;
    private long heldBytes;

    /** {@code onNewPartition} hears how many partitions are held, and may throw. */
    Partitioner(Schema schema, PartitionSpec spec, IntConsumer onNewPartition) {
        this.onNewPartition = onNewPartition;
        for (PartitionField field : spec.fields()) {
            var column = spec.schema().findField(field.sourceId());
            sources.add(new Source(
                    schema.indexOf(column.name()), bind(field, column.type()), DisputedPartitions.testFor(field)));
        }
    }

    /**
     * Before 1970, Iceberg's library puts the last microsecond of a period's first second in the period before, where
     * readers do not look for it. Whole seconds it gets right.
     */
    private static Function<Object, Object> bind(PartitionField field, Type column) {
        @SuppressWarnings("unchecked") // The spec has checked that the transform takes the column's type.
        var transform = (Transform<Object, Object>) field.transform();
        Function<Object, Object> bound = transform.bind(column);
        boolean byPeriod =
                column.typeId() == Type.TypeID.TIMESTAMP && transform.preservesOrder() && !transform.isIdentity();
        return byPeriod
                ? micros -> bound.apply((long) micros - Math.floorMod((long) micros, Times.MICROS_PER_SECOND))
                : bound;
    }

    void add(RowBatch batch) {
        var rowsByPartition = new LinkedHashMap<List<@Nullable Object>, IntStream.Builder>();
        for (int row = 0; row < batch.rowCount(); row++) {
            rowsByPartition
                    .computeIfAbsent(partitionOf(batch, row), this::begin)
                    .add(row);
        }
        rowsByPartition.forEach((partition, rows) -> requireNonNull(partitions.get(partition))
                .add(new Selection(batch, rows.build().toArray())));
        heldBytes +=
                batch.sizeBytes() + (long) batch.rowCount() * Integer.BYTES + rowsByPartition.size() * SELECTION_BYTES;
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Hands over each partition's values and rows, and starts again empty. */
    void drain(BiConsumer<List<@Nullable Object>, Iterator<RowBatch>> writer) {
        partitions.forEach((partition, selections) -> writer.accept(
                partition, selections.stream().map(Selection::toBatch).iterator()));
        partitions.clear();
        heldBytes = 0;
    }

    private IntStream.Builder begin(List<@Nullable Object> partition) {
        if (partitions.putIfAbsent(partition, new ArrayList<>()) == null) {
            onNewPartition.accept(partitions.size());
        }
        return IntStream.builder();
    }

    /** Empty for a row of one of the {@link DisputedPartitions}. */
    private List<@Nullable Object> partitionOf(RowBatch batch, int row) {
        @Nullable Object[] values = new Object[sources.size()];
        for (int i = 0; i < values.length; i++) {
            int column = sources.get(i).column;
            Object value = IcebergValues.get(batch.schema().field(column).type(), batch.column(column), row);
            if (value != null) {
                Object transformed = sources.get(i).transform.apply(value);
                if (sources.get(i).isDisputed.test(value, transformed)) {
                    return List.of();
                }
                values[i] = transformed;
            }
        }
        return Arrays.asList(values);
    }
}
