package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.CSV;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.Notation;
import io.tidewater.formats.csv.Notation.DateOrder;
import io.tidewater.formats.csv.Notation.DecimalMark;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
    private static final Schema SCHEMA = Schema.parse("id long not null, name string, day date");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,name,day\n1,Ann,2024-01-31\n2,Bo,\n",
                "\uFEFF\"id\",\"name\",\"day\"\r\n\"1\",\"Ann\",\"2024-01-31\"\r\n\"2\",\"Bo\",\"\"",
                "ID ;Name ;Day \r1;Ann;2024/01/31\r2;Bo;NA\r",
                "sep=;\nid;name;day\n1;Ann;2024-01-31\n2;Bo;\n",
                "day\tname\tid\n2024-01-31\tAnn\t1.0\n\tBo\t2\n",
                "id, name, day\n1, \"Ann\", 2024-01-31\n2, Bo, \n",
                ",id,name,day\n0,1,Ann,2024-01-31\n7,2,Bo,\n",
                "\"\",\"id\",\"name\",\"day\"\n\"1\",1,\"Ann\",2024-01-31\n\"2\",2,\"Bo\",NA\n",
                "id,name,day\n1,Ann,31 Jan 2024\n2,Bo,\n",
                "\nid,name,day,\n1,Ann,2024-01-31,\n  \n,,,\n2,Bo,,\n,,,\n\n"
            })
    void aFileSavedAnotherWayGivesTheSameRows(String text) throws IOException {
        assertThat(Inputs.read(CSV, text, SCHEMA).rows())
                .hasToString("[{id=1, name=Ann, day=2024-01-31}, {id=2, name=Bo, day=null}]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            id,name/1,"a/b"/x,c          | line 4, column "id": "x" is not a valid long
            id,day/1,01.02.2024          | line 2, column "day": "01.02.2024" is not a valid date (write it like 2024-01-31)
            id;name/1.000;a              | may mark decimals or thousands
            id,name/,a                   | line 2, column "id": a value is required
            id,colour/1,red              | line 1, column "colour": the table has no such column; it has id, name, day
            name/a                       | line 1, column "id": the table requires this column
            id,ID/1,2                    | the name appears twice
            Sales report//id,name/1,a    | --skip-lines
            ,id/2024-01-31,1             | index=False
            id,day/1,31.01.2024          | --date-order
            id,name/1,Smith, Ann         | line 2: value 3, " Ann", has no column name above it
            id,name/1                    | line 2: the row has 1 values, and the header 2 columns
            id,name/1,"Ann/2,Bo/         | line 2: not valid CSV
            id, name/1, "Ann/2, Bo/      | line 2: not valid CSV
            /                            | the input is empty
            """)
    void aFaultIsNamedWithItsLine(String lines, String message) {
        assertThatThrownBy(() -> Inputs.read(CSV, lines.replace('/', '\n'), SCHEMA))
                .hasMessageContaining(message);
    }

    @Test
    void anotherEncodingIsRefusedRatherThanMisread() {
        assertThatThrownBy(() -> Inputs.read(CSV, "id,name\n1,Zoë\n".getBytes(ISO_8859_1), SCHEMA))
                .hasMessageContaining("--encoding");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DMY | COMMA | 1.234,5 | 1.2.2024 15:04      | 1.000
            DMY | COMMA | 1 234,5 | 01-02-2024 15:04:00 | 1000
            MDY | POINT | 1,234.5 | 2/1/2024 3:04 PM    | 1,000
            MDY | POINT | 1234.50 | 2024-02-01 15:04    | 1000
            """)
    void aDeclaredNotationIsInferredAndRead(DateOrder order, DecimalMark mark, String amount, String at, String count)
            throws IOException {
        byte[] file = "Sales\n\nwho;amount;at;count\nZoë 1,5;%s;%s;%s\n"
                .formatted(amount, at, count)
                .getBytes(ISO_8859_1);
        var options = new CsvOptions(ISO_8859_1, 2, new Notation(order, mark));

        Schema schema = CSV.inferSchema(new ByteArrayInputStream(file), options, Reading.PLAIN);

        assertThat(schema).hasToString("who string, amount double, at timestamp, count long");
        assertThat(read(file, schema, options))
                .hasToString("[{who=Zoë 1,5, amount=1234.5, at=2024-02-01T15:04, count=1000}]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            double    | 1.5
            double    | 0.500
            double    | 1,234.5
            long      | 12.34
            date      | 01/31/2024
            timestamp | 31/01/2024 13:00 PM
            """)
    void aValueInAnotherNotationStaysTextOrIsRefusedByItsLine(String type, String value) throws IOException {
        byte[] file = ("Title\nv;w\n" + value + ";\n").getBytes(ISO_8859_1);
        var options = new CsvOptions(ISO_8859_1, 1, new Notation(DateOrder.DMY, DecimalMark.COMMA));

        assertThat(CSV.inferSchema(new ByteArrayInputStream(file), options.assumingHeader(), Reading.PLAIN))
                .hasToString("v string, w string");
        assertThatThrownBy(() -> read(file, Schema.parse("v " + type + ", w string"), options))
                .hasMessageStartingWith("line 3, column \"v\"");
    }

    @Test
    void addressesAreNotTakenForGroupedThousands() throws IOException {
        byte[] file = "host;bytes\n192.168.100.200;1.100.200.100\n10.100.255.101;1.100.200.256\n".getBytes(ISO_8859_1);
        var options = new CsvOptions(ISO_8859_1, 0, new Notation(null, DecimalMark.COMMA));

        assertThat(CSV.inferSchema(new ByteArrayInputStream(file), options, Reading.PLAIN))
                .hasToString("host string, bytes long");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-8"})
    void aByteOrderMarkNamesTheEncoding(String encoding) throws IOException {
        var options = new CsvOptions(ISO_8859_1, 0, CsvOptions.DEFAULTS.notation());

        assertThat(read("\uFEFFid\tname\r\n1\tZoë\r\n".getBytes(Charset.forName(encoding)), SCHEMA, options))
                .hasToString("[{id=1, name=Zoë, day=null}]");
    }

    private static Object read(byte[] file, Schema schema, CsvOptions options) throws IOException {
        return RowBatch.concat(Inputs.drain(CSV.reader(new ByteArrayInputStream(file), schema, options, Reading.PLAIN)))
                .rows();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-02-29T23:59:58", "2024-02-29 23:59:58.1", "0001-01-01T00:00:00.000009", "2024-02-29T23:59:58.12Z",
                "2023-02-29T23:59:58", "2024-02-29T24:00:00", "2024-02-29T23:59:58.", "2024-02-29T23:59:58.1234567",
                "2024-02-29T23:59:58.Z", "2024-02-29T23:59:5Z", "2024-02-29T23:59:58+02"
            })
    void aTimeReadsTheSameWithHyphensAsWithSlashes(String time) {
        for (String type : List.of("timestamp", "timestamptz")) {
            assertThat(timeOrRefusal(time, type)).isEqualTo(timeOrRefusal(time.replace('-', '/'), type));
        }
    }

    private static Object timeOrRefusal(String time, String type) {
        try {
            return Inputs.read(CSV, "v\n" + time, Schema.parse("v " + type)).rows();
        } catch (IOException | TidewaterException e) {
            return "refused";
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id,name/1,a/2,b/  | 2 | []
            id,name/1,a/2,b   | 1 | [3 [id,name, 2,b]]
            id;name/1;a/2;b,c | 1 | [3 [id,name, 2,"b,c"]]
            id,name/1,a/2     | 1 | [3 []]
            id,name/1,a/2,"b  | 1 | [3 []]
            id,name/1,a/2,"b/c | 1 | [3 []]
            """)
    void aLastLineWithoutItsBreakIsHandedBack(String lines, int rows, String heard) throws IOException {
        var unended = new ArrayList<String>();
        CsvOptions plain = CsvOptions.DEFAULTS;
        var options = new CsvOptions(
                ISO_8859_1,
                0,
                null,
                null,
                plain.notation(),
                null,
                null,
                plain.emptyRows(),
                new CsvOptions.Origin(null, false, last -> unended.add(last.line() + " " + last.asInput())));

        for (String lineBreak : List.of("\n", "\r\n", "\r")) {
            unended.clear();
            assertThat((List<?>) read(lines.replace("/", lineBreak).getBytes(ISO_8859_1), SCHEMA, options))
                    .hasSize(rows);
            assertThat(unended).hasToString(heard);
        }
    }

    @Test
    void aTimeWithNanosecondsIsRefusedForThem() {
        assertThatThrownBy(() -> Inputs.read(CSV, "v\n2024-01-31 10:00:00.123456789", Schema.parse("v timestamp")))
                .hasMessageContaining("has nanoseconds");
    }

    @Test
    void textIsKeptExactly() throws IOException {
        RowBatch rows = Inputs.read(CSV, "id,name\n1,NA\n2, a \n3,\"\"\n4,\n", SCHEMA);

        assertThat(rows.rows()).extracting(row -> row.get("name")).containsExactly("NA", " a ", "", null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1/-2/NA                               | long
            10001/00501                           | string
            +442079460000                         | string
            12E3/45E6                             | string
            1/2.5/1e-07/NaN                       | double
            9007199254740993/0.5                  | decimal(38,1)
            89014103211118510720                  | decimal(38,0)
            0.12345678901234567891                | decimal(38,20)
            0.10000000000000001/2.9999999999999999e-22 | double
            1.000000000000000056e-01/2.500000000000000000e+00 | double
            12345678901234568/2.9999999999999999e-22 | double
            12345678901234567/2.9999999999999999e-22 | string
            999999999999999/0.1                   | double
            -0.5/00.5                             | string
            1./2                                  | string
            TRUE/false                            | boolean
            2024-01-31                            | date
            31 Jan 2024/01-Feb-2024               | date
            2024-02-30                            | string
            2024-01-31/2024-01-31 10:00           | timestamp
            2024-01-31T10:00:00+02:00             | timestamptz
            2024-01-31T10:00:00Z/2024-01-31 10:00 | string
            NA                                    | string
            """)
    void inferenceChoosesATypeThatKeepsEveryValue(String values, String type) throws IOException {
        String text = "v\n" + values.replace('/', '\n');

        Schema schema = Inputs.inferAsTold(CSV, text);

        assertThat(schema).hasToString("v " + type);
        assertThat(Inputs.read(CSV, text, schema).rowCount()).isEqualTo(values.split("/", -1).length);
    }

    @Test
    void inferenceDoesNotTakeATitleOrARowForTheHeader() {
        assertThatThrownBy(() -> Inputs.infer(CSV, "Sales\nid;name\n1;Ann\n"))
                .hasMessageStartingWith("line 1: this looks like a title");
        assertThatThrownBy(() -> Inputs.infer(CSV, "1,Ann\n2,Bo\n"))
                .hasMessageStartingWith("line 1: nothing shows whether this line");
    }

    @Test
    void inferenceSaysWhyNumbersAndDatesStayText() throws IOException {
        String text = "id;amount;day;name\n1;12;31/01/2024;Ann\n2;1,5;01/02/2024;Bo 2\nTotal;13,5;;\n";
        var notes = new ArrayList<String>();

        CSV.inferSchema(
                new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
                CsvOptions.DEFAULTS.assumingHeader(),
                Reading.PLAIN.withNotes(notes::add));

        assertThat(notes)
                .containsExactly(
                        "column \"id\" is text, to keep \"Total\" on line 4 as it is",
                        "column \"amount\" is text, to keep \"1,5\" on line 3 as it is (or give --decimal-mark comma or point)",
                        "column \"day\" is text, to keep \"31/01/2024\" on line 2 as it is (or give --date-order dmy or mdy)");
    }

    @Test
    void inferenceHeedsTheLastRow() throws IOException {
        assertThat(Inputs.inferAsTold(CSV, "zip\n" + "10001\n".repeat(100_000) + "00501\n"))
                .hasToString("zip string");
    }
}
