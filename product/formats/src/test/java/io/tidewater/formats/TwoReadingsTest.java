package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.CSV;
import static io.tidewater.formats.FileFormat.JSONL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.CsvOptions.Quoting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that a reader could take in two ways. */
class TwoReadingsTest {
    private static final Schema TITLES = Schema.parse("id long, title string, n long");

    @ParameterizedTest
    @ValueSource(strings = {"\t", "|"})
    void quotesThatTakeInRowsAreRefused(String separator) {
        for (String rows : new String[] {"1,\"Cut,1\n2,Plain,2\n3,12\",3\n", "1,\",1\r\n2,\",2\r\n"}) {
            String text = ("id,title,n\n" + rows).replace(",", separator);

            assertThatThrownBy(() -> Inputs.read(CSV, text, TITLES)).hasMessageContainingAll("line 2", "--quoting");
            assertThatThrownBy(() -> Inputs.infer(CSV, text)).hasMessageContainingAll("line 2", "--quoting");
        }
    }

    @Test
    void aQuotedValueMayStillHoldLinesAndTabs() throws IOException {
        assertThat(Inputs.read(CSV, "id\ttitle\tn\n1\t\"a\tb\nc\"\t1\n", TITLES).get(0, "title"))
                .isEqualTo("a\tb\nc");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", "\t "})
    void theCallerMaySayWhatQuotesAre(String separator) throws IOException {
        // The rat's second half is the character that stands in for no quote.
        String text = "id,title,n\n1,\"a,1\n2,🐀\",2\n".replace(",", separator);

        assertThat(read(text, Quoting.NONE).rows()).hasToString("[{id=1, title=\"a, n=1}, {id=2, title=🐀\", n=2}]");
        assertThat(read(text, Quoting.CSV).rowCount()).isEqualTo(1);
    }

    @Test
    void aTabWinsATieWithAComma() throws IOException {
        assertThat(Inputs.infer(CSV, "id\ttown, state\n1\tAustin, TX\n").names())
                .containsExactly("id", "town, state");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "2024-01-31 10:00:00,123"                         | timestamp
            "2024-01-31 10:00:00 "                            | timestamp
            "2024-01-31 10:00:00,123 +02:00"                  | timestamptz
            "2024-01-31 10:00:00,123"/"2024-01-31T10:00:00Z"  | string
            1e21/2                                            | double
            12E3                                              | double
            "12E3"                                            | string
            """)
    void inferenceReadsAValueAsTheLoadWill(String values, String type) throws IOException {
        String text = "{\"v\": " + values.replace("/", "}\n{\"v\": ") + "}";

        Schema schema = Inputs.infer(JSONL, text);

        assertThat(schema).hasToString("v " + type);
        assertThat(Inputs.read(JSONL, text, schema).rowCount()).isEqualTo(values.split("/", -1).length);
    }

    private static RowBatch read(String text, Quoting quoting) throws IOException {
        CsvOptions plain = CsvOptions.DEFAULTS;
        var options = new CsvOptions(UTF_8, 0, plain.notation(), quoting, null, plain.emptyRows(), null);
        return RowBatch.concat(Inputs.drain(
                CSV.reader(new ByteArrayInputStream(text.getBytes(UTF_8)), TITLES, options, Reading.PLAIN)));
    }
}
