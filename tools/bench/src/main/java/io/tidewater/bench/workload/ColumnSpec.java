package io.tidewater.bench.workload;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigInteger;
import java.util.List;

/**
 * A column, or a part of a nested one, and how its values are drawn.
 *
 * @param nullShare 0 for a required column
 */
public record ColumnSpec(String name, Type type, double nullShare, Gen gen) {
    public static final String ROW_ID = "row_id";
    public static final String DUE_AT = "due_at";

    public sealed interface Gen {
        record RowId() implements Gen {}

        record Sequence() implements Gen {}

        /** Whole numbers, or a decimal's unscaled values. */
        record UniformWhole(BigInteger min, BigInteger max) implements Gen {}

        record UniformReal(double min, double max) implements Gen {}

        record Zipf(long size, double skew, Range length) implements Gen {}

        record Random(Range length) implements Gen {}

        record Text(Range length) implements Gen {}

        record Clock(Range lagMicros) implements Gen {}

        /** A list's element, or a map's key and value. */
        record Repeated(Range length, List<ColumnSpec> parts) implements Gen {}

        record Struct(List<ColumnSpec> fields) implements Gen {}
    }

    public static Schema schemaOf(List<ColumnSpec> columns) {
        return Schema.of(columns.stream().map(ColumnSpec::field).toList());
    }

    Field field() {
        return new Field(0, name, type, nullShare == 0);
    }

    ColumnSpec named(String other) {
        return new ColumnSpec(other, type, nullShare, gen);
    }

    /** Itself and every field inside it. */
    long fieldCount() {
        List<ColumnSpec> inside = gen instanceof Gen.Repeated repeated
                ? repeated.parts()
                : gen instanceof Gen.Struct struct ? struct.fields() : List.of();
        return 1 + inside.stream().mapToLong(ColumnSpec::fieldCount).sum();
    }

    /** Roughly the most that one value takes. */
    double largestBytes() {
        return switch (gen) {
            case Gen.Zipf zipf -> Long.BYTES + zipf.length().high();
            case Gen.Random(Range length) -> Long.BYTES + length.high();
            case Gen.Text(Range length) -> Long.BYTES + length.high();
            case Gen.Repeated(Range length, List<ColumnSpec> parts) -> length.high() * largestBytes(parts);
            case Gen.Struct(List<ColumnSpec> fields) -> largestBytes(fields);
            case Gen.RowId _, Gen.Sequence _, Gen.UniformWhole _, Gen.UniformReal _, Gen.Clock _ -> Long.BYTES;
        };
    }

    static double largestBytes(List<ColumnSpec> columns) {
        return columns.stream().mapToDouble(ColumnSpec::largestBytes).sum();
    }
}
