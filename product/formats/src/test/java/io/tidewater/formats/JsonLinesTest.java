package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.JSONL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
    private static final Schema SCHEMA = Schema.parse("id long not null, name string, seen map<int, int>");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\":1,\"name\":\"Ann\"}\n{\"id\":2}\n",
                "\uFEFF{\"Name\":\"Ann\",\"ID\":\"1\"}\r\n\r\n{\"id\":2.0,\"name\":null}",
                "[\n {\"id\": 1,\n \"name\": \"Ann\"},\n {\"id\": 2}\n]"
            })
    void aFileSavedAnotherWayGivesTheSameRows(String text) throws IOException {
        assertThat(Inputs.read(JSONL, text, SCHEMA).rows())
                .hasToString("[{id=1, name=Ann, seen=null}, {id=2, name=null, seen=null}]");
    }

    @Test
    void moreRowsThanFitInABatchAreRefusedBeforeAnyIsBuilt() {
        Schema wide = Schema.parse(
                IntStream.range(0, 1000).mapToObj(n -> "c" + n + " long").collect(Collectors.joining(", ")));
        byte[] rows = "{}\n".repeat(15_000).getBytes(UTF_8);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        assertThatThrownBy(() -> RowFormats.decode(RowFormat.JSONL, rows, wide))
                .hasMessageContaining("write fewer rows in each");

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(Limits.MAX_DECOMPRESSED_BYTES / 4);
    }

    @Test
    void bracesInsideRowsAreNotTakenForRows() {
        byte[] row = ("{\"id\": 1, \"name\": \"" + "{".repeat(1000) + "\", \"seen\": {}}").getBytes(UTF_8);

        assertThat(RowFormats.decode(RowFormat.JSONL, row, SCHEMA, Rounding.USUAL, 2000)
                        .rowCount())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            {"id": 1.5}                          | line 2, column "id": "1.5" does not fit in long
            {"id": 1e999999999}                  | does not fit in long
            {"name": "a"}                        | line 2, column "id": a value is required
            {"id": 1, "colour": "red"}           | line 2, column "colour": the table has no such column
            {"id": 1, "id": 2}                   | the name appears twice
            {"id": ["a"]}                        | expected long, found an array
            {"id": 1, "name": "\\ud800"}         | line 2
            {"id": 1, "seen": {"1": 1, "01": 2}} | line 2, column "seen": the key "1" appears twice
            {"id": 1,}                           | line 2: not valid JSON
            {"id": 1                             | line 2: not valid JSON
            7                                    | line 2: each row must be a JSON object
            """)
    void aFaultIsNamedWithItsLine(String second, String message) {
        assertThatThrownBy(() -> Inputs.read(JSONL, "{\"id\": 0}\n" + second + "\n{\"id\": 9}", SCHEMA))
                .hasMessageContaining(message);
    }

    @Test
    void emptyObjectsCannotFillMemoryWithNulls() {
        Schema wide = Schema.parse(
                IntStream.range(0, 2_000).mapToObj(i -> "c" + i + " long").collect(Collectors.joining(",")));

        assertThatThrownBy(() -> RowFormats.decode(
                        RowFormat.JSONL, "{}\n".repeat(1_000_000).getBytes(UTF_8), wide))
                .hasMessageContaining("MiB in memory");
    }

    @Test
    void inferenceJoinsTheShapesOfAllRows() throws IOException {
        Schema schema = Inputs.infer(JSONL, """
                {"n": 1, "zip": "10001", "at": "2024-01-31T10:00:00Z", "tags": [], "user": {"id": 1}, "none": null}
                {"n": 2.5, "tags": ["a"], "user": {"admin": true}, "extra": {}}
                """);

        assertThat(schema)
                .hasToString("n double, zip string, at timestamptz, tags list<string>, "
                        + "user struct<id long, admin boolean>, none string, extra map<string, string>");
    }

    @Test
    void inferenceMakesAColumnOfMixedShapeTextAndSaysSo() throws IOException {
        String text = "{\"a\": 1, \"b\": {\"c\": [1]}}\n{\"a\": [1], \"b\": {\"c\": {\"d\": 1}}}\n{\"a\": {\"e\": 2}}";
        var notes = new ArrayList<String>();

        Schema schema = JSONL.inferSchema(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                CsvOptions.DEFAULTS,
                Reading.PLAIN.withNotes(notes::add));

        assertThat(schema).hasToString("a string, b struct<c string>");
        assertThat(notes)
                .hasSize(2)
                .allMatch(note -> note.contains("as on line 2"))
                .last()
                .asString()
                .contains("\"b.c\"");
        assertThat(Inputs.read(JSONL, text, schema).rows())
                .hasToString("[{a=1, b={c=[1]}}, {a=[1], b={c={\"d\":1}}}, {a={\"e\":2}, b=null}]");
    }

    @Test
    void anObjectInAStringColumnKeepsItsNumbersAsTheyAreSpelt() throws IOException {
        String value = "{\"a\":[1.10,1e400,12345678901234567890,null,true],\"b\":\"é\\n\\\"\",\"a\":{}}";

        assertThat(Inputs.read(JSONL, "{\"id\": 1, \"name\": " + value.replace(",", " , ") + "}", SCHEMA)
                        .get(0, "name"))
                .isEqualTo(value);
    }
}
