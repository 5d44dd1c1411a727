package io.tidewater.lake.iceberg;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.NaNUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** The values that one partition field takes in a manifest, by which readers skip the manifest. */
record PartitionRange(
        boolean containsNull,
        Boolean containsNaN,
        @Nullable ByteBuffer lowerBound,
        @Nullable ByteBuffer upperBound) implements PartitionFieldSummary {

    private static final int LONGEST_BOUND = 4096;

    /** Every commit holds and writes all the ranges, and earlier releases listed values of any length. So long bounds give way to short ones that enclose them. */
    PartitionRange {
        if (lowerBound != null && lowerBound.remaining() > LONGEST_BOUND) {
            lowerBound = startOf(lowerBound);
        }
        if (upperBound != null && upperBound.remaining() > LONGEST_BOUND) {
            upperBound = Objects.requireNonNullElse(aboveAllThatStartWith(startOf(upperBound)), upperBound);
        }
    }

    /** A manifest list does not say whether a bound is text, so this cuts no UTF-8 character in two. */
    private static ByteBuffer startOf(ByteBuffer bound) {
        int length = LONGEST_BOUND;
        while (length > LONGEST_BOUND - 3 && (bound.get(bound.position() + length) & 0xC0) == 0x80) {
            length--;
        }
        return BinaryUtil.truncateBinary(bound, length);
    }

    private static @Nullable ByteBuffer aboveAllThatStartWith(ByteBuffer start) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(start.duplicate())
                    .toString();
            return Conversions.toByteBuffer(
                    Types.StringType.get(), UnicodeUtil.truncateStringMax(text, LONGEST_BOUND / 8));
        } catch (CharacterCodingException notText) {
            return BinaryUtil.truncateBinaryMax(start, LONGEST_BOUND / 2);
        }
    }

    static List<PartitionFieldSummary> of(PartitionSpec spec, List<DataFile> files) {
        var ranges = new ArrayList<PartitionFieldSummary>();
        for (var field : spec.partitionType().fields()) {
            ranges.add(of(field.type().asPrimitiveType(), ranges.size(), files));
        }
        return ranges;
    }

    private static PartitionRange of(Type.PrimitiveType type, int position, List<DataFile> files) {
        Comparator<Object> order = Comparators.forType(type);
        boolean containsNull = false;
        boolean containsNaN = false;
        Object min = null;
        Object max = null;
        for (DataFile file : files) {
            Object value = file.partition().get(position, Object.class);
            if (value == null) {
                containsNull = true;
            } else if (NaNUtil.isNaN(value)) {
                containsNaN = true;
            } else {
                min = min == null || order.compare(value, min) < 0 ? value : min;
                max = max == null || order.compare(value, max) > 0 ? value : max;
            }
        }
        return new PartitionRange(
                containsNull, containsNaN, Conversions.toByteBuffer(type, min), Conversions.toByteBuffer(type, max));
    }

    @Override
    public PartitionFieldSummary copy() {
        return this;
    }
}
