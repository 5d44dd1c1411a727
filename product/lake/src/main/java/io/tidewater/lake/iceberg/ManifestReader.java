package io.tidewater.lake.iceberg;

import io.tidewater.api.rows.Iterators;
import io.tidewater.lake.iceberg.ManifestEntry.Status;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live files of a manifest that Tidewater wrote. Iceberg's own reader parses and converts two schemas for every manifest,
 * which takes twenty times as long as reading one of a single entry. Pure.
 *
 * @param partition the fields of the manifest's spec with their present types, or null to read neither partitions nor statistics
 */
record ManifestReader(Manifest manifest, Types.@Nullable StructType partition) {
    Entries files(byte[] bytes) {
        return () -> Iterators.flatMap(
                AvroFiles.rowsOf(bytes),
                entry -> (int) entry.get("status") == Status.DELETED.code
                        ? List.<DataFile>of().iterator()
                        : List.of(fileOf(entry)).iterator());
    }

    @SuppressWarnings("unchecked") // The offsets are an array of longs in every release's schema.
    private DataFile fileOf(GenericRecord entry) {
        var file = (GenericRecord) entry.get("data_file");
        var offsets = (List<Long>) file.get("split_offsets");
        Long rows = (Long) file.get("record_count");
        return new MergedFile(
                manifest.partitionSpecId(),
                file.get("file_path").toString(),
                partition == null ? AvroFormat.row() : valuesOf((GenericRecord) file.get("partition"), partition),
                (long) file.get("file_size_in_bytes"),
                offsets == null || offsets.isEmpty() ? null : List.copyOf(offsets),
                partition == null
                        ? new Metrics(rows, null, null, null, null)
                        : new Metrics(
                                rows,
                                byColumn(file, "column_sizes", Long.class),
                                byColumn(file, "value_counts", Long.class),
                                byColumn(file, "null_value_counts", Long.class),
                                byColumn(file, "nan_value_counts", Long.class),
                                byColumn(file, "lower_bounds", ByteBuffer.class),
                                byColumn(file, "upper_bounds", ByteBuffer.class)),
                ownOrInherited(entry, "sequence_number"),
                ownOrInherited(entry, "file_sequence_number"));
    }

    private Long ownOrInherited(GenericRecord entry, String name) {
        return Objects.requireNonNullElse((Long) entry.get(name), manifest.sequenceNumber());
    }

    private static <V> @Nullable Map<Integer, V> byColumn(GenericRecord file, String name, Class<V> type) {
        if (!(file.get(name) instanceof List<?> pairs)) {
            return null;
        }
        Map<Integer, V> values = HashMap.newHashMap(pairs.size());
        for (Object each : pairs) {
            var pair = (GenericRecord) each;
            values.put((Integer) pair.get(0), type.cast(pair.get(1)));
        }
        return values;
    }

    private static StructLike valuesOf(GenericRecord stored, Types.StructType type) {
        var values = new AvroFormat.Row(new Object[type.fields().size()]);
        for (int i = 0; i < values.size(); i++) {
            Object value = stored.get(i);
            if (value != null) {
                values.set(i, convert(value, type.fields().get(i).type()));
            }
        }
        return values;
    }

    /** A column may have been widened since the manifest was written. */
    private static Object convert(Object stored, Type type) {
        return switch (type.typeId()) {
            case LONG -> ((Number) stored).longValue();
            case DOUBLE -> ((Number) stored).doubleValue();
            case STRING -> stored.toString();
            case UUID -> UUIDUtil.convert(((GenericFixed) stored).bytes());
            case DECIMAL ->
                new BigDecimal(new BigInteger(((GenericFixed) stored).bytes()), ((Types.DecimalType) type).scale());
            default -> stored;
        };
    }
}
