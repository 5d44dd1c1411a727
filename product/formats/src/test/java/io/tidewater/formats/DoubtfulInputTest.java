package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.CSV;
import static io.tidewater.formats.FileFormat.JSONL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.batch.Defaults;
import io.tidewater.formats.batch.EpochUnit;
import io.tidewater.formats.batch.FrameIndex;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.Reading.BinarySpelling;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.CsvOptions.Quoting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An input that can be read in two ways is refused with the flag that settles it, and is read rightly under that flag. */
class DoubtfulInputTest {
    private static final CsvOptions PLAIN = CsvOptions.DEFAULTS;
    private static final CsvOptions NO_HEADER = csv(false, null, null);
    private static final CsvOptions BACKSLASH = csv(null, Quoting.BACKSLASH, null);
    private static final String NOTES = "id long, note string";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ann,leeds\nbo,york\n",
                "ann,02134-1234\nbo,02135\n",
                "ann,12kg\nbo,3\n",
                "ann,NaT\nbo,2024-01-31\n",
                "ann,leeds\n",
                "a,#DIV/0!\nb,1\n"
            })
    void aFirstLineThatNothingShowsToBeAHeaderMakesNoColumns(String text) throws IOException {
        var found = NewColumns.ofFiles(Schema.parse(NOTES));

        assertThatThrownBy(() -> Inputs.infer(CSV, text)).hasMessageContaining("give --header or --no-header");
        assertThatThrownBy(() -> CSV.show(in(text), Schema.parse(NOTES), PLAIN, Reading.PLAIN, found))
                .hasMessageContaining("give --header or --no-header");
        assertThat(CSV.inferSchema(in(text), NO_HEADER, Reading.PLAIN).names()).containsExactly("column1", "column2");
        assertThat(CSV.inferSchema(in(text), csv(true, null, null), Reading.PLAIN)
                        .names()
                        .getFirst())
                .startsWith("a");
    }

    @Test
    void withoutAHeaderARowHasTheTablesColumnsInOrder() throws IOException {
        assertThat(read(CSV, "1, tea\n2,\n", NOTES, NO_HEADER, Reading.PLAIN))
                .isEqualTo("{\"id\":1,\"note\":\" tea\"}\n{\"id\":2,\"note\":null}\n");
        assertThatThrownBy(() -> read(CSV, "1,tea,x\n", NOTES, NO_HEADER, Reading.PLAIN))
                .hasMessageContaining("3 values, and the table 2");
        assertThatThrownBy(() -> read(CSV, "1,5;tea\n", NOTES, NO_HEADER, Reading.PLAIN))
                .hasMessageContaining("--separator");
        assertThatThrownBy(() -> read(CSV, "A,b\n", "a string, b string", NO_HEADER, Reading.PLAIN))
                .hasMessageContaining("it is a header");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            \\N           | null
            a\\nb         | "a\\nb"
            C:\\\\scans   | "C:\\\\scans"
            `a\\\tb`      | "a\\tb"
            `a\\\nb`      | "a\\nb"
            """)
    void aDatabasesTextExportNeedsItsFlag(String cell, String json) throws IOException {
        String text = "id\tnote\n1\t" + cell + "\n";

        assertThatThrownBy(() -> read(CSV, text, NOTES, PLAIN, Reading.PLAIN))
                .hasMessageContaining("--quoting backslash");
        assertThat(read(CSV, text, NOTES, BACKSLASH, Reading.PLAIN)).isEqualTo("{\"id\":1,\"note\":" + json + "}\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "C:\\\\scans"         | "C:\\\\scans"
            "say \\"hi\\", ok"    | "say \\"hi\\", ok"
            "ends in \\\\"        | "ends in \\\\"
            """)
    void escapesBetweenQuotesNeedTheirFlag(String cell, String json) throws IOException {
        String text = "id,note\n1," + cell + "\n2,\\N\n";

        for (CsvOptions unsaid : List.of(PLAIN, csv(null, null, "\\N"))) {
            assertThatThrownBy(() -> read(CSV, text, NOTES, unsaid, Reading.PLAIN))
                    .hasMessageContaining("--quoting escaped");
        }
        assertThat(read(CSV, text, NOTES, csv(null, Quoting.ESCAPED, null), Reading.PLAIN))
                .isEqualTo("{\"id\":1,\"note\":" + json + "}\n{\"id\":2,\"note\":null}\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a\\nb",
                "Q:\\nwhy",
                "plan C:\\ngo",
                "Plan B:\\tgo",
                "NOTE:\\tgo",
                "C:\\temp",
                "C:\\\\scans",
                "\"C:\\\\scans\""
            })
    void escapesAmongCommasNeedTheirFlagUnlessTheFileShowsThatNoDatabaseWroteIt(String cell) throws IOException {
        String text = "id,note\n1," + cell + "\n2,tea\n";

        assertThatThrownBy(() -> read(CSV, text, NOTES, PLAIN, Reading.PLAIN))
                .hasMessageContainingAll("line 2:", "--quoting");
        String asText = read(CSV, text, NOTES, csv(null, Quoting.CSV, null), Reading.PLAIN);
        for (String proof :
                List.of("C:\\Users\\temp", "cannot open E:\\temp\\log.txt", "a\\d", "\"a\\d\"", "\"say \"\"hi\"\"\"")) {
            assertThat(read(CSV, text + "3," + proof + "\n", NOTES, PLAIN, Reading.PLAIN))
                    .startsWith(asText);
        }
    }

    @Test
    void aLabelBeforeAnEscapedTabDoesNotShowThatBackslashesAreText() {
        assertThatThrownBy(() -> read(CSV, "id,note\n1,a\\nb\n2,Q:\\twhy\n", NOTES, PLAIN, Reading.PLAIN))
                .hasMessageContaining("--quoting");
    }

    @Test
    void whereEscapesAreBetweenQuotesABackslashOutsideThemIsRefused() throws IOException {
        CsvOptions escaped = csv(null, Quoting.ESCAPED, null);

        assertThat(read(CSV, "id,note\n1,\"a\\\nb\"\n2,\n3,\"\"\n", NOTES, escaped, Reading.PLAIN))
                .isEqualTo("{\"id\":1,\"note\":\"a\\nb\"}\n{\"id\":2,\"note\":null}\n{\"id\":3,\"note\":\"\"}\n");
        assertThatThrownBy(() -> read(CSV, "id,note\n1,C:\\new\n", NOTES, escaped, Reading.PLAIN))
                .hasMessageContaining("outside quotes");
    }

    @Test
    void whereNullsAreMarkedAnEmptyCellIsAnEmptyString() throws IOException {
        assertThat(read(CSV, "id,note\n1,\n\n,NULL\n", NOTES, csv(null, null, "NULL"), Reading.PLAIN))
                .isEqualTo("{\"id\":1,\"note\":\"\"}\n{\"id\":null,\"note\":null}\n");
    }

    @Test
    void aRowOfMarkedNullsIsARowAndOtherBackslashesAreText() throws IOException {
        String nulls = "{\"id\":null,\"note\":null}\n";
        assertThat(read(CSV, "id\tnote\n\\N\t\\N\n", NOTES, BACKSLASH, Reading.PLAIN))
                .isEqualTo(nulls);
        assertThat(read(CSV, "id,note\n-,-\n1,\"-\"\n", NOTES, csv(null, null, "-"), Reading.PLAIN))
                .isEqualTo(nulls + "{\"id\":1,\"note\":\"-\"}\n");
        assertThat(read(CSV, "id\tnote\n1\tC:\\scans\\new\n", NOTES, PLAIN, Reading.PLAIN))
                .contains("scans");
        assertThatThrownBy(() -> read(CSV, "id,note\n1,a\\nb\n\\N,c\n", NOTES, PLAIN, Reading.PLAIN))
                .hasMessageContaining("--quoting backslash");
    }

    @ParameterizedTest
    @ValueSource(strings = {"00ff10ab", "00FF10AB", "0x00ff10ab"})
    void hexadecimalIsNotTakenForBase64(String digits) throws IOException {
        var hex = reading(BinarySpelling.HEX, null);
        for (FileFormat format : List.of(CSV, JSONL)) {
            String text = format == CSV ? "b\n" + digits + "\n" : "{\"b\":\"" + digits + "\"}\n";
            assertThatThrownBy(() -> read(format, text, "b binary", PLAIN, Reading.PLAIN))
                    .hasMessageContaining("--binary hex or base64");
            assertThat(read(format, text, "b binary", PLAIN, hex)).isEqualTo("{\"b\":\"AP8Qqw==\"}\n");
        }
        assertThat(read(CSV, "b\n\\x00ff10ab\n\\xab00\n", "b binary", PLAIN, Reading.PLAIN))
                .contains("AP8Qqw==");
        assertThat(read(CSV, "b\nabcd\nAP8Qqw==\nAQ==\n", "b binary", PLAIN, Reading.PLAIN))
                .contains("abcd");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0a", "00ff", "beef", "AAEC", "AAAA", "00ff10", "DEADBEEF", "deadbeef", "0123456789abcdef"})
    void aRequestWithOneHexadecimalValueIsRefused(String digits) {
        Schema table = Schema.parse("b binary");
        byte[] hex = ("{\"b\":\"" + digits + "\"}").getBytes(UTF_8);

        assertThatThrownBy(() -> RowFormats.decode(RowFormat.JSONL, hex, table)).hasMessageContaining("hexadecimal");
        assertThat(RowFormats.decode(RowFormat.JSONL, "{\"b\":\"AQID\"}".getBytes(UTF_8), table)
                        .get(0, 0))
                .isEqualTo(new byte[] {1, 2, 3});
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\xAAbc", "\\x0012", "\\x0012\n\\x00\n\\x99ab", "\\x00\\xFF", "0x"})
    void otherProgramsBytesAreNotMisread(String cell) {
        assertThatThrownBy(() -> read(CSV, "b\n" + cell + "\n", "b binary", PLAIN, Reading.PLAIN))
                .hasMessageContaining("--binary hex");
    }

    @Test
    void escapedBytesNameTheFlagForATextExport() throws IOException {
        String text = "id\tb\n1\t\\\\x00ff10ab\n";

        assertThatThrownBy(() -> read(CSV, text, "id long, b binary", PLAIN, Reading.PLAIN))
                .hasMessageContaining("--quoting backslash");
        assertThat(read(CSV, text, "id long, b binary", BACKSLASH, Reading.PLAIN))
                .contains("AP8Qqw==");
    }

    @Test
    void aFramesIndexIsLeftOutOnlyIfTheTableHasNoPlaceForIt() throws IOException {
        String frame = "{\"n\":{\"0\":7,\"1\":8}}";

        assertThat(read(JSONL, frame, "n long", PLAIN, Reading.PLAIN)).isEqualTo("{\"n\":7}\n{\"n\":8}\n");
        assertThatThrownBy(() -> Inputs.infer(JSONL, frame)).hasMessageContaining("--index");
        assertThatThrownBy(() -> read(JSONL, frame, "hour long, n long", PLAIN, Reading.PLAIN))
                .hasMessageContaining("--index");
        assertThat(read(JSONL, frame, "hour long, n long", PLAIN, reading(null, "hour")))
                .contains("{\"hour\":1,\"n\":8}");
        assertThat(read(JSONL, frame, "hour long, n long", PLAIN, reading(null, "drop")))
                .contains("{\"hour\":null,\"n\":8}");
        assertThat(JSONL.inferSchema(in("{\"n\":{\"ann\":7}}"), PLAIN, reading(null, "who")))
                .hasToString("who string, n long");
        var gained = NewColumns.ofFiles(Schema.parse("id long"));
        JSONL.show(in(frame), Schema.parse("id long"), PLAIN, reading(null, "drop"), gained);
        assertThat(gained.result().orElseThrow()).hasToString("n long");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1969-12-31T23:59:59.999999999Z", "31 Dec 1969 23:59:59.9999991 GMT", "-1"})
    void nanosecondsAreCutOnlyOnRequest(String time) throws IOException {
        Reading counted = Reading.PLAIN.withEpochUnit(EpochUnit.NS);
        String text = "at\n" + time + "\n";

        assertThat(Inputs.infer(CSV, text)).hasToString(time.equals("-1") ? "at long" : "at timestamptz");
        assertThatThrownBy(() -> read(CSV, text, "at timestamptz", PLAIN, counted))
                .hasMessageContaining("--cut-nanoseconds");
        assertThat(read(
                        CSV,
                        text,
                        "at timestamptz",
                        PLAIN,
                        counted.withRounding(Rounding.USUAL.cuttingNanoseconds(true))))
                .contains("1969-12-31T23:59:59.999999Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3 May 2026 20:15:00 UTC",
                "Sun, 03 May 2026 20:15:00 GMT",
                "May 3, 2026, 8:15 PM Z",
                "03/May/2026:22:15:00 +0200",
                "Sun May  3 20:15:00 UTC 2026",
                "Sun May 03 22:15:00 +0200 2026",
                "2026-05-03 20:34:32+00:19:32",
                "Sun May 03 2026 22:15:00 GMT+0200 (Central European Summer Time)",
                "2026-05-03 22:15:00 +0200 CEST",
                "2026-05-03 22:15 Europe/Paris",
                "2026-05-03T22:15+02:00[Europe/Paris]",
                "Sunday, May 3rd, 2026 at 8:15pm UTC"
            })
    void aTimeWithOneReadingIsInferredAndRead(String time) throws IOException {
        String text = "{\"at\":\"" + time + "\"}\n";
        var gained = NewColumns.ofFiles(Schema.parse("id long"));
        JSONL.show(in(text), Schema.parse("id long"), PLAIN, Reading.PLAIN, gained);

        assertThat(gained.result()).contains(Inputs.infer(JSONL, text));
        assertThat(Inputs.read(JSONL, text, gained.result().orElseThrow()).get(0, 0))
                .isEqualTo(Instant.parse("2026-05-03T20:15:00Z"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3 May 2026 08:15 CST",
                "Mon, 03 May 2026 20:15",
                "2026-10-25 02:30 Europe/Paris",
                "3 May 2026 13:15 PM",
                "3 May 26"
            })
    void aTimeWithTwoReadingsOrNoneIsRefused(String time) {
        assertThatThrownBy(() -> Inputs.read(JSONL, "{\"at\":\"" + time + "\"}", Schema.parse("at timestamptz")))
                .hasMessageContaining("not a valid timestamptz");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1234567890123456.78", "0.1234567890123456789012", "1e-400"})
    void onlyADoubleThatAPersonChoseRounds(String number) throws IOException {
        Schema table = Schema.parse("chosen double, gained list<double>");
        var rounding = new Rounding(false, id -> id > 1);
        Reading reading = Reading.PLAIN.withRounding(rounding);

        assertThat(read(
                        JSONL,
                        "{\"chosen\":" + number + ",\"gained\":[0.30000000000000004,0.10000000000000001,0]}",
                        table.toString(),
                        PLAIN,
                        reading))
                .contains("[0.30000000000000004,0.1,0.0]");
        assertThatThrownBy(() -> read(JSONL, "{\"gained\":[" + number + "]}", table.toString(), PLAIN, reading))
                .hasMessageContaining("would be rounded");
        assertThatThrownBy(() -> RowBatch.builder(table, rounding).addRow(1, List.of(new BigDecimal(number))))
                .hasMessageContaining("would be rounded");
    }

    @Test
    void zstdIsReadToItsEndAndOtherKindsAreNamed() throws IOException {
        byte[] packed = Zstd.compress("id\n1\n2\n".getBytes(UTF_8));
        Schema table = Schema.parse("id long");

        assertThat(Inputs.read(CSV, packed, table).rowCount()).isEqualTo(2);
        for (int length : new int[] {packed.length - 1, packed.length + 1}) {
            assertThatThrownBy(() -> Inputs.read(CSV, Arrays.copyOf(packed, length), table))
                    .hasMessageContaining("cut short or damaged");
        }
        assertThatThrownBy(() -> Inputs.read(CSV, "BZh91AY&SY", table)).hasMessageContaining("bzip2");
    }

    private static CsvOptions csv(@Nullable Boolean header, @Nullable Quoting quoting, @Nullable String nullText) {
        CsvOptions plain = CsvOptions.DEFAULTS;
        return new CsvOptions(
                UTF_8, 0, header, null, plain.notation(), quoting, nullText, plain.emptyRows(), plain.origin());
    }

    private static Reading reading(@Nullable BinarySpelling binary, @Nullable String index) {
        return new Reading(Defaults.NONE, null, binary, FrameIndex.parse(index), Rounding.USUAL, _ -> {});
    }

    /** The rows as JSON Lines. */
    private static String read(FileFormat format, String text, String columns, CsvOptions csv, Reading reading)
            throws IOException {
        List<RowBatch> batches = Inputs.drain(format.reader(in(text), Schema.parse(columns), csv, reading));
        return new String(Inputs.write(JSONL, RowBatch.concat(batches)), UTF_8);
    }

    private static InputStream in(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }
}
