package io.tidewater.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.Conversion;
import io.tidewater.formats.batch.Reading;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConversionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            long                           | 7                     | int              | 7
            double                         | 7.0                   | long             | 7
            double                         | 0.1                   | decimal(5,2)     | 0.10
            string                         | "2024-01-31"          | date             | 2024-01-31
            timestamp                      | "2024-01-31 00:00"    | date             | 2024-01-31
            timestamp                      | "2024-01-31 10:00"    | timestamptz      | 2024-01-31T10:00:00Z
            string                         | null                  | struct<a int>    | null
            list<string>                   | []                    | list<long>       | []
            struct<B long, a long>         | {"a": 1, "B": 2}      | struct<a int, b int, c int> | {a=1, b=2, c=null}
            list<struct<value long, key string>> | [{"key": "a", "value": 1}] | map<string, int> | {a=1}
            """)
    void aValueThatFitsChangesType(String from, String value, String to, String expected) throws IOException {
        assertThat(String.valueOf(convert(from, value, to).get(0, "v"))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            long         | 3000000000          | int                 | row 1, column "v": "3000000000" does not fit in int
            double       | 7.5                 | long                | "7.5" does not fit in long
            double       | 1e300               | float               | does not fit in float
            timestamp    | "2024-01-31 10:00"  | date                | is not a valid date
            timestamptz  | "2024-01-31 10:00Z" | timestamp           | the input has timestamptz, and the table has timestamp
            long         | 501                 | date                | the input has long, and the table has date
            binary       | "/w=="              | string              | row 1, column "v": the text is not valid UTF-8
            long         | null                | long not null       | row 1, column "v": a value is required
            list<long>   | [1, 2, null]        | list<long not null> | row 1, column "v.element": a value is required
            list<struct<key int>> | [{"key": 1}, {"key": 1}] | map<int, int> | the key "1" appears twice
            """)
    void aValueThatWouldChangeIsRefused(String from, String value, String to, String message) {
        assertThatThrownBy(() -> convert(from, value, to)).hasMessageContaining(message);
    }

    @Test
    void rowsAreCountedFromTheStartOfTheFile() {
        Schema source = Schema.parse("v long");
        RowBatch good = RowBatch.builder(source).addRow(1).addRow(2).build();
        RowBatch bad = RowBatch.builder(source).addRow(3).addRow(1L << 40).build();
        BatchReader reader = BatchReader.converting(
                new ArrayDeque<>(List.of(good, bad))::poll, Schema.parse("v int"), Reading.PLAIN);

        assertThatThrownBy(() -> Inputs.drain(reader)).hasMessageStartingWith("row 4, column \"v\"");
    }

    @Test
    void anIndexWithoutANameIsLeftOutOnlyIfItNumbersTheRows() {
        Schema target = Schema.parse("v long");
        RowBatch numbered = RowBatch.builder(Schema.parse("v long, __index_level_0__ long"))
                .addRow(5, 2)
                .build();
        RowBatch labelled = RowBatch.builder(Schema.parse("v long, __index_level_0__ string"))
                .addRow(5, "north")
                .build();

        assertThat(Conversion.byName(numbered, target).rows()).hasToString("[{v=5}]");
        assertThat(Conversion.byName(numbered, numbered.schema())).isEqualTo(numbered);
        assertThatThrownBy(() -> Conversion.byName(labelled, target)).hasMessageContaining("reset_index()");
    }

    private static RowBatch convert(String from, String value, String to) throws IOException {
        RowBatch source = Inputs.read(FileFormat.JSONL, "{\"v\": " + value + "}", Schema.parse("v " + from));
        return Conversion.byName(source, Schema.parse("v " + to));
    }
}
