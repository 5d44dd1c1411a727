package io.tidewater.bench.workload;

import io.tidewater.api.Limits;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import io.tidewater.bench.workload.ColumnSpec.Gen;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Checks one value of a workload's columns against the format. */
final class ColumnParser {
    private static final Pattern DECIMAL = Pattern.compile("decimal\\((\\d{1,3}), ?(\\d{1,3})\\)");
    private static final List<String> TYPES = List.of(
            "boolean int long float double decimal(p,s) date timestamp timestamptz string binary uuid list map struct"
                    .split(" "));
    private static final Range NO_LAG = new Range(0, 0);

    /** Back from 2030 to about the year 50, since dates must lie after the year 1. */
    private static final double MAX_LAG_SECONDS = 6.25e10;

    private final Entry entry;
    private final String commonKeys;

    private ColumnParser(Entry entry, String commonKeys) {
        this.entry = entry;
        this.commonKeys = commonKeys;
    }

    /** The listed columns, after the two that every table starts with. */
    static List<ColumnSpec> tableColumns(Entry list) {
        var columns = new ArrayList<ColumnSpec>();
        columns.add(new ColumnSpec(ColumnSpec.ROW_ID, Type.LONG, 0, new Gen.RowId()));
        columns.add(new ColumnSpec(ColumnSpec.DUE_AT, Type.TIMESTAMPTZ, 0, new Gen.Clock(NO_LAG)));
        columns.addAll(columns(list));
        var _ = accepted(list, () -> ColumnSpec.schemaOf(columns));
        if (ColumnSpec.largestBytes(columns) > Limits.MAX_BATCH_BYTES) {
            throw list.refusal("can make a row larger than a batch, which is " + Limits.MAX_BATCH_BYTES + " bytes");
        }
        return List.copyOf(columns);
    }

    private static <T> T accepted(Entry place, Supplier<T> byTheProduct) {
        try {
            return byTheProduct.get();
        } catch (TidewaterException e) {
            throw place.refusal("cannot be in a table: " + e.getMessage());
        }
    }

    private static List<ColumnSpec> columns(Entry list) {
        var columns = new ArrayList<ColumnSpec>();
        long fields = 0;
        for (Entry entry : list.each(item -> item)) {
            ColumnSpec column = new ColumnParser(entry, "name repeat type null")
                    .value(entry.get("name").text());
            int repeat =
                    entry.find("repeat").map(n -> n.count(Limits.MAX_COLUMNS)).orElse(0);
            fields += column.fieldCount() * Math.max(1, repeat);
            if (fields > Limits.MAX_COLUMNS) {
                throw list.refusal("has more than " + Limits.MAX_COLUMNS + " fields");
            }
            if (repeat == 0) {
                columns.add(column);
            }
            IntStream.range(0, repeat).forEach(i -> columns.add(column.named(column.name() + "_" + i)));
        }
        return List.copyOf(columns);
    }

