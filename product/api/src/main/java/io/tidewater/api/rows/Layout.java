package io.tidewater.api.rows;

import io.tidewater.api.schema.Type;
import java.util.Arrays;

/** How a type's values are held: one for each kind of {@link Column}. */
public enum Layout {
    BOOLEANS(1),
    INTS(4),
    LONGS(8),
    FLOATS(4),
    DOUBLES(8),
    BYTES(4),
    REPEATED(4),
    STRUCTS(0);

    /** The length of a UUID, and of a decimal that does not fit in a long. */
    public static final int WIDE_BYTES = 16;

    private final int slotBytes;

    Layout(int slotBytes) {
        this.slotBytes = slotBytes;
    }

    /** The size of a slot's value or offset. */
    public int slotBytes() {
        return slotBytes;
    }

    public static Layout of(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOLEANS;
            case INT, DATE -> INTS;
            case LONG, TIMESTAMP, TIMESTAMPTZ -> LONGS;
            case FLOAT -> FLOATS;
            case DOUBLE -> DOUBLES;
            case DECIMAL -> ((Type.Decimal) type).fitsLong() ? LONGS : BYTES;
            case STRING, BINARY, UUID -> BYTES;
            case LIST, MAP -> REPEATED;
            case STRUCT -> STRUCTS;
        };
    }

    /** A big-endian number in two's complement, extended to {@link #WIDE_BYTES}. */
    public static byte[] signExtended(byte[] number, int offset, int length) {
        byte[] wide = new byte[WIDE_BYTES];
        Arrays.fill(wide, (byte) (number[offset] >> 7));
        System.arraycopy(number, offset, wide, WIDE_BYTES - length, length);
        return wide;
    }

    /** Whether a type held as bytes always has {@link #WIDE_BYTES} of them. */
    static boolean isWide(Type type) {
        return type.kind() == Type.Kind.UUID || type.kind() == Type.Kind.DECIMAL;
    }
}
