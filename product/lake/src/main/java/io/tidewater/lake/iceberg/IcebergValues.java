package io.tidewater.lake.iceberg;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Values;
import io.tidewater.api.schema.Type;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Single values as Iceberg's transforms and expressions take them. */
public final class IcebergValues {
    private IcebergValues() {}

    public static @Nullable Object get(Type type, Column column, int index) {
        if (column.isNull(index)) {
            return null;
        }
        return switch (type.kind()) {
            case DATE -> ((Column.Ints) column).values()[index];
            case TIMESTAMP, TIMESTAMPTZ -> ((Column.Longs) column).values()[index];
            case BINARY -> ByteBuffer.wrap((byte[]) Values.getPresent(type, column, index));
            default -> Values.getPresent(type, column, index);
        };
    }
}
