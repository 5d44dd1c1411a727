package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans and deletes by the fields of structs. */
class NestedFiltersTest {
    private TestTable table = new TestTable("n int, user struct<id: long, name: string>");

    /** Each row has a file of its own, which statistics alone may rule in or out. One more file has them all. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFieldPassesTheSameRowsAsAColumnWithItsValues(boolean required) {
        for (Field column : Rows.PRIMITIVES.fields()) {
            var inner = new Type.Struct(
                    List.of(Field.optional("other", Type.INT), new Field(0, "x", column.type(), required)));
            table = new TestTable(Schema.of(Field.optional("a", new Type.Struct(List.of(Field.optional("b", inner))))));
            var values = new ArrayList<Object>(Rows.edgesOf(column.type()));
            if (!required) {
                values.add(null);
            }
            var structs = new ArrayList<Object>();
            values.forEach(value -> structs.add(Map.of("b", Collections.singletonMap("x", value))));
            structs.addAll(Arrays.asList(Map.of(), null));
            values.addAll(Arrays.asList(null, null));
            RowBatch flat = Rows.of(new Schema(List.of(column)), values.size(), i -> values.subList(i, i + 1));
            RowBatch rows = Rows.of(table.schema(), structs.size(), i -> structs.subList(i, i + 1));
            table.commit(IntStream.rangeClosed(0, structs.size())
                    .mapToObj(i -> table.merge(0, 1, i == structs.size() ? rows : rows.slice(i, i + 1)))
                    .toArray(Merge[]::new));

            Schema schema = table.schema();
            List<Filter> nested = Filters.of(schema.fieldAt("a"), schema.fieldAt("a.b"), schema.fieldAt("a.b.x"));
            List<Filter> plain = Filters.of(column);
            for (int i = 0; i < nested.size(); i++) {
                Filter filter = nested.get(i);
                long expected = 2L * plain.get(i).matchingRows(flat).length;
                var removal = new TableChange.Remove(table.startSifting(Removal.of(filter), true), null);
                assertThat(table.count(List.of(), filter)).as("%s", filter).isEqualTo(expected);
                assertThat(Futures.await(table.begin(removal)).removedRows())
                        .as("%s", filter)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void aDeleteSparesRowsWhoseFieldIsNullInAFileThatOtherwiseMatches() {
        append(Map.of("id", 7L), Map.of("name", "no id"));

        assertThat(table.delete("user.id = 7")).isEqualTo(1);

        assertThat(table.rows()).singleElement().asString().contains("no id");
    }

    @Test
    void filesThatCannotMatchAreNotOpened() {
        append(Map.of("id", 1L), Map.of("id", 2L));
        table.store.reads.clear();

        assertThat(table.rows("user.id = 7")).isEmpty();

        assertThat(table.store.reads).noneMatch(read -> read.toString().contains(".parquet"));
    }

    @Test
    void theOtherFieldsOfAStructAreNotFetched() {
        table = new TestTable("n int, user struct<photo: binary, id: long>");
        var random = new Random(1);
        table.append(Rows.of(table.schema(), 2000, i -> {
            byte[] photo = new byte[1000];
            random.nextBytes(photo);
            return List.of(i, List.of(photo, 2L * i));
        }));
        table.store.forgetReads();

        assertThat(Rows.asText(table.scan(table.schema().select(List.of("n")), "user.id = 8")))
                .hasSize(1);
        assertThat(table.delete("user.id = 7")).isZero();

        assertThat(table.store.bytesRead).isLessThan(500_000);
    }

    @Test
    void aFieldIsNullInFilesFromBeforeIt() {
        append(Map.of("id", 1L), null);
        table.alter(table.schema().addColumn("user.age", Type.INT));
        append(Map.of("id", 2L, "age", 30));

        assertThat(table.rows("user.age = 30")).hasSize(1);
        assertThat(table.delete("user.age is null and user is not null")).isEqualTo(1);
        assertThat(table.delete("user.age is null")).isEqualTo(1);
        assertThat(table.rows("user.id = 2")).isEqualTo(table.rows()).hasSize(1);
    }

    @Test
    void aDeleteOutlivesChangesToTheOtherFieldsOfItsStruct() {
        append(Map.of("id", 7L), Map.of("id", 8L));
        var removal = Removal.of(Filter.parse("user.id = 7", table.schema()));
        table.alter(table.schema().addColumn("user.age", Type.INT));
        append(Map.of("id", 7L, "age", 30), Map.of("id", 9L));

        assertThat(table.sift(removal, true)).isEqualTo(2);
    }

    @Test
    void aDeleteStopsIfItsOwnFieldChanges() {
        table = new TestTable("n int, user struct<id: int>");
        append(Map.of("id", 7), Map.of("id", 8));
        var removal = Removal.of(Filter.parse("user.id = 7", table.schema()));
        table.alter(table.schema().widen("user.id", Type.LONG));

        assertThatThrownBy(() -> table.sift(removal, true)).extracting("code").isEqualTo(ErrorCode.SCHEMA_CONFLICT);
    }

    private void append(Object... users) {
        table.append(Rows.of(table.schema(), users.length, i -> Arrays.asList(i, users[i])));
    }
}
