package io.tidewater.parquet;

import static org.apache.parquet.format.ConvertedType.DATE;
import static org.apache.parquet.format.ConvertedType.DECIMAL;
import static org.apache.parquet.format.ConvertedType.ENUM;
import static org.apache.parquet.format.ConvertedType.JSON;
import static org.apache.parquet.format.ConvertedType.TIMESTAMP_MICROS;
import static org.apache.parquet.format.ConvertedType.TIMESTAMP_MILLIS;
import static org.apache.parquet.format.ConvertedType.TIME_MICROS;
import static org.apache.parquet.format.ConvertedType.TIME_MILLIS;
import static org.apache.parquet.format.ConvertedType.UINT_32;
import static org.apache.parquet.format.ConvertedType.UINT_64;
import static org.apache.parquet.format.ConvertedType.UTF8;

import io.tidewater.api.rows.Layout;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.math.BigInteger;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;

/** The type of a Parquet column, and the conversion of its values. None loses anything silently. */
record StoredType(Type type, UnaryOperator<DenseValues> conversion) {
    private static final long JULIAN_DAY_OF_1970 = 2_440_588;
    private static final int UINT64_DIGITS = 20;

    private interface BytesToNumber {
        long apply(byte[] bytes, int at, int length);
    }

    private StoredType(Type type) {
        this(type, UnaryOperator.identity());
    }

    static StoredType of(SchemaElement element, StoredCalendar calendar) throws IOException {
        StoredType stored = of(element, calendar.cutsNanoseconds());
        if (calendar.julian() && stored.type.equals(Type.DATE)) {
            return stored.then(StoredCalendar::fromJulian);
        }
        boolean julian =
                element.type == org.apache.parquet.format.Type.INT96 ? calendar.julianInt96() : calendar.julian();
        // Spark never shifts a timestamp without a zone.
        return julian && stored.type.equals(Type.TIMESTAMPTZ)
                ? stored.then(micros -> StoredCalendar.requireSure(element.name, micros))
                : stored;
    }

    private StoredType then(LongUnaryOperator function) {
        return new StoredType(type, values -> mapNumbers(function).apply(conversion.apply(values)));
    }

