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
import org.junit.jupiter.params.provider.ValueSource;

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
    private static final RowBatch FLOATS = RowBatch.builder(Schema.parse("f float, d double"))
            .addRow(0f, 0.0)
            .addRow(0.1f, 0.1)
            .addRow(1f, 1.0)
            .addRow(0x1p24f, 0x1p53)
            .addRow(0x1p24f + 2, 0x1p53 + 2)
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            f < 16777217                          | [0, 1, 2, 3]
            f >= 16777217                         | [4]
            f >= '16777217'                       | [4]
            f > 0.99999999                        | [2, 3, 4]
            f <= 0.99999999                       | [0, 1]
            f between 1.00000001 and 16777217.5   | [3]
            f >= 1e-60                            | [1, 2, 3, 4]
            f <= -1e-60                           | []
            f <= 0.1                              | [0, 1]
            f > 0.10                              | [2, 3, 4]
            f = 0.10000000149011612               | [1]
            f in (0.100000001490116119384765625)  | [1]
            f in (-0.0, 16777216)                 | [0, 3]
            f < 3.40282351e38                     | [0, 1, 2, 3, 4]
            d < 9007199254740993                  | [0, 1, 2, 3]
            d >= 9007199254740993                 | [4]
            d > 0.99999999999999999999            | [2, 3, 4]
            d < 1e-400                            | [0]
            d <= 0.1                              | [0, 1]
            """)
    void aLiteralBetweenTwoFloatsIsTakenForNeither(String filter, String rows) {
        assertThat(Arrays.toString(Filter.parse(filter, FLOATS.schema()).matchingRows(FLOATS)))
                .isEqualTo(rows);
    }

    /** Python prints the smallest values with one digit, and Java with two. */
    @ParameterizedTest
    @ValueSource(strings = {"d != 5e-324", "d != -5e-324", "d != 1e-323", "f != 1e-45", "d != 4.9e-324"})
    void theShortestTextOfATinyValueMeansIt(String filter) {
        assertThat(Filter.parse(filter, FLOATS.schema()).matchingRows(FLOATS)).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d = 3e-324", "f = 16777217", "f != 1e-60", "f in (1, 0.99999999)", "d = 9007199254740993"})
    void equalityWithSuchALiteralIsRefused(String filter) {
        assertThatThrownBy(() -> Filter.parse(filter, FLOATS.schema())).hasMessageContaining("the nearest is");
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

    @Test
    void aNewNameStaysApartFromTheKeywordsBesideIt() {
        Schema then = Schema.parse("\"page url\" string, noturl string");
        Schema now = Schema.parse("url string, noturl string");

        assertThat(Filter.renamed("not\"page url\"='a' or\"page url\"is null", then, now))
                .isEqualTo("not url='a' or url is null");
    }

    @Test
    void soDoesAWidenedFloatsValue() {
        assertThat(Filter.restated("f between'0.1'and'0.3'", Schema.parse("f float"), Schema.parse("f double")))
                .isEqualTo("f between 0.10000000149011612 and 0.30000001192092896");
    }

    @Test
    void aDotLeadsIntoAStructUnlessItIsQuoted() {
        RowBatch rows = RowBatch.builder(Schema.parse("\"a.c\" int, a struct<b: int, \"x y\": boolean>"))
                .addRow(1, Map.of("b", 2, "x y", true))
                .addRow(2, null)
                .build();

        assertThat(Filter.parse("A.b = 2 and a.\"x y\"", rows.schema()).matchingRows(rows))
                .containsExactly(0);
        assertThat(Filter.parse("\"a.c\" = 2 and a.b is null", rows.schema()).matchingRows(rows))
                .containsExactly(1);
        assertThatThrownBy(() -> Filter.parse("a.c = 2", rows.schema()))
                .hasMessageContaining("at character 3: no column \"c\"");
        assertThatThrownBy(() -> Filter.parse("tags.element = 2", SCHEMA)).hasMessageContaining("tags is a list");
    }

    @Test
    void aPathFollowsRenamesOfItsStructAndItsField() {
        Schema then = Schema.parse("user struct<id: long, name: string>");
        Schema now = then.renameColumn("user.id", "a.b").renameColumn("user", "person");
        FieldPath path = Filter.parse("user.id = 1", then).paths().iterator().next();

        assertThat(Filter.renamed("user.id = 1 or user . name = 'x'", then, now))
                .isEqualTo("person.\"a.b\" = 1 or person . name = 'x'");
        assertThat(path.isUnchangedIn(now)).isFalse();
        assertThat(path.isAtMostRenamedIn(now)).isTrue();
        assertThat(path.isAtMostRenamedIn(now.renameColumn("person.name", "id")))
                .isFalse();
        assertThat(path.isAtMostRenamedIn(then.dropColumn("user.id"))).isFalse();
        assertThat(path.isUnchangedIn(then.dropColumn("user.name"))).isTrue();
    }
}