    private ColumnSpec value(String name) {
        double nullShare = entry.find("null").map(Entry::share).orElse(0.0);
        Entry typeEntry = entry.get("type");
        Matcher decimal = DECIMAL.matcher(typeEntry.text());
        if (decimal.matches()) {
            Type type = accepted(
                    typeEntry,
                    () -> Type.decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2))));
            return new ColumnSpec(name, type, nullShare, gen(type));
        }
        return switch (typeEntry.oneOf(TYPES)) {
            case "list" -> {
                allow("len of");
                ColumnSpec element = part("of");
                yield new ColumnSpec(
                        name,
                        new Type.ListOf(element.field()),
                        nullShare,
                        new Gen.Repeated(length(), List.of(element)));
            }
            case "map" -> {
                allow("len key value");
                ColumnSpec drawn = part("key");
                var key = new ColumnSpec(drawn.name(), drawn.type(), 0, drawn.gen());
                ColumnSpec value = part("value");
                var type = new Type.MapOf(key.field(), value.field());
                yield new ColumnSpec(name, type, nullShare, new Gen.Repeated(length(), List.of(key, value)));
            }
            case "struct" -> {
                allow("fields");
                List<ColumnSpec> fields = columns(entry.get("fields"));
                var type =
                        new Type.Struct(fields.stream().map(ColumnSpec::field).toList());
                yield new ColumnSpec(name, type, nullShare, new Gen.Struct(fields));
            }
            default -> {
                Type type = accepted(typeEntry, () -> Type.parse(typeEntry.text()));
                yield new ColumnSpec(name, type, nullShare, gen(type));
            }
        };
    }

    private ColumnSpec part(String key) {
        return new ColumnParser(entry.get(key), "type null").value(key);
    }

    private void allow(String keys) {
        entry.allowing(commonKeys + " " + keys);
    }

    private Gen gen(Type type) {
        Kind kind = type.kind();
        String lengthKey = kind == Kind.STRING || kind == Kind.BINARY ? " len" : "";
        return switch (entry.get("gen").oneOf(gensOf(kind))) {
            case "sequence" -> {
                allow("gen");
                yield new Gen.Sequence();
            }
            case "uniform" -> {
                allow("gen min max");
                yield uniform(type);
            }
            case "zipf" -> {
                allow("gen size skew" + lengthKey);
                long size = entry.get("size").whole(1, kind == Kind.INT ? 1L << 31 : 1L << 52);
                yield new Gen.Zipf(size, entry.get("skew").skew(), lengthOf(kind));
            }
            case "random" -> {
                allow("gen" + lengthKey);
                yield new Gen.Random(lengthOf(kind));
            }
            case "text" -> {
                allow("gen len");
                yield new Gen.Text(length());
            }
            default -> {
                allow("gen lag_s");
                yield new Gen.Clock(entry.find("lag_s")
                        .map(lag -> lag.range(end -> Math.round(end.number(-MAX_LAG_SECONDS, MAX_LAG_SECONDS) * 1e6)))
                        .orElse(NO_LAG));
            }
        };
    }

    private static List<String> gensOf(Kind kind) {
        return switch (kind) {
            case INT, LONG -> List.of("sequence", "uniform", "zipf");
            case FLOAT, DOUBLE, DECIMAL -> List.of("uniform");
            case BOOLEAN, BINARY -> List.of("random");
            case UUID -> List.of("zipf", "random");
            case STRING -> List.of("zipf", "random", "text");
            case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of("clock");
            case LIST, MAP, STRUCT -> List.of();
        };
    }

    private Range lengthOf(Kind kind) {
        return kind == Kind.STRING || kind == Kind.BINARY ? length() : new Range(Layout.WIDE_BYTES, Layout.WIDE_BYTES);
    }

    private Range length() {
        return entry.get("len").range(end -> end.whole(0, Limits.MAX_BATCH_BYTES));
    }

    private Gen uniform(Type type) {
        Entry min = entry.get("min");
        Entry max = entry.get("max");
        if (min.decimal().compareTo(max.decimal()) > 0) {
            throw entry.refusal("has a min above its max");
        }
        if (type instanceof Type.Decimal decimal) {
            return new Gen.UniformWhole(unscaled(min, decimal), unscaled(max, decimal));
        }
        if (type.kind() == Kind.INT || type.kind() == Kind.LONG) {
            long highest = type.kind() == Kind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
            return new Gen.UniformWhole(
                    BigInteger.valueOf(min.whole(-highest - 1, highest)),
                    BigInteger.valueOf(max.whole(-highest - 1, highest)));
        }
        double highest = type.kind() == Kind.FLOAT ? Float.MAX_VALUE : Double.MAX_VALUE;
        return new Gen.UniformReal(min.number(-highest, highest), max.number(-highest, highest));
    }

    private static BigInteger unscaled(Entry bound, Type.Decimal type) {
        // Judged as a double first, because rounding 1e999999999 or its inverse exactly would take minutes.
        boolean negligible = Math.abs(bound.number(-1e38, 1e38)) < 1e-40;
        BigDecimal rounded =
                (negligible ? BigDecimal.ZERO : bound.decimal()).setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw bound.refusal("does not fit in " + type);
        }
        return rounded.unscaledValue();
    }
}
