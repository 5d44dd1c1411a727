package io.tidewater.api.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaHistoryTest {
    private static final Schema FIRST = Schema.parse("id long, c list<struct<a int, b int>>");

    @Test
    void aNewColumnNeverGetsTheIdOfADroppedOne() {
        Schema dropped = FIRST.dropColumn("c.b");

        Schema next = new SchemaHistory(List.of(FIRST, dropped)).withUnusedIds(dropped.addColumn("c.b", Type.INT));

        assertThat(next).hasToString(FIRST.toString());
        assertThat(next.allFields().map(Field::id)).containsExactly(1, 2, 3, 4, 6);
        assertThat(new SchemaHistory(List.of(FIRST, dropped, next)).replacedName(0))
                .contains("b");
    }

    @Test
    void aRenamedColumnsOldNameMayMoveWithoutLosingAValue() {
        Schema renamed = FIRST.renameColumn("c.a", "z.z");
        var history = new SchemaHistory(List.of(FIRST, renamed, renamed.addColumn("c.a", Type.STRING)));

        assertThat(renamed).hasToString("id long, c list<struct<\"z.z\" int, b int>>");
        assertThat(history.reassignedName(0)).contains("a");
        assertThat(history.replacedName(0)).isEmpty();
        assertThat(List.of(history.lastThatExtends(0), history.lastThatExtends(1)))
                .containsExactly(0, 2);
    }

    @Test
    void aWritersColumnsAreOptionalAndChangeNoType() {
        Schema brought = Schema.parse("ID string, c list<struct<a string, n long not null>>, top int not null");

        Schema joined = new SchemaHistory(List.of(FIRST)).with(brought);

        assertThat(joined).hasToString("id long, c list<struct<a int, b int, n long>>, top int");
        joined.checkEvolvesFrom(FIRST);
    }

    @Test
    void aFieldsNewNameIsNoPath() {
        assertThatThrownBy(() -> FIRST.renameColumn("c.a", "c.z")).hasMessageEndingWith("only its new name: \"z\"");
    }

    @Test
    void aListKeepsItsElement() {
        assertThatThrownBy(() -> Schema.parse("tags list<int>, id int").dropColumn("tags.element"))
                .hasMessageContaining("cannot have the field");
    }
}
