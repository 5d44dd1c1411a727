package io.tidewater.lake;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.util.ByteBuffers;

/** Rows to write, and one spelling for rows however they were read. */
final class Rows {
    static final Schema PRIMITIVES = Schema.parse("""
            b boolean, i int, l long, f float, d double, d9 decimal(9,2), d18 decimal(18,6), d21 decimal(21,0),
            d38 decimal(38,10), day date, ts timestamp, tz timestamptz, s string, bin binary, u uuid""");

    static final Schema EVERYTHING = Schema.parse("id long not null, " + PRIMITIVES + ", " + """
            tags list<string>, grid list<list<int not null>> not null, scores map<string, list<double>>,
            place struct<name string not null, at struct<x float, amount decimal(30,3)>>,
            items list<struct<sku uuid not null, notes map<int, binary>, sold boolean>>""");

    private static final List<Instant> INSTANTS = Stream.of(
                    "0001-01-01T00:00:00Z",
                    "1969-12-31T23:59:59.999999Z",
                    "1970-01-01T00:00:00Z",
                    "2030-06-15T12:30:00.000001Z",
                    "9999-12-31T23:59:59.999999Z")
            .map(Instant::parse)
            .toList();
    private static final String HIGHEST = Character.toString(Character.MAX_CODE_POINT);

    private Rows() {}

    static RowBatch of(Schema schema, int count, IntFunction<List<?>> row) {
        var builder = RowBatch.builder(schema, count);
        for (int i = 0; i < count; i++) {
            builder.addRow(row.apply(i).toArray());
        }
        return builder.build();
    }

    /** Rows whose values are drawn from the edges of their types, with nulls and empty collections at every depth. */
    static RowBatch edges(Schema schema, int count, Random random) {
        return of(schema, count, _ -> values(schema.fields(), random));
    }

    private static List<Object> values(List<Field> fields, Random random) {
        return fields.stream().map(field -> value(field, random)).toList();
    }

    private static Object value(Field field, Random random) {
        if (!field.required() && random.nextInt(5) == 0) {
            return null;
        }
        return switch (field.type()) {
            case Type.Struct struct -> values(struct.fields(), random);
            case Type.ListOf list ->
                IntStream.range(0, random.nextInt(4))
                        .mapToObj(_ -> value(list.element(), random))
                        .toList();
            case Type.MapOf map -> {
                var entries = new LinkedHashMap<Object, Object>();
                for (int left = random.nextInt(4); left > 0; left--) {
                    entries.put(value(map.key(), random), value(map.value(), random));
                }
                yield entries;
            }
            case Type.Primitive type -> {
                List<?> edges = edgesOf(type);
                yield edges.get(random.nextInt(edges.size()));
            }
        };
    }

    static List<?> edgesOf(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> List.of(false, true);
            case INT -> List.of(Integer.MIN_VALUE, -1, 0, 7, Integer.MAX_VALUE);
            case LONG -> List.of(Long.MIN_VALUE, -1L, 0L, 1L << 40, Long.MAX_VALUE);
            case FLOAT -> List.of(Float.NaN, Float.NEGATIVE_INFINITY, -0f, 0f, 1.5f, Float.MIN_VALUE, Float.MAX_VALUE);
            case DOUBLE -> List.of(Double.NaN, -2.5, -0d, 0d, Double.MIN_VALUE, 1.5, Double.POSITIVE_INFINITY);
            case DECIMAL -> {
                var decimal = (Type.Decimal) type;
                BigInteger most = BigInteger.TEN.pow(decimal.precision()).subtract(BigInteger.ONE);
                yield Stream.of(most.negate(), BigInteger.valueOf(-1), BigInteger.ZERO, BigInteger.valueOf(128), most)
                        .map(unscaled -> new BigDecimal(unscaled, decimal.scale()))
                        .toList();
            }
            case DATE ->
                INSTANTS.stream()
                        .map(instant -> LocalDate.ofInstant(instant, ZoneOffset.UTC))
                        .toList();
            case TIMESTAMP ->
                INSTANTS.stream()
                        .map(instant -> LocalDateTime.ofInstant(instant, ZoneOffset.UTC))
                        .toList();
            case TIMESTAMPTZ -> INSTANTS;
            case STRING ->
                List.of("", "a", "é".repeat(40), "x".repeat(100), "\uD7FF".repeat(17), "\uFFFD", HIGHEST.repeat(20));
            case BINARY -> List.of(new byte[0], new byte[] {0}, new byte[] {-128, 1}, filled(17, 1), filled(99, -1));
            case UUID -> List.of(new UUID(0, 0), new UUID(1, -1), new UUID(Long.MAX_VALUE, 5), new UUID(-1, -1));
            case LIST, MAP, STRUCT -> throw new IllegalArgumentException(type + " is not primitive");
        };
    }

    private static byte[] filled(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }

    static List<String> asText(RowBatch... batches) {
        return asText(List.of(batches));
    }

    static List<String> asText(List<RowBatch> batches) {
        return batches.stream()
                .flatMap(batch -> batch.rows().stream())
                .map(Rows::text)
                .toList();
    }

    static String asText(Record record) {
        return text(record);
    }

    private static String text(Object value) {
        return switch (value) {
            case null -> "null";
            case byte[] bytes -> "0x" + HexFormat.of().formatHex(bytes);
            case ByteBuffer bytes -> text(ByteBuffers.toByteArray(bytes));
            case OffsetDateTime time -> text(time.toInstant());
            case List<?> list -> list.stream().map(Rows::text).toList().toString();
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> text(entry.getKey()) + "=" + text(entry.getValue()))
                        .toList()
                        .toString();
            case Record record -> {
                var fields = new LinkedHashMap<String, Object>();
                record.struct().fields().forEach(field -> fields.put(field.name(), record.getField(field.name())));
                yield text(fields);
            }
            default -> value.toString();
        };
    }
}
