package io.tidewater.lake.merge;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Schema;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.iceberg.IcebergValues;
import io.tidewater.lake.parquet.FlatBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Sorts a batch's rows into partitions by their positions. */
final class Partitioner {
    private static final long MICROS_PER_HOUR = 3600 * Times.MICROS_PER_SECOND;

    /** In characters or bytes. The log and manifests repeat a file's partition, and are held in memory. */
    private static final int LONGEST_VALUE = 16 << 10;

    /**
     * @param column negative if the rows are from before that column was added
     * @param byPeriod whether it gives a timestamp's hour, day, month or year
     */
    private record Source(
            int column, Function<Object, Object> transform, BiPredicate<Object, Object> isDisputed, boolean byPeriod) {}

    /** One partition's rows, which are copied out of their batch only when they are wanted. */
    static final class Part {
        private final RowBatch batch;
        private final byte[] label;
        private int[] positions = new int[4];
        private int count;

        private Part(RowBatch batch, byte[] label) {
            this.batch = batch;
            this.label = label;
        }

        /** The partition, as a file's details start with it. */
        byte[] label() {
            return label;
        }

        RowBatch rows() {
            return count == batch.rowCount() ? batch : batch.select(Arrays.copyOf(positions, count));
        }

        /** Gives the positions of its rows in their batch. */
        void forEachRow(IntConsumer each) {
            for (int i = 0; i < count; i++) {
                each.accept(count == batch.rowCount() ? i : positions[i]);
            }
        }

        private void add(int row) {
            if (count == positions.length) {
                positions = Arrays.copyOf(positions, 2 * count);
            }
            positions[count++] = row;
        }
    }

    private final PartitionSpec spec;
    private final List<Source> sources = new ArrayList<>();

    Partitioner(Schema schema, PartitionSpec spec) {
        this.spec = spec;
        for (PartitionField field : spec.fields()) {
            var column = spec.schema().findField(field.sourceId());
            sources.add(new Source(
                    schema.indexOf(column.name()),
                    bind(field, column.type()),
                    DisputedPartitions.testFor(field),
                    isByPeriod(field, column.type())));
        }
    }

    private static boolean isByPeriod(PartitionField field, Type column) {
        return column.typeId() == Type.TypeID.TIMESTAMP
                && field.transform().preservesOrder()
                && !field.transform().isIdentity();
    }

    /**
     * Before 1970, Iceberg's library puts the last microsecond of a period's first second in the period before, where
     * readers do not look for it. Whole seconds it gets right.
     */
    private static Function<Object, Object> bind(PartitionField field, Type column) {
        @SuppressWarnings("unchecked") // The spec has checked that the transform takes the column's type.
        var transform = (Transform<Object, Object>) field.transform();
        Function<Object, Object> bound = transform.bind(column);
        return isByPeriod(field, column)
                ? micros -> bound.apply((long) micros - Math.floorMod((long) micros, Times.MICROS_PER_SECOND))
                : bound;
    }

    /** The rows of any partitions after the {@code most} come as one more part, which has the {@link #labelOfNone}. */
    List<Part> split(RowBatch batch, int most) {
        if (sources.stream().allMatch(source -> isOnePeriod(source, batch))) {
            var whole = new Part(batch, FileDetails.label(spec, partitionOf(batch, 0)));
            whole.count = batch.rowCount();
            return List.of(whole);
        }
        var parts = new LinkedHashMap<List<@Nullable Object>, Part>();
        for (int row = 0; row < batch.rowCount(); row++) {
            List<@Nullable Object> partition = partitionOf(batch, row);
            parts.computeIfAbsent(
                            parts.size() < most || parts.containsKey(partition) ? partition : List.of(),
                            values -> new Part(batch, FileDetails.label(spec, values)))
                    .add(row);
        }
        return List.copyOf(parts.values());
    }

    /** The label of the rows' one partition, if their extremes show that they have only one. */
    byte @Nullable [] labelOfAll(FlatBatches batches) {
        @Nullable Object[] values = new Object[sources.size()];
        for (int i = 0; i < values.length; i++) {
            Source source = sources.get(i);
            FlatBatches.Extremes times =
                    source.byPeriod && source.column >= 0 ? batches.extremesOf(source.column) : null;
            if (times == null || !isOnePeriod(source, times.least(), times.greatest())) {
                return null;
            }
            values[i] = times.least();
        }
        return FileDetails.label(spec, partitionOf(values));
    }

    /** For a file whose rows may lie in any partitions. */
    byte[] labelOfNone() {
        return FileDetails.label(spec, List.of());
    }

    /** Nearly every batch of a table that is partitioned by time lies in one period, which its extremes show. */
    private static boolean isOnePeriod(Source source, RowBatch batch) {
        if (!source.byPeriod
                || source.column < 0
                || !(batch.column(source.column) instanceof Column.Longs times)
                || times.nulls() != null) {
            return false;
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (long time : times.values()) {
            least = Math.min(least, time);
            greatest = Math.max(greatest, time);
        }
        return isOnePeriod(source, least, greatest);
    }

    private static boolean isOnePeriod(Source source, long least, long greatest) {
        return Math.floorDiv(least, MICROS_PER_HOUR) == Math.floorDiv(greatest, MICROS_PER_HOUR)
                || source.transform.apply(least).equals(source.transform.apply(greatest));
    }

    private static boolean isTooLong(Object value) {
        return (value instanceof CharSequence text && text.length() > LONGEST_VALUE)
                || (value instanceof ByteBuffer bytes && bytes.remaining() > LONGEST_VALUE);
    }

    private List<@Nullable Object> partitionOf(RowBatch batch, int row) {
        @Nullable Object[] values = new Object[sources.size()];
        for (int i = 0; i < values.length; i++) {
            int column = sources.get(i).column;
            values[i] = column < 0
                    ? null
                    : IcebergValues.get(batch.schema().field(column).type(), batch.column(column), row);
        }
        return partitionOf(values);
    }

    /**
     * Transforms a row's values of the source columns in place. Empty for a row of one of the {@link DisputedPartitions}, or with a value
     * that is too long.
     */
    private List<@Nullable Object> partitionOf(@Nullable Object[] values) {
        for (int i = 0; i < values.length; i++) {
            Object value = values[i];
            if (value != null) {
                Object transformed = sources.get(i).transform.apply(value);
                if (isTooLong(transformed) || sources.get(i).isDisputed.test(value, transformed)) {
                    return List.of();
                }
                values[i] = transformed;
            }
        }
        return Arrays.asList(values);
    }
}
