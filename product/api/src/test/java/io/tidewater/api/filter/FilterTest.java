package io.tidewater.api.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilterTest {
    private static final Schema SCHEMA = Schema.parse(
            "n int, \"page url\" string, x double, p decimal(30,2), ok boolean, at timestamptz, b binary, u uuid, tags list<int>");

    private static final RowBatch ROWS = RowBatch.builder(SCHEMA)
            .addRow(
                    1,
                    "it's",
                    -0.0,
                    -5,
                    true,
                    Instant.parse("2024-01-31T10:00:00Z"),
                    new byte[] {1},
                    new UUID(0, 1),
                    List.of())
            .addRow(
                    2,
                    "é",
                    Double.NaN,
                    0.25,
                    false,
                    Instant.parse("2024-02-01T00:00:00Z"),
                    new byte[] {-1},
                    new UUID(-1, 0),
                    null)
            .addRow(Map.of())
            .build();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            n = 1                                       | [0]
            N <> 1                                      | [1]
            not n = 1                                   | [1]
            n > 1.5                                     | [1]
            n <= 1.5                                    | [0]
            n is null or n = 2 and ok                   | [2]
            (n is null or n = 2) and not ok             | [1]
            not (n = 1 and tags is not null)            | [1, 2]
            n in (7, 2, -3)                             | [1]
            n not in (7, 2)                             | [0]
            n not between 2 and 9                       | [0]
            "page url" = 'it''s'                        | [0]
            `page url` > 'z'                            | [1]
            x = 0                                       | [0]
            x > 1e300                                   | [1]
            x = 'NaN'                                   | [1]
            p < 0.25                                    | [0]
            p >= -5                                     | [0, 1]
            ok = FALSE                                  | [1]
            at < '2024-02-01'                           | [0]
            at = timestamp '2024-01-31 12:00+02:00'     | [0]
            b > x'7f'                                   | [1]
            u = '00000000-0000-0000-0000-000000000001'  | [0]
            """)
    void keepsTheRowsForWhichItIsTrue(String filter, String rows) {
        assertThat(Arrays.toString(Filter.parse(filter, SCHEMA).matchingRows(ROWS)))
                .isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            n = 1 and m = 2    | at character 11: no column "m": the columns are n, "page url", x
            n = null           | write IS NULL
            n = 3000000000     | at character 5: "3000000000" does not fit in int
            n = 2024-01-31     | expected a value of type int
            "page url" = "a"   | 'single quotes'
            at > '31/01/2024'  | is not a valid timestamptz
            tags = 1           | the only tests for a list
            (n = 1             | expected ")", found the end
            n = 1 n = 2        | expected AND or OR
            """)
    void saysWhatIsWrongAndWhere(String filter, String message) {
        assertThatThrownBy(() -> Filter.parse(filter, SCHEMA)).hasMessageContaining(message);
    }

    @Test
    void depthIsLimitedButLengthCostsNoStack() {
        assertThatThrownBy(() -> Filter.parse("(".repeat(100_000), SCHEMA)).hasMessageContaining("nested at most");
        assertThat(Filter.parse("n = 5 or ".repeat(50_000) + "n = 2", SCHEMA).matchingRows(ROWS))
                .containsExactly(1);
    }

    @Test
    void needsOnlyTheColumnsThatItNames() {
        Filter filter = Filter.parse("ok or not n in (1, 3)", SCHEMA);

        assertThat(filter.fields()).extracting(Field::name).containsExactly("ok", "n");
        assertThat(filter.apply(ROWS.project(new Schema(List.copyOf(filter.fields()))))
                        .rowCount())
                .isEqualTo(2);
    }
}