    private static StoredType of(SchemaElement element, boolean cutsNanoseconds) throws IOException {
        LogicalType logical = element.logicalType == null ? new LogicalType() : element.logicalType;
        ConvertedType legacy = element.converted_type;
        if (element.type == null) {
            throw new IOException("column " + element.name + " is a struct without fields");
        }
        if (logical.isSetTIME() || legacy == TIME_MILLIS || legacy == TIME_MICROS) {
            throw new IOException("column " + element.name + " is a time of day, which tables cannot hold;"
                    + " save it as a string or a number");
        }
        if (legacy == ConvertedType.INTERVAL) {
            throw new IOException("column " + element.name + " is a duration, which tables cannot hold;"
                    + " save it as a string or a number");
        }
        if (logical.isSetGEOMETRY()
                || logical.isSetGEOGRAPHY()
                || logical.isSetVARIANT()
                || logical.isSetBSON()
                || legacy == ConvertedType.BSON) {
            throw new IOException("column " + element.name + " has the type "
                    + (logical.isSet() ? logical.getSetField().getFieldName() : legacy)
                    + ", which tables cannot hold; save it as plain bytes or a string");
        }
        if (element.logicalType != null && !isKnown(logical)) {
            throw new IOException("column " + element.name + " has a type that is newer than this reader;"
                    + " save it as a string or a number");
        }
        // Its writer saw only nulls, so what it is stored as says nothing. Text would keep any value that comes later.
        if (logical.isSetUNKNOWN()) {
            return new StoredType(Type.STRING, values -> requireNone(element, values));
        }
        if (logical.isSetDECIMAL()) {
            return decimal(element, Type.decimal(logical.getDECIMAL().precision, logical.getDECIMAL().scale));
        }
        if (legacy == DECIMAL) {
            return decimal(element, Type.decimal(element.precision, element.scale));
        }
        boolean unsigned = logical.isSetINTEGER()
                ? !logical.getINTEGER().isSigned && logical.getINTEGER().bitWidth >= Integer.SIZE
                : legacy == UINT_32 || legacy == UINT_64;
        boolean text = logical.isSetSTRING()
                || logical.isSetENUM()
                || logical.isSetJSON()
                || legacy == UTF8
                || legacy == ENUM
                || legacy == JSON;
        LongUnaryOperator fromNanos = nanos -> toMicros(element, nanos, cutsNanoseconds);
        if (logical.isSetTIMESTAMP()
                && element.type != org.apache.parquet.format.Type.INT64
                && element.type != org.apache.parquet.format.Type.INT96) {
            return wideTimestamp(element, logical.getTIMESTAMP(), fromNanos);
        }
        return switch (element.type) {
            case BOOLEAN -> new StoredType(Type.BOOLEAN);
            case FLOAT -> new StoredType(Type.FLOAT);
            case DOUBLE -> new StoredType(Type.DOUBLE);
            case INT32 ->
                unsigned
                        ? new StoredType(Type.LONG, mapNumbers(value -> value & 0xFFFF_FFFFL))
                        : new StoredType(logical.isSetDATE() || legacy == DATE ? Type.DATE : Type.INT);
            case INT64 ->
                unsigned
                        ? new StoredType(Type.decimal(UINT64_DIGITS, 0), StoredType::widenUnsigned)
                        : int64(element, logical, fromNanos);
            case INT96 ->
                new StoredType(Type.TIMESTAMPTZ, toNumbers((bytes, at, length) -> {
                    long days = LittleEndian.getInt(bytes, at + Long.BYTES) - JULIAN_DAY_OF_1970;
                    long micros = fromNanos.applyAsLong(LittleEndian.getLong(bytes, at));
                    return Math.addExact(Math.multiplyExact(days, Times.MICROS_PER_DAY), micros);
                }));
            case BYTE_ARRAY -> new StoredType(text ? Type.STRING : Type.BINARY);
            case FIXED_LEN_BYTE_ARRAY ->
                logical.isSetFLOAT16()
                        ? new StoredType(Type.FLOAT, toNumbers(StoredType::halfToFloatBits))
                        : new StoredType(logical.isSetUUID() ? Type.UUID : Type.BINARY);
        };
    }

    private static boolean isKnown(LogicalType logical) {
        return logical.isSet()
                && (!logical.isSetTIMESTAMP() || logical.getTIMESTAMP().unit.isSet());
    }

    private static DenseValues requireNone(SchemaElement element, DenseValues values) {
        if (values.size() > 0) {
            throw new IllegalArgumentException(
                    "column " + element.name + " is declared to hold only nulls, but has values");
        }
        return new DenseValues();
    }

    private static StoredType int64(SchemaElement element, LogicalType logical, LongUnaryOperator fromNanos) {
        UnaryOperator<DenseValues> fromMillis = mapNumbers(millis -> Math.multiplyExact(millis, 1000));
        if (logical.isSetTIMESTAMP()) {
            TimestampType timestamp = logical.getTIMESTAMP();
            Type type = timestamp.isAdjustedToUTC ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
            if (timestamp.unit.isSetNANOS()) {
                return new StoredType(type, mapNumbers(fromNanos));
            }
            return timestamp.unit.isSetMILLIS() ? new StoredType(type, fromMillis) : new StoredType(type);
        }
        if (element.converted_type == TIMESTAMP_MILLIS) {
            return new StoredType(Type.TIMESTAMPTZ, fromMillis);
        }
        return new StoredType(element.converted_type == TIMESTAMP_MICROS ? Type.TIMESTAMPTZ : Type.LONG);
    }

