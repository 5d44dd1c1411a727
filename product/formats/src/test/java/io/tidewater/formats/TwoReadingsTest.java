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
    @ValueSource(strings = {"a,b,\tc\n1,2,\t3\n", "a,b,c\t\n1,2,3\t\n", "a\t,b,c\n1\t,2,3\n"})
    void aStrayTabDoesNotWin(String text) throws IOException {
        assertThat(Inputs.infer(CSV, text).size()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ann,007\nbo,8\n",
                "ann,00501,00502\nbo,00601,00777\n",
                "ann,5\nbo,00502\n",
                "ann,01/02/2024\nbo,03/02/2024\n",
                "ann,1.5,NA\nbo,2.5,7\n",
                "ann,$900,-5%\nbo,\"$1,200.50\",7%\n",
                "ann,NA\nbo,00502\n",
                "ann,03,11,07\nbo,04,10,09\n",
                "ann,NA\nbo,NA\n"
            })
    void aFirstLineThatIsSpeltLikeItsRowsIsNoHeader(String text) {
        assertThatThrownBy(() -> Inputs.infer(CSV, text)).hasMessageContainingAll("line 1", "--header or --no-header");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "product,01,02\nnuts,1,2\n",
                "place,00,06,12,18\nOslo,1,2,3,4\n",
                "product,10,11,12,01,02\nnuts,1,2,3,4,5\n",
                "product,11,12,01\nnuts,1,2,3\n",
                "product,01,02,04\nnuts,1,2,3\n",
                "region,2024-01,2024-02\nnorth,12%,14%\n",
                "region,2019,2024\nnorth,$900,\"$1,400\"\n",
                "town,0-17,18-64,65+\nOslo,21%,60%,19%\n",
                "team,2022/23,2023/24\nreds,12-4,10-6\n",
                "product,2024-01\nnuts,1\n",
                "product,01/02/2024,01/03/2024\nnuts,1,2\n",
                "product,NA,EU\nnuts,1,2\n",
                "zip,01\n00501,5\n",
                "0,1\nann,00501\n",
                "name,1\nann,yes please\n",
                "name,NA\n"
            })
    void andLabelsAreOneWhenTheUserSaysSo(String text) throws IOException {
        assertThat(String.join(",", Inputs.inferAsTold(CSV, text).names()))
                .isEqualTo(text.substring(0, text.indexOf('\n')));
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
        var options = new CsvOptions(
                UTF_8, 0, null, null, plain.notation(), quoting, null, plain.emptyRows(), plain.origin());
        return RowBatch.concat(Inputs.drain(
                CSV.reader(new ByteArrayInputStream(text.getBytes(UTF_8)), TITLES, options, Reading.PLAIN)));
    }
}
