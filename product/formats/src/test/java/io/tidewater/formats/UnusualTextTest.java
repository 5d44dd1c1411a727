package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.CSV;
import static io.tidewater.formats.FileFormat.JSONL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.context.FolderValues;
import io.tidewater.formats.csv.CsvOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Odd values are stored as they are, or refused. */
class UnusualTextTest {
    private static final Schema TEXT = Schema.parse("s string");

    @ParameterizedTest
    @ValueSource(strings = {"s\nSmith,\n", "s\n,\n"})
    void aSeparatorThatMayBelongToTheOnlyValueIsRefused(String text) {
        assertThatThrownBy(() -> Inputs.read(CSV, text, TEXT)).hasMessageContainingAll("line 2", "quote the value");
    }

    @Test
    void spacesMakeARowOnlyInAColumnOfText() throws IOException {
        assertThat(Inputs.read(CSV, "s,n\n , \n, \n", Schema.parse("s string, n long"))
                        .rows())
                .hasToString("[{s= , n=null}]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u00c0\u00af", "\u00e0\u0080\u0080"})
    void jsonThatIsNotUtf8IsRefused(String overlong) {
        byte[] json = ("{\"s\": \"" + overlong + "\"}").getBytes(ISO_8859_1);

        assertThatThrownBy(() -> Inputs.read(JSONL, json, TEXT)).hasMessageContaining("not valid UTF-8");
        assertThatThrownBy(() -> RowFormats.decode(RowFormat.JSONL, json, TEXT))
                .hasMessageContaining("not valid UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void jsonMayStartWithAByteOrderMark(String encoding) throws IOException {
        byte[] json = "\uFEFF{\"s\": \"Zoë\"}".getBytes(Charset.forName(encoding));

        assertThat(Inputs.read(JSONL, json, TEXT).get(0, "s")).isEqualTo("Zoë");
    }

    @Test
    void aFolderGivesABinaryColumnItsOwnBytes() throws IOException {
        assertThat(under("k=abcd", "binary").get(0, "k")).isEqualTo("abcd".getBytes(ISO_8859_1));
        assertThat(under("k=caf%E9", "binary").get(0, "k")).isEqualTo("café".getBytes(ISO_8859_1));
    }

    @Test
    void aFolderThatIsNotTextCannotGiveAString() throws IOException {
        assertThat(under("k=caf%C3%A9+%", "string").get(0, "k")).isEqualTo("café+%");
        assertThatThrownBy(() -> under("k=caf%E9", "string")).hasMessageContainingAll("UTF-8", "k=caf%E9");
    }

    private static RowBatch under(String folder, String type) throws IOException {
        Schema table = Schema.parse("n long, k " + type);
        var values = new FolderValues(List.of(Path.of("/", folder, "rows.csv")));
        var reading = Reading.PLAIN.withDefaults(values.defaultsFor(table));
        var file = new ByteArrayInputStream("n\n1\n".getBytes(ISO_8859_1));
        return Inputs.drain(CSV.reader(file, table, CsvOptions.DEFAULTS, reading))
                .getFirst();
    }
}
