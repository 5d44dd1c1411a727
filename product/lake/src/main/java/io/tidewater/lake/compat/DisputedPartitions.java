package io.tidewater.lake.compat;

import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * A few values have no partition in which every reader would look for them. Their rows go into files of a second spec
 * that has no fields, as if written before the table was partitioned, and no reader prunes those by partition.
 */
public final class DisputedPartitions {
    public static final int SPEC_ID = 1;

    private DisputedPartitions() {}

    public static PartitionSpec specIn(org.apache.iceberg.Schema schema) {
        return PartitionSpec.builderFor(schema).withSpecId(SPEC_ID).build();
    }

    /**
     * Whether a file that was written for this partition must be listed without it. Spark and PyIceberg take "null != 1"
     * for true of a partition, and then do not test its rows. And release 0.1 set no values apart, nor did the next one's
     * compactions of its files.
     */
    public static boolean takes(PartitionSpec spec, String location, StructLike partition) {
        boolean inherited = FileSchemas.idIn(location) == FileSchemas.UNNAMED;
        for (int i = 0; i < partition.size(); i++) {
            Object value = partition.get(i, Object.class);
            if (value == null
                    || (inherited && isPlaceOfDisputed(spec, spec.fields().get(i), value))) {
                return true;
            }
        }
        return false;
    }

    /** Whether the transform gives this for any disputed value. A {@code long} column may have been an {@code int}. */
    private static boolean isPlaceOfDisputed(PartitionSpec spec, PartitionField field, Object place) {
        Type column = spec.schema().findType(field.sourceId());
        if (!(place instanceof Number number)) {
            return false;
        }
        if (column instanceof Types.DecimalType decimal) {
            return IntStream.rangeClosed(1, Layout.WIDE_BYTES)
                    .mapToObj(bytes ->
                            BigInteger.ONE.shiftLeft(bytes * Byte.SIZE - 1).negate())
                    .map(unscaled -> new BigDecimal(unscaled, decimal.scale()))
                    .anyMatch(value ->
                            value.precision() <= decimal.precision() && isDisputedIn(number, field, column, value));
        }
        return (column instanceof Types.IntegerType || column instanceof Types.LongType)
                && (isDisputedIn(number, field, Types.IntegerType.get(), Integer.MIN_VALUE)
                        || isDisputedIn(number, field, Types.LongType.get(), Long.MIN_VALUE));
    }

    private static boolean isDisputedIn(Number place, PartitionField field, Type column, Object value) {
        @SuppressWarnings("unchecked") // The spec has checked that the transform takes the column's type.
        var transform = (Transform<Object, Number>)
                Transforms.fromString(field.transform().toString());
        Number transformed = transform.bind(column).apply(value);
        return testFor(field).test(value, transformed) && transformed.longValue() == place.longValue();
    }

    /** A manifest list must give each partition field's range, and Java orders UUIDs as signed numbers, not as bytes. */
    public static void requireFitForIdentity(Field column) {
        if (column.type().kind() == Kind.UUID) {
            throw new IllegalArgumentException(
                    "Iceberg's readers disagree on the order of UUIDs, so some would skip rows; use bucket");
        }
        if (column.type().kind() == Kind.DOUBLE || column.type().kind() == Kind.FLOAT) {
            // A float column can be widened to a double.
            throw new IllegalArgumentException(
                    "PyIceberg and Polars round such partition values, and would skip rows; use another column");
        }
    }

    /** Only earlier releases listed such files under their partitions. */
    public static boolean listsNull(ManifestFile manifest) {
        for (PartitionFieldSummary range : manifest.partitions()) {
            if (range.containsNull()) {
                return true;
            }
        }
        return false;
    }

    /** Tests a column's value and what the field's transform made of it. */
    public static BiPredicate<Object, Object> testFor(PartitionField field) {
        String transform = field.transform().toString();
        if (transform.startsWith("truncate")) {
            return DisputedPartitions::wrappedRound;
        }
        return transform.startsWith("bucket") ? (value, _) -> hashedDifferently(value) : (_, _) -> false;
    }

    /** Rounding the lowest integers down overflows in Java, and does not in Python. */
    private static boolean wrappedRound(Object value, Object truncated) {
        return value instanceof Number number && ((Number) truncated).longValue() > number.longValue();
    }

    /** PyIceberg hashes as many bytes as the magnitude needs, which is one too many for -128, -32768 and so on. */
    private static boolean hashedDifferently(Object value) {
        if (!(value instanceof BigDecimal decimal)) {
            return false;
        }
        BigInteger unscaled = decimal.unscaledValue();
        return unscaled.abs().bitLength() / Byte.SIZE != unscaled.bitLength() / Byte.SIZE;
    }
}
