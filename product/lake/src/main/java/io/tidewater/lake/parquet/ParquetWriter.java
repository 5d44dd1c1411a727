package io.tidewater.lake.parquet;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.schema.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;

/**
 * Writes batches as one zstd-compressed Parquet file, with field ids and statistics. It holds the batches of one row
 * group, and then encodes them a column at a time. Not thread-safe.
 */
public final class ParquetWriter {
    private static final long ROW_GROUP_BYTES = 32 << 20;
    private static final int ROW_GROUP_ROWS = 1 << 20;

    /** Iceberg's default. It keeps the manifests of very wide tables small. */
    private static final int SUMMARIZED_COLUMNS = 100;

    /** parquet-java trusts the statistics of strings only if this has the form that it expects. */
    private static final String CREATED_BY = "tidewater version 1.0.0 (build 1)";

    private final Schema schema;
    private final WrittenSchema written;
    private final OutputStream out;
    private final List<Bounds> fileBounds;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<Rows> pending = new ArrayList<>();
    private int pendingRows;
    private long pendingBytes;
    private long position;

    private record Rows(RowBatch batch, int from, int to, long rowBytes) {}

    /** Gives each column of a row group its values, in order. */
    private interface Filler {
        void fill(ChunkWriter column) throws IOException;
    }

    /** The stream stays the caller's to close. */
    public ParquetWriter(Schema schema, OutputStream out) {
        this.schema = schema;
        this.written = WrittenSchema.of(schema);
        this.out = out;
        this.fileBounds = written.leaves().stream().map(Bounds::of).toList();
    }

    public void write(RowBatch batch) throws IOException {
        if (!batch.schema().equals(schema)) {
            throw new IllegalArgumentException("cannot write (" + batch.schema() + ") to a file of (" + schema + ")");
        }
        long rowBytes = 1 + batch.sizeBytes() / Math.max(1, batch.rowCount());
        for (int from = 0; from < batch.rowCount(); ) {
            long room = Math.min(ROW_GROUP_ROWS - pendingRows, Math.ceilDiv(ROW_GROUP_BYTES - pendingBytes, rowBytes));
            int rows = (int) Math.min(room, batch.rowCount() - from);
            pending.add(new Rows(batch, from, from + rows, rowBytes));
            pendingRows += rows;
            pendingBytes += rows * rowBytes;
            from += rows;
            if (rows == room) {
                writePending();
            }
        }
    }

    /** Copies the pages of {@link PageBlocks} of this schema. */
    public void writeBlocks(List<ByteBuffer> blocks) throws IOException {
        if (pendingRows > 0) {
            writePending();
        }
        for (int next = 0; next < blocks.size(); ) {
            var group = new ArrayList<ByteBuffer>();
            long rows = 0;
            for (long bytes = 0; next < blocks.size() && bytes < ROW_GROUP_BYTES / 2 && rows < ROW_GROUP_ROWS; next++) {
                ByteBuffer block = blocks.get(next).duplicate();
                bytes += block.remaining();
                rows += Varint.read(block);
                group.add(block);
            }
            writeRowGroup(rows, writer -> group.forEach(writer::addSaved));
            if (group.stream().anyMatch(ByteBuffer::hasRemaining)) {
                throw new IOException("a block has more columns than its schema");
            }
        }
    }

    /** Writes the remaining rows and the footer. */
    public FileSummary finish() throws IOException {
        FileMetaData metadata = finishRowGroups();
        Footer.write(metadata, out);
        out.flush();
        return new FileSummary(
                metadata.num_rows,
                rowGroups.stream().map(RowGroup::getFile_offset).toList(),
                summarizeColumns(metadata.num_rows));
    }

    /** Writes the remaining rows, and gives what the footer would say. */
    FileMetaData finishRowGroups() throws IOException {
        if (pendingRows > 0) {
            writePending();
        }
        start();
        long rows = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
        var order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
        return new FileMetaData(1, written.elements(), rows, rowGroups)
                .setCreated_by(CREATED_BY)
                .setColumn_orders(Collections.nCopies(written.leaves().size(), order));
    }

    private void start() throws IOException {
        if (position == 0) {
            out.write(Footer.MAGIC);
            position = Footer.MAGIC.length;
        }
    }

    private void writePending() throws IOException {
        writeRowGroup(pendingRows, writer -> {
            for (Rows rows : pending) {
                writer.add(rows.batch, rows.from, rows.to, rows.rowBytes);
            }
        });
        pending.clear();
        pendingRows = 0;
        pendingBytes = 0;
    }

    private void writeRowGroup(long rows, Filler filler) throws IOException {
        start();
        long start = position;
        long uncompressedBytes = 0;
        var chunks = new ArrayList<ColumnChunk>(written.leaves().size());
        try (var work = Workspace.borrow()) {
            for (Leaf leaf : written.leaves()) {
                var writer = new ChunkWriter(leaf, work, true);
                filler.fill(writer);
                ColumnMetaData chunk = writer.finish(out, position);
                fileBounds.get(chunks.size()).add(writer.bounds());
                chunks.add(new ColumnChunk(0).setMeta_data(chunk));
                position += chunk.total_compressed_size;
                uncompressedBytes += chunk.total_uncompressed_size;
            }
        }
        rowGroups.add(new RowGroup(chunks, uncompressedBytes, rows)
                .setFile_offset(start)
                .setTotal_compressed_size(position - start));
    }

    private List<ColumnSummary> summarizeColumns(long rows) {
        var summaries = new ArrayList<ColumnSummary>();
        for (int i = 0; i < fileBounds.size() && summaries.size() < SUMMARIZED_COLUMNS; i++) {
            Leaf leaf = written.leaves().get(i);
            if (leaf.maxRepetition() > 0) {
                continue;
            }
            long sizeBytes = 0;
            long nulls = 0;
            for (RowGroup group : rowGroups) {
                ColumnMetaData chunk = group.columns.get(i).meta_data;
                sizeBytes += chunk.total_compressed_size;
                nulls += chunk.statistics.null_count;
            }
            Bounds bounds = fileBounds.get(i);
            summaries.add(new ColumnSummary(
                    leaf.fields().getLast().id(),
                    sizeBytes,
                    rows,
                    nulls,
                    bounds.nans(),
                    Bounds.toIceberg(leaf.type(), bounds.lower()),
                    // Spark and Polars put NaN above every number, yet would skip the file by a bound that omits it.
                    bounds.nans() > 0 ? null : Bounds.toIceberg(leaf.type(), bounds.upper())));
        }
        return summaries;
    }
}
