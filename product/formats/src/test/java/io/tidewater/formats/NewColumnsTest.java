package io.tidewater.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.schema.Type;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NewColumnsTest {
    private static final Schema TABLE = Schema.parse("id long, c struct<a int>, m map<string, struct<a int>>");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            {"ID": 1, "c": {"A": 1}, "m": {"any": {"a": 1}}}   |
            {"x": null, "c": {"y": null}}                      |
            {"x": 1} {"X": 2.5}                                | x double
            {"x": 9007199254740993} {"x": 2.5}                 | x decimal(38,9)
            {"x": 89014103211118510720}                        | x decimal(38,0)
            {"x": 1} {"x": "one"} {"x": true}                  | x string
            {"x": 1.000000000000000001} {"x": 2}               | x decimal(38,18)
            {"x": 9007199254740993} {"x": 0.1234567890123}     | x decimal(38,13)
            {"x": 0.30000000000000004} {"x": 1e300}            | x double
            {"x": 1} {"x": true}                               | x string
            {"x": {"a": 1}} {"x": "one"} {"x": [1]}            | x string
            {"columns": ["id", "y"], "data": [[1, 4.5]]}       | y double
            {"x": {"k": 1}, "y": {"k": 2}}                     | x struct<k long>, y struct<k long>
            {"x": "2030-01-01"}                                | x string
            {"x": []} {"x": [null, 1]}                         | x list<long>
            {"x": [], "y": {}, "z": {"n": null}}               | x list<string>, y map<string, string>, z struct<n string>
            {"c": {"b": true}, "m": {"any": {"b": 1}}}         | c struct<b boolean>, m map<string, struct<b long>>
            """)
    void theColumnsThatAreFoundTakeEveryRow(String json, @Nullable String expected) {
        byte[] rows = json.getBytes(UTF_8);

        Optional<Schema> found = RowFormats.newColumns(RowFormat.JSONL, rows, TABLE);

        assertThat(found.map(Schema::toString).orElse(null)).isEqualTo(expected);
        Schema joined = found.map(new SchemaHistory(List.of(TABLE))::with).orElse(TABLE);
        assertThat(RowFormats.decode(RowFormat.JSONL, rows, joined).rowCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"\": 1}", "{\"_file\": 1}", "{\"id\": {\"x\": 1}}", "{\"c\": [{\"x\": 1}]}"})
    void whatNoColumnCouldHoldBringsNone(String json) {
        assertThat(RowFormats.newColumns(RowFormat.JSONL, json.getBytes(UTF_8), TABLE))
                .isEmpty();
    }

    @Test
    void noOrderOfThreeValuesGivesAnotherType() {
        List<Object> values = List.of(
                true,
                1,
                9_007_199_254_740_993L,
                0.5,
                Double.NaN,
                new BigDecimal("1.25"),
                BigInteger.TEN.pow(30),
                "text",
                LocalDate.EPOCH,
                LocalDate.EPOCH.atTime(1, 0),
                Instant.EPOCH,
                new UUID(1, 2),
                new byte[16],
                List.of(),
                List.of(1),
                List.of(0.5),
                Map.of(),
                Map.of("a", 1),
                Map.of("a", "text"),
                Map.of(1, 2));
        for (Object a : values) {
            for (Object b : values) {
                for (Object c : values) {
                    assertThat(List.of(typeOf(b, a, c), typeOf(a, c, b)))
                            .as("%s, %s and %s", a, b, c)
                            .containsOnly(typeOf(a, b, c));
                }
            }
        }
    }

    @Test
    void numbersThatNoOneTypeHoldsDoNotBecomeText() {
        assertThat(typeOf(new BigDecimal("1e-32"), new BigDecimal("87654321.25")))
                .contains("decimal(38");

        var found = new NewColumns(TABLE);
        List.of("0.12345678901234567890123", "2e-45").forEach(found.member("x").orElseThrow()::seeNumber);
        assertThat(found.result().orElseThrow().toString()).contains("decimal(38");
    }

    @Test
    void norDoNumbersBesideAnInfinity() {
        for (Object exact : List.of(new BigDecimal("1.25"), 9_007_199_254_740_993L)) {
            assertThat(typeOf(exact, Double.POSITIVE_INFINITY)).isEqualTo("x decimal(38,9)");
        }
        assertThat(typeOf(1, 0.5, Double.NEGATIVE_INFINITY)).isEqualTo("x double");

        for (String notFinite : List.of("NaN", "-Infinity")) {
            var found = new NewColumns(TABLE);
            List.of("9007199254740993", notFinite).forEach(found.member("x").orElseThrow()::seeNumber);
            assertThat(found.result().orElseThrow().toString()).contains("decimal(38");
        }
    }

    @Test
    void aFileOfDatesBesideOneOfZonedTimesGainsInstants() throws IOException {
        var found = NewColumns.ofFiles(TABLE);
        for (String value : List.of("2030-01-01", "2030-01-01T10:00:00+02:00")) {
            var file = new ByteArrayInputStream(("id,x\n1," + value + "\n").getBytes(UTF_8));
            FileFormat.CSV.show(file, TABLE, CsvOptions.DEFAULTS, Reading.PLAIN, found);
        }

        assertThat(found.result().orElseThrow()).hasToString("x timestamptz");
    }

    @Test
    void declaredNumbersAreGainedInTheirWidestTypeAtAnyDepth() {
        var found = new NewColumns(TABLE);
        found.declare(new Type.Struct(Schema.parse("n int, c struct<b float>, x map<int, list<float>>")
                .fields()));

        assertThat(found.result().orElseThrow()).hasToString("c struct<b double>, n long, x map<long, list<double>>");
    }

    private static String typeOf(Object... values) {
        var found = new NewColumns(TABLE);
        List.of(values).forEach(value -> found.see(Map.of("x", value)));
        return found.result().orElseThrow().toString();
    }
}
