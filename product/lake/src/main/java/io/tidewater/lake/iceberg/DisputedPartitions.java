package io.tidewater.lake.iceberg;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/**
 * A few values have no partition in which every reader would look for them. Their rows go into files of a second spec
 * that has no fields, as if written before the table was partitioned, and no reader prunes those by partition.
 */
public final class DisputedPartitions {
    public static final int SPEC_ID = 1;

    private DisputedPartitions() {}

    /** The spec with this id, in the table that is partitioned by {@code spec}. */
    public static PartitionSpec specOf(PartitionSpec spec, int specId) {
        return specId == spec.specId()
                ? spec
                : PartitionSpec.builderFor(spec.schema()).withSpecId(SPEC_ID).build();
    }

    /** Spark and PyIceberg take "null != 1" for true of a partition, and then do not test its rows. */
    public static boolean hasNull(StructLike partition) {
        return IntStream.range(0, partition.size()).anyMatch(i -> partition.get(i, Object.class) == null);
    }

    /** Only earlier releases listed such files under their partitions. */
    public static boolean listsNull(Manifest manifest) {
        return manifest.partitions().stream().anyMatch(PartitionFieldSummary::containsNull);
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
