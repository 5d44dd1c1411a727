package io.tidewater.lake.compat;

import io.tidewater.api.schema.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** What a Parquet file's footer leaves out, because a stock reader would skip matching rows by it. */
public final class ParquetStatistics {
    private ParquetStatistics() {}

    /**
     * Whether to give the page counts that let a reader prune by a dictionary. Iceberg's Java library searches one with
     * -0.0 below 0.0 and with UUIDs signed, and its engines do neither.
     */
    public static boolean mayCountPages(Type type) {
        Type.Kind kind = type.kind();
        return kind != Type.Kind.FLOAT && kind != Type.Kind.DOUBLE && kind != Type.Kind.UUID;
    }

    /**
     * Engines that sort NaN highest would prune by bounds that omit it. And zeros lie between -0.0 and 0.0, which Arrow
     * takes for one value, and then finds no 0.0 in a set.
     */
    public static boolean mayBound(Type type, byte[] lower, byte[] upper, long nans) {
        return nans <= 0 && !(isZero(type, lower) && isZero(type, upper));
    }

    private static boolean isZero(Type type, byte[] bound) {
        ByteBuffer bits = ByteBuffer.wrap(bound).order(ByteOrder.LITTLE_ENDIAN);
        return switch (type.kind()) {
            case FLOAT -> bits.getFloat() == 0;
            case DOUBLE -> bits.getDouble() == 0;
            default -> false;
        };
    }
}
