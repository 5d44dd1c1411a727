package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A value that throws while it is read leaves nothing for the next row to inherit. */
class HalfRowTest {
    private static final List<Long> THROWS_AT_ITS_SECOND = new AbstractList<>() {
        @Override
        public Long get(int index) {
            return Long.parseLong(List.of("2", "x").get(index));
        }

        @Override
        public int size() {
            return 2;
        }
    };

    @Test
    void aRowThatThrowsAnythingLeavesNoTrace() {
        var rows = RowBatch.builder(Schema.parse("id long, parts list<long>, amount long"));

        assertThatThrownBy(() -> rows.addRow(2L, THROWS_AT_ITS_SECOND, 200L)).isInstanceOf(NumberFormatException.class);
        rows.addRow(3L, List.of(3L), 300L);
        assertThatThrownBy(() -> rows.addRow(4L, List.of(4L), "bad")).isInstanceOf(BadRowException.class);

        assertThat(rows.build().rows()).isEqualTo(List.of(Map.of("id", 3L, "parts", List.of(3L), "amount", 300L)));
    }

    @Test
    void norDoesAValueThatIsAppendedToItsColumn() {
        var rows = RowBatch.builder(Schema.parse("parts list<long>"));

        assertThatThrownBy(() -> rows.column(0).append(THROWS_AT_ITS_SECOND)).isInstanceOf(NumberFormatException.class);
        rows.column(0).append(List.of(3L));

        assertThat(rows.build().rows()).isEqualTo(List.of(Map.of("parts", List.of(3L))));
    }
}