    /** Twelve bytes hold a signed little-endian count of the unit, so that nanoseconds reach the year 9999. */
    private static StoredType wideTimestamp(SchemaElement element, TimestampType timestamp, LongUnaryOperator fromNanos)
            throws IOException {
        if (element.type != org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY || element.type_length != 12) {
            throw new IOException("column " + element.name
                    + " stores a timestamp in a way that is newer than this reader;" + " save it in 64 bits");
        }
        var nanosEach =
                BigInteger.valueOf(timestamp.unit.isSetNANOS() ? 1 : timestamp.unit.isSetMILLIS() ? 1_000_000 : 1_000);
        return new StoredType(
                timestamp.isAdjustedToUTC ? Type.TIMESTAMPTZ : Type.TIMESTAMP, toNumbers((bytes, at, length) -> {
                    BigInteger count = BigInteger.valueOf(LittleEndian.getInt(bytes, at + Long.BYTES))
                            .shiftLeft(Long.SIZE)
                            .add(new BigInteger(Long.toUnsignedString(LittleEndian.getLong(bytes, at))));
                    BigInteger[] microsAndNanos =
                            count.multiply(nanosEach).divideAndRemainder(BigInteger.valueOf(1_000));
                    return microsAndNanos[0].longValueExact() + fromNanos.applyAsLong(microsAndNanos[1].longValue());
                }));
    }

    private static long toMicros(SchemaElement element, long nanos, boolean cuts) {
        if (nanos % 1000 != 0 && !cuts) {
            throw new IllegalArgumentException(
                    Times.tooFine("a time in column " + element.name).reason());
        }
        return Math.floorDiv(nanos, 1000);
    }

    private static StoredType decimal(SchemaElement element, Type.Decimal type) throws IOException {
        if (ValueDecoder.holdsBytes(element.type)) {
            return new StoredType(
                    type,
                    type.fitsLong()
                            ? toNumbers((bytes, at, length) -> new BigInteger(bytes, at, length).longValueExact())
                            : StoredType::signExtend);
        }
        if (!type.fitsLong()) {
            throw new IOException("column " + element.name + " stores a " + type + " in too few bytes");
        }
        return new StoredType(type);
    }

    private static long halfToFloatBits(byte[] bytes, int at, int length) {
        short half = (short) (bytes[at + length - 1] << Byte.SIZE | (bytes[at] & 0xFF));
        return Float.floatToRawIntBits(widenHalf(half));
    }

    private static UnaryOperator<DenseValues> mapNumbers(LongUnaryOperator function) {
        return values -> {
            long[] numbers = values.numbers();
            for (int i = 0; i < values.size(); i++) {
                numbers[i] = function.applyAsLong(numbers[i]);
            }
            return values;
        };
    }

    private static UnaryOperator<DenseValues> toNumbers(BytesToNumber function) {
        return values -> {
            var numbers = new DenseValues();
            int[] offsets = values.offsets();
            for (int i = 0; i < values.size(); i++) {
                numbers.addNumber(function.apply(values.data(), offsets[i], offsets[i + 1] - offsets[i]));
            }
            return numbers;
        };
    }

    private static DenseValues signExtend(DenseValues values) {
        var wide = new DenseValues();
        int[] offsets = values.offsets();
        for (int i = 0; i < values.size(); i++) {
            wide.addBytes(
                    Layout.signExtended(values.data(), offsets[i], offsets[i + 1] - offsets[i]), 0, Layout.WIDE_BYTES);
        }
        return wide;
    }

    private static DenseValues widenUnsigned(DenseValues values) {
        var wide = new DenseValues();
        byte[] value = new byte[Layout.WIDE_BYTES];
        for (int i = 0; i < values.size(); i++) {
            LittleEndian.putLong(value, Long.BYTES, Long.reverseBytes(values.numbers()[i]));
            wide.addBytes(value, 0, value.length);
        }
        return wide;
    }

    /** Java 17, on which the client runs, has no method for this. */
    private static float widenHalf(short half) {
        int bits = (half & 0x7FFF) << 13;
        boolean finite = (half & 0x7C00) != 0x7C00;
        float size = finite ? Float.intBitsToFloat(bits) * 0x1p112f : Float.intBitsToFloat(bits | 0x7F80_0000);
        return Math.copySign(size, half);
    }
}
