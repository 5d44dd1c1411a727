package io.tidewater.lake.iceberg;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/** The values that one partition field takes in a manifest, by which readers skip the manifest. */
record PartitionRange(
        boolean containsNull,
        Boolean containsNaN,
        @Nullable ByteBuffer lowerBound,
        @Nullable ByteBuffer upperBound) implements PartitionFieldSummary {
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
