package io.tidewater.formats;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;

/** Seeded rows of every type, made of edge values, with nulls at every depth. */
final class RandomRows {
    static final Schema SCHEMA = Schema.parse("""
            id long not null, b boolean, i int, l long, f float, d double, small decimal(18,4), wide decimal(38,10),
            day date, ts timestamp, tz timestamptz, "a;b,c" string, bin binary, u uuid, tags list<string>,
            counts map<int, list<decimal(30,0) not null>>,
            point struct<x int not null, u uuid not null, inner struct<s string not null, l list<struct<v double>>>>
            """);

    private final Random random;

    RandomRows(long seed) {
        random = new Random(seed);
    }

    RowBatch batch(int rows) {
        RowBatchBuilder builder = RowBatch.builder(SCHEMA);
        for (int i = 0; i < rows; i++) {
            builder.addRow(SCHEMA.fields().stream().map(this::value).toArray());
        }
        return builder.build();
    }

    private Object value(Field field) {
        if (!field.required() && random.nextInt(4) == 0) {
            return null;
        }
        Type type = field.type();
        return switch (type.kind()) {
            case BOOLEAN -> random.nextBoolean();
            case INT -> oneOf(0, Integer.MIN_VALUE, Integer.MAX_VALUE, random.nextInt());
            case LONG -> oneOf(0L, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong());
            case FLOAT ->
                oneOf(-0f, Float.NaN, Float.NEGATIVE_INFINITY, Float.MIN_VALUE, Float.MAX_VALUE, random.nextFloat());
            case DOUBLE ->
                oneOf(
                        -0d,
                        Double.NaN,
                        Double.POSITIVE_INFINITY,
                        Double.MIN_VALUE,
                        Double.MAX_VALUE,
                        random.nextGaussian());
            case DECIMAL -> decimal((Type.Decimal) type);
            case DATE -> oneOf(LocalDate.of(1, 1, 1), LocalDate.of(9999, 12, 31), LocalDate.of(1969, 12, 31));
            case TIMESTAMP -> LocalDateTime.parse(time());
            case TIMESTAMPTZ -> Instant.parse(time() + "Z");
            case STRING -> oneOf("", " ", " a ", "NA", "null", "é世😀", "a,\"b\"\r\nc", "\0", "#", "x".repeat(200));
            case BINARY -> oneOf(new byte[0], new byte[] {0, -1, -128});
            case UUID -> new UUID(random.nextLong(), random.nextLong());
            case LIST ->
                Stream.generate(() -> value(type.children().get(0)))
                        .limit(random.nextInt(4))
                        .toList();
            case MAP -> map((Type.MapOf) type);
            case STRUCT -> type.children().stream().map(this::value).toList();
        };
    }

    private String time() {
        return (String) oneOf("0001-01-01T00:00:00", "9999-12-31T23:59:59.999999", "1969-12-31T23:59:59.000001");
    }

    private BigDecimal decimal(Type.Decimal type) {
        BigInteger largest = BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE);
        return new BigDecimal(
                (BigInteger) oneOf(largest, largest.negate(), BigInteger.ZERO, BigInteger.valueOf(-1)), type.scale());
    }

    private Map<Object, Object> map(Type.MapOf type) {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int i = random.nextInt(4); i > 0; i--) {
            map.put(value(type.key()), value(type.value()));
        }
        return map;
    }

    private Object oneOf(Object... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
