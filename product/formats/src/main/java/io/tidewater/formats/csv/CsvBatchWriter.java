package io.tidewater.formats.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.formats.json.JsonLinesWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Writes CSV with a header line. Null is an empty cell, and an empty string is two quotes. */
public final class CsvBatchWriter implements BatchWriter {
    /** Quotes whatever a reader might take for nothing, for a null, or for a hint of another separator. */
    private static final QuoteStrategy QUOTING = new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
            return true;
        }

        @Override
        public boolean quoteValue(int line, int field, String value) {
            return value.isBlank()
                    || value.equals(Cells.DATABASE_NULL)
                    || (line == 1 && Dialect.holdsOtherSeparator(value));
        }
    };

    private final CsvWriter csv;
    private final Schema schema;

    public CsvBatchWriter(OutputStream out, Schema schema) throws IOException {
        this.schema = schema;
        csv = CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(QUOTING)
                .build(out, StandardCharsets.UTF_8);
        writeAndFlush(() -> csv.writeRecord(schema.names()));
    }

    @Override
    public void write(RowBatch batch) throws IOException {
        String[] cells = new String[schema.size()];
        writeAndFlush(() -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                for (int i = 0; i < cells.length; i++) {
                    Column column = batch.column(i);
                    cells[i] = column.isNull(row)
                            ? null
                            : JsonLinesWriter.text(schema.field(i).type(), column, row);
                }
                csv.writeRecord(cells);
            }
        });
    }

    @Override
    public void finish() throws IOException {
        csv.flush();
    }

    private void writeAndFlush(Runnable writing) throws IOException {
        try {
            writing.run();
            csv.flush();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
