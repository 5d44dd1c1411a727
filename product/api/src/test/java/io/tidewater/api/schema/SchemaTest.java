package io.tidewater.api.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.Limits;
import io.tidewater.api.table.PartitionTerm;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
    private static final String COLUMNS =
            "m map<string, list<int not null>>, \"a \"\"b\"\"\" struct<x decimal(9,2)>, id long not null";

    @Test
    void printsWhatItParses() {
        assertThat(Schema.parse(COLUMNS)).hasToString(COLUMNS);
        assertThat(Schema.parse("`a b`: BIGINT NOT NULL,c Array<text>"))
                .hasToString("\"a b\" long not null, c list<string>");
    }

    @Test
    void listsOfNamesAndOfTermsPartOnlyAtCommasOutsideQuotes() {
        assertThat(Lexer.names("key", " page url ,\"a, \"\"b\"\"\", 5\" disk,"))
                .containsExactly("page url", "a, \"b\"", "5\" disk");
        assertThatThrownBy(() -> Lexer.names("key", "\"a, b")).hasMessageContaining("never closed");
        assertThatThrownBy(() -> Lexer.names("key", "\"a\" b")).hasMessageContaining("expected a comma");
        assertThatThrownBy(() -> Lexer.names("key", " ")).hasMessageContaining("expected a column name");
        assertThat(PartitionTerm.split("\"a, b\" , bucket(4, \"c), d\"),day(at),"))
                .containsExactly("\"a, b\"", "bucket(4, \"c), d\")", "day(at)");
    }

    @Test
    void aPathIsNotTakenForANestedFieldsNewName() {
        Schema schema = Schema.parse("buyer struct<name string>");

        assertThatThrownBy(() -> schema.renameColumn("buyer.name", "buyer.surname"))
                .hasMessageContaining("without the path: \"surname\"");
        assertThat(schema.renameColumn("buyer.name", "no.")).hasToString("buyer struct<\"no.\" string>");
    }

    @Test
    void travelsAsIcebergsJsonWithIcebergsIds() throws IOException {
        Schema schema = Schema.parse(COLUMNS);

        assertThat(Wire.JSON.readTree(Wire.JSON.writeValueAsString(schema))).isEqualTo(Wire.JSON.readTree("""
                {"type": "struct", "fields": [
                  {"id": 1, "name": "m", "required": false, "type": {"type": "map", "key-id": 4, "key": "string",
                    "value-id": 5, "value-required": false,
                    "value": {"type": "list", "element-id": 6, "element": "int", "element-required": true}}},
                  {"id": 2, "name": "a \\"b\\"", "required": false, "type": {"type": "struct",
                    "fields": [{"id": 7, "name": "x", "required": false, "type": "decimal(9,2)"}]}},
                  {"id": 3, "name": "id", "required": true, "type": "long"}]}
                """));
        assertThat(Wire.CBOR.readValue(Wire.CBOR.writeValueAsBytes(schema), Schema.class))
                .isEqualTo(schema);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id lnog                       | at character 4: "lnog" is not a type
            id long url string            | at character 9: expected a comma or NOT NULL
            tags list<string              | expected ">", found the end
            "id long                      | never closed
            id long, ID int               | "ID" appears twice
            a struct<b int>, "a.b" int    | "a.b" appears twice
            id long, _deleted boolean     | "_deleted" has a name that Iceberg reserves
            p decimal(39,0)               | the precision is 1 to 38
            m map<list<int>, int>         | keys must be of a primitive type
            """)
    void saysWhatIsWrong(String columns, String message) {
        assertThatThrownBy(() -> Schema.parse(columns)).hasMessageContaining(message);
    }

    @Test
    void refusesWhatIsPastALimit() {
        List<Field> many = IntStream.rangeClosed(0, Limits.MAX_COLUMNS)
                .mapToObj(i -> Field.optional("c" + i, Type.INT))
                .toList();

        assertThat(Schema.of(many.subList(1, many.size())).size()).isEqualTo(Limits.MAX_COLUMNS);
        assertThatThrownBy(() -> Schema.of(many)).hasMessageContaining("at most 10000 columns");
        assertThatThrownBy(() -> Schema.parse("a " + "list<".repeat(100_000))).hasMessageContaining("nested at most");
        assertThatThrownBy(() -> Schema.parse("a".repeat(256) + " int")).hasMessageContaining("longer than 255");
    }

    @Test
    void aNewColumnTakesIdsThatWereNeverUsed() {
        Schema before = Schema.parse("tags list<string>, n int");

        Schema after = before.addColumn("more", Type.parse("list<int>")).widen("n", Type.LONG);

        after.checkEvolvesFrom(before);
        assertThat(after.field("more"))
                .isEqualTo(new Field(4, "more", new Type.ListOf(new Field(5, "element", Type.INT, false)), false));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n long                                 | cannot be dropped
            m long, p decimal(9,2)                 | cannot be dropped, moved or renamed
            n int, p decimal(9,2)                  | cannot change from long to int
            n long, p decimal(12,3)                | cannot change from decimal(9,2)
            n long not null, p decimal(9,2)        | whether it may be null
            n long, p decimal(9,2), q int not null | must allow nulls
            """)
    void refusesAChangeThatOldRowsWouldNotSurvive(String next, String message) {
        assertThatThrownBy(() -> Schema.parse(next).checkEvolvesFrom(Schema.parse("n long, p decimal(9,2)")))
                .hasMessageContaining(message);
    }

    @Test
    void refusesAnIdThatIsTaken() {
        Schema before = Schema.parse("tags list<string>");
        Schema clashing = new Schema(List.of(before.field(0), new Field(2, "n", Type.INT, false)));

        assertThatThrownBy(clashing::validate).hasMessageContaining("unique");
        assertThatThrownBy(() -> clashing.checkEvolvesFrom(before)).hasMessageContaining("above 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            c struct<a int>              | C.b         | c struct<a int, b long>
            c struct<d struct<a int>>    | c.d.page no | c struct<d struct<a int, "page no" long>>
            c list<struct<a int>>        | c.b         | c list<struct<a int, b long>>
            c list<struct<a int>>        | c.element.b | c list<struct<a int, b long>>
            c map<string, struct<a int>> | c.b         | c map<string, struct<a int, b long>>
            "x.y" struct<a int>          | `x.y`."b.c" | "x.y" struct<a int, "b.c" long>
            c int                        | "c.b"       | c int, "c.b" long
            """)
    void aPathAddsAFieldInsideItsStruct(String before, String path, String after) {
        Schema added = Schema.parse(before).addColumn(path, Type.LONG);

        assertThat(added).hasToString(after);
        added.checkEvolvesFrom(Schema.parse(before));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            c struct<a int>       | c.a       | c struct<a long>
            c list<int>           | c.element | c list<long>
            c list<struct<a int>> | c.a       | c list<struct<a long>>
            "c.a" int             | c.a       | "c.a" long
            """)
    void aPathWidensAFieldInsideItsParent(String before, String path, String after) {
        assertThat(Schema.parse(before).widen(path, Type.LONG)).hasToString(after);
    }

    @ParameterizedTest
    @CsvSource({"contxt.locale, no column \"contxt\"", "id.x, a long cannot", "context.a, twice", "No., quote"})
    void aPathThatLeadsToNoStructAddsNothing(String path, String reason) {
        assertThatThrownBy(() -> Schema.parse("id long, context struct<a int>").addColumn(path, Type.LONG))
                .hasMessageContaining(reason);
    }
}
