package io.tidewater.parquet;

import static io.tidewater.parquet.RowGroupReader.BATCH_BYTES;
import static java.util.Objects.requireNonNull;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.parquet.ParquetReader.Origin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;

/**
 * A row group's batches, each grown in small steps until it is full. The group's average row says nothing of a batch:
 * all of a column's large values may lie side by side.
 */
final class MeasuredBatches implements Iterator<RowBatch> {
    /** Narrow rows still fill a batch, since each batch of a load costs a call and a write of its own. */
    private static final int MOST_ROWS = 1 << 17;

    private final Origin origin;
    private final Schema schema;
    private final List<StoredField> fields;
    private final Map<Integer, ChunkReader> readerByColumn;
    private final List<ChunkReader> readers;
    private long rowsLeft;

    MeasuredBatches(
            Origin origin,
            Schema schema,
            List<StoredField> fields,
            Map<Integer, ChunkReader> readerByColumn,
            long rows) {
        this.origin = origin;
        this.schema = schema;
        this.fields = fields;
        this.readerByColumn = readerByColumn;
        this.readers = List.copyOf(readerByColumn.values());
        this.rowsLeft = rows;
    }

    @Override
    public boolean hasNext() {
        return rowsLeft > 0;
    }

    @Override
    public RowBatch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return origin.reading(this::readBatch);
    }

    private RowBatch readBatch() throws IOException {
        readers.forEach(ChunkReader::clear);
        int most = (int) Math.min(MOST_ROWS, rowsLeft);
        int rows = 0;
        while (rows < most && heldBytes() < BATCH_BYTES) {
            rows += step(most - rows);
        }
        rowsLeft -= rows;
        if (rowsLeft == 0 && !readers.stream().allMatch(ChunkReader::isExhausted)) {
            throw new IOException("a column has more rows than its row group");
        }
        var columns = new ArrayList<Column>();
        for (StoredField field : fields) {
            columns.add(Assembler.assemble(field, leaf -> requireNonNull(readerByColumn.get(leaf.column()))));
        }
        return new RowBatch(schema, rows, columns);
    }

    /** Reads as many rows as take no column past its share of a batch, and says how many. */
    private int step(int most) throws IOException {
        int rows = most;
        for (ChunkReader reader : readers) {
            rows = Math.min(rows, reader.rowsWithin(BATCH_BYTES / readers.size()));
        }
        for (ChunkReader reader : readers) {
            reader.add(rows);
        }
        return rows;
    }

    private long heldBytes() {
        long bytes = 0;
        for (ChunkReader reader : readers) {
            bytes += reader.heldBytes();
        }
        return bytes;
    }
}
