package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RowBatchTest {
    private static final Schema SCHEMA = Schema.parse("id int not null, tags list<string>, price decimal(9,2)");

    private final RowBatch rows = RowBatch.builder(SCHEMA)
            .addRow(1, List.of("a", "b"), new BigDecimal("-1.5"))
            .addRow(Map.of("id", 2))
            .addRow(3, Arrays.asList("c", null), 7)
            .build();

    @Test
    void givesBackWhatWasAdded() {
        assertThat(rows.rows())
                .hasToString(
                        "[{id=1, tags=[a, b], price=-1.50}, {id=2, tags=null, price=null}, {id=3, tags=[c, null], price=7.00}]");
    }

    @Test
    void aRefusedRowIsNamedAndLeavesNoTrace() {
        RowBatchBuilder builder = RowBatch.builder(SCHEMA).addRow(1, List.of("a", "b"), -1.5);

        assertThatThrownBy(() -> builder.addRow(9, Arrays.asList(null, "x", LocalDate.EPOCH), 1))
                .hasMessage("row 2, column \"tags.element\": expected string, found the date \"1970-01-01\"");
        assertThatThrownBy(() -> builder.addRow(9, null, 0.001))
                .hasMessage("row 2, column \"price\": \"0.001\" does not fit in decimal(9,2)");
        assertThatThrownBy(() -> builder.addRow(Map.of("id", 9, "prize", 1))).hasMessageContaining("\"prize\"");
        assertThatThrownBy(() -> builder.addRow(Map.of("price", 1))).hasMessageContaining("a value is required");
        assertThatThrownBy(() -> builder.addRow(9, List.of("\uD800"), 1)).hasMessageContaining("surrogate");

        assertThat(builder.addRow(3, Arrays.asList("c", null), 7).build()).isEqualTo(rows.select(new int[] {0, 2}));
    }

    @Test
    void typedColumnsMustBeEquallyLong() {
        RowBatchBuilder builder = RowBatch.builder(Schema.parse("a long, b long"));
        builder.column(0).appendLong(1);

        assertThatThrownBy(builder::build).hasMessage("column \"b\": has 0 values for 1 rows");
    }

    @Test
    void slicesSelectsAndJoins() {
        assertThat(RowBatch.concat(List.of(rows.slice(0, 1), rows.slice(1, 1), rows.slice(1, 3))))
                .isEqualTo(rows);
        assertThat(rows.select(new int[] {2, 0, 1, 1}).rows())
                .containsExactly(rows.row(2), rows.row(0), rows.row(1), rows.row(1));
    }

    @Test
    void oldRowsReadInALaterSchema() {
        Schema later = SCHEMA.widen("id", Type.LONG)
                .widen("price", Type.decimal(30, 2))
                .addColumn("at", Type.parse("struct<x int not null>"))
                .select(List.of("at", "price", "id"));

        assertThat(rows.project(later))
                .isEqualTo(RowBatch.builder(later)
                        .addRow(null, -1.5, 1L)
                        .addRow(null, null, 2L)
                        .addRow(null, 7, 3L)
                        .build());
        assertThat(rows.project(SCHEMA)).isSameAs(rows);
    }

    @Test
    void aBatchWithoutColumnsKeepsItsCount() {
        Schema none = SCHEMA.select(List.of());

        assertThat(BatchCodec.decode(none, BatchCodec.encode(rows.project(none).slice(1, 3)))
                        .rowCount())
                .isEqualTo(2);
    }
}
