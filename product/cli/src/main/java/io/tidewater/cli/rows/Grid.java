package io.tidewater.cli.rows;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.formats.json.JsonLinesWriter;

/** Prints rows as aligned columns, a page at a time so that any number of them fits in memory. */
final class Grid implements BatchWriter {
    private static final int PAGE_LINES = 1_000;

    private final Terminal terminal;
    private final TextTable page = new TextTable();
    private int lines = 1;

    Grid(Schema schema, Terminal terminal) {
        this.terminal = terminal;
        page.row(schema.names().toArray());
    }

    @Override
    public void write(RowBatch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            var cells = new Object[batch.schema().size()];
            for (int column = 0; column < cells.length; column++) {
                cells[column] = text(batch, row, column);
            }
            page.row(cells);
            if (++lines == PAGE_LINES) {
                finish();
            }
        }
    }

    @Override
    public void finish() {
        if (lines > 0) {
            terminal.print(page.drain());
            lines = 0;
        }
    }

    private static String text(RowBatch batch, int row, int column) {
        Column values = batch.column(column);
        return values.isNull(row)
                ? "NULL"
                : JsonLinesWriter.text(batch.schema().field(column).type(), values, row);
    }
}
