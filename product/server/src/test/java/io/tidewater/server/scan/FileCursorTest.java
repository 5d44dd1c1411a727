package io.tidewater.server.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.lake.scan.Piece;
import io.tidewater.lake.scan.TableScan.Rows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileCursorTest {
    private static final int ROWS = 9;
    private static final int BATCH_ROWS = 3;
    private static final long START = 7;

    /** One row group, read as the lake reads it: every batch comes, without its rows before the position. */
    private static Iterator<Piece> groupsFrom(long position) {
        var batches = new ArrayList<Rows>();
        for (long end = BATCH_ROWS; end <= ROWS; end += BATCH_ROWS) {
            var rows = RowBatch.builder(Schema.parse("id long"));
            LongStream.range(Math.max(position, end - BATCH_ROWS), end).forEach(rows::addRow);
            batches.add(new Rows(rows.build(), end));
        }
        return List.<Piece>of(new Piece.Decoded(batches.iterator())).iterator();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aResumedScanThatLetsGoGivesNoRowFromBeforeItsStart(int letGoAfterBatches) {
        var cursor = new FileCursor(FileCursorTest::groupsFrom, START);
        var ids = new ArrayList<Object>();

        int batches = 0;
        while (cursor.nextGroup((_, _) -> {})) {
            while (cursor.step(batch -> batch.rows().forEach(row -> ids.add(row.get("id"))))) {
                if (++batches == letGoAfterBatches) {
                    cursor.letGo();
                }
            }
        }

        assertThat(ids).containsExactly(7L, 8L);
    }
}
