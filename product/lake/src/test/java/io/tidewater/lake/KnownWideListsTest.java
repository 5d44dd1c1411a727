package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.core.port.Block;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An open bug: rows whose wide list is by turns null and empty cost a level in every leaf. */
class KnownWideListsTest {
    @Test
    @ExpectedToFail(value = "N51: only runs of like rows are cheap", withExceptions = AssertionError.class)
    void aWideListThatIsByTurnsNullAndEmptyIsPackedInLittleRoom() {
        var table = WideListsTest.tableOf(1_000);
        var rows = RowBatch.builder(table.schema());
        for (int id = 0; id < 20_000; id++) {
            rows.addRow(id, id % 2 == 0 ? List.of() : null);
        }

        assertThat(table.packed(rows.build())).allMatch(block -> block.form() == Block.Form.COLUMNS);
    }
}
