package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.JSONL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One JSON object may be a row, or a whole frame. */
class PandasJsonTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'n':{'0':1,'1':null},'s':{'0':'a\\'b','1':'é'}}",
                " {\n 'n': {'3': 1, '8': null},\n 's': {'3': 'a\\'b', '8': 'é'}\n}\n",
                "{'0':{'n':1,'s':'a\\'b'},'1':{'n':null,'s':'é'}}",
                "{'columns':['n','s'],'index':[0,1],'data':[[1,'a\\'b'],[null,'é']]}",
                "{'columns':['n','s'],'data':[[1,'a\\'b'],[null,'é']]}",
                "{'schema':{'primaryKey':['index'],'pandas_version':'1.4.0'},'data':[{'index':0,'n':1,'s':'a\\'b'},{'index':1,'s':'é'}]}"
            })
    void everyOrientGivesTheFramesRows(String frame) throws IOException {
        String text = frame.replace('\'', '"');

        assertThat(Inputs.inferAsTold(JSONL, text)).hasToString("n long, s string");
        assertThat(rows(text, "n long, s string")).isEqualTo("[{n=1, s=a\"b}, {n=null, s=é}]");
        if (text.matches("(?s)\\W*n\\W.*")) {
            assertThatThrownBy(() -> rows(text, "n string, s string")).hasMessageContaining("may be one row");
        } else {
            assertThat(rows(text, "n string, s string")).isEqualTo("[{n=1, s=a\"b}, {n=null, s=é}]");
        }
    }

    @Test
    void aFrameMayBeLongerThanAnyBuffer() throws IOException {
        String cells = IntStream.range(0, 20_000)
                .mapToObj(n -> "\"" + n + "\":" + n)
                .collect(Collectors.joining(",", "{", "}"));

        var rows = Inputs.read(JSONL, "{\"a\":" + cells + ",\"b\":" + cells + "}", Schema.parse("a long, b long"));

        assertThat(rows.rowCount()).isEqualTo(20_000);
        assertThat(rows.row(19_999)).hasToString("{a=19999, b=19999}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"m":{"0":5}}                  | m map<int, int>                         | [{m={0=5}}]
            {"s":{"code":5}}               | s string                                | [{s={"code":5}}]
            {"s":{}}                       | s string                                | [{s={}}]
            {"s":{"404":5}}/               | s string                                | [{s={"404":5}}]
            {"s":{"0":5}}/{"s":"x"}        | s string                                | [{s={"0":5}}, {s=x}]
            {"a":{"k":1},"b":{"k":2}}/     | a string, b string                      | [{a={"k":1}, b={"k":2}}]
            {"columns":["x"],"data":[[1]]} | columns list<string>, data string       | [{columns=[x], data=[[1]]}]
            {"a":{},"b":{}}                | a long, b long                          | []
            """)
    void anObjectThatIsMeantAsARowStaysOne(String text, String columns, String expected) throws IOException {
        assertThat(rows(text.replace('/', '\n'), columns)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"n":{"1704067200000":1}} | n long             | reset_index()
            {"n":{"north":1}}         | n long             | reset_index()
            {"n":{"101":1}}           | id long, n long    | reset_index()
            {"s":{"404":5}}           | s string           | end a row with a line break
            {"a":{"k":1},"b":{"k":2}} | a string, b string | end a row with a line break
            {"l":{}}                  | l list<int>        | expected list<int>
            {"x":{"0":5,"1":6}}       | n long             | put a row inside [ ]
            [[1,2]]                   | a long, b long     | orient="records"
            {"t":{"0":1704067200000}} | t timestamp        | --epoch-unit
            """)
    void whatWouldBeLostOrHasTwoReadingsIsRefused(String text, String columns, String cause) {
        assertThatThrownBy(() -> Inputs.read(JSONL, text, Schema.parse(columns)))
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "\n", "\r\n"})
    void whatMayBeOneRowIsNeverStoredAsSeveral(String space) throws IOException {
        String value = "{\"0\":5,\"1\":6}";
        for (String row : List.of("{\"s\":" + value + "}" + space, "{" + space + "\"s\":" + value + "}" + space)) {
            assertThatThrownBy(() -> rows(row, "s string")).hasMessageContaining("put a row inside [ ]");
            assertThat(rows("[" + row + "]", "s string")).isEqualTo("[{s=" + value + "}]");
        }
        assertThatThrownBy(() -> rows("{\"s\":" + value + ",\"m\":" + value + "}" + space, "s string, m map<int, int>"))
                .hasMessageContaining("put a row inside [ ]");
    }

    /** A file and a request's body give the same. */
    private static String rows(String text, String columns) throws IOException {
        Schema schema = Schema.parse(columns);
        var ofFile = Inputs.read(JSONL, text, schema);
        assertThat(RowFormats.decode(RowFormat.JSONL, text.getBytes(UTF_8), schema))
                .isEqualTo(ofFile);
        return ofFile.rows().toString();
    }
}
