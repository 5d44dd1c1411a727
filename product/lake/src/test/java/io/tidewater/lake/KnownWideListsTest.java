package io.tidewater.lake;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.core.port.Block;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An open bug: rows whose wide list is by turns null and empty cost a level in every leaf. */
class KnownWideListsTest {
    @Test
    @ExpectedToFail(value = "N51: only runs of like rows are cheap", withExceptions = MultipleFailuresError.class)
    void aWideListThatIsByTurnsNullAndEmptyIsPackedInLittleRoom() {
        var table = WideListsTest.tableOf(1_000);
        var rows = RowBatch.builder(table.schema());
        for (int id = 0; id < 20_000; id++) {
            rows.addRow(id, id % 2 == 0 ? List.of() : null);
        }

        assertSoftly(fault ->
                fault.assertThat(table.packed(rows.build())).allMatch(block -> block.form() == Block.Form.COLUMNS));
    }
}
