package io.tidewater.lake.parquet;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.lake.compat.FileSchemas.Shape;
import io.tidewater.parquet.BlankColumns;
import io.tidewater.parquet.ColumnSummary;
import io.tidewater.parquet.Footer;
import io.tidewater.parquet.RowGroupReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Writes one zstd-compressed Parquet file, with field ids and statistics. It holds the {@link PageBlocks} of one row
 * group, and then joins them a column at a time. Batches become blocks first. Not thread-safe.
 */
public final class ParquetWriter {
    private static final long ROW_GROUP_BYTES = 32 << 20;
    private static final int ROW_GROUP_ROWS = 1 << 20;

    /**
     * Wide, sparse rows make a footer far larger than their pages. Some readers refuse one of 100 MB, and a file that ends
     * here is too large for maintenance to join again.
     */
    private static final long FOOTER_BYTES = 16 << 20;

    /** A file of fewer rows would never be worth the request that writes it again. */
    private static final long LEAST_RAW_GROUP_BYTES = 4 << 10;

    /** Iceberg's default. It keeps the manifests of very wide tables small. */
    private static final int SUMMARIZED_COLUMNS = 100;

    private final Schema schema;
    private final WrittenSchema written;
    private final int highestFilledId;
    private final @Nullable BlankLevels blanks;
    private final OutputStream out;
    private final Effort effort;
    private final List<Bounds> fileBounds;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final long[] columnBytes;
    private final long[] columnNulls;
    private final List<PageBlocks.Rows> pending = new ArrayList<>();
    private final List<GroupPart> blocks = new ArrayList<>();
    private int groupRows = ROW_GROUP_ROWS;
    private int pendingRows;
    private long pendingBytes;
    private long rowsInBlocks;
    private long bytesInBlocks;
    private long position;
    private long footerBytes;
    private long rawBytes;

    /** The stream stays the caller's to close. */
    public ParquetWriter(Schema schema, OutputStream out) {
        this(Shape.full(schema), out);
    }

    /** Rows have only the shape's filled fields. The others are {@link BlankColumns}. */
    public ParquetWriter(Shape shape, OutputStream out) {
        this(shape, out, Effort.COMPRESS);
    }

    ParquetWriter(Shape shape, OutputStream out, Effort effort) {
        this.effort = effort;
        this.schema = shape.filled();
        this.highestFilledId = shape.highestFilledId();
        this.written = WrittenSchema.of(shape.whole());
        this.blanks = schema.equals(shape.whole()) ? null : new BlankLevels(written.leaves(), schema);
        this.out = out;
        this.fileBounds = written.leaves().stream().map(Bounds::of).toList();
        this.columnBytes = new long[fileBounds.size()];
        this.columnNulls = new long[fileBounds.size()];
    }

    /** Ends each row group at so many rows, if that is sooner. Call it before any row is written. */
    public ParquetWriter withGroupsOf(long rows) {
        groupRows = Math.clamp(rows, 1, ROW_GROUP_ROWS);
        return this;
    }

    /** That of the rows that it takes. */
    public Schema schema() {
        return schema;
    }

    /** Whether the footer has grown so long that further rows belong in another file. */
    public boolean isFull() {
        return footerBytes >= FOOTER_BYTES;
    }

    public void write(RowBatch batch) throws IOException {
        if (!batch.schema().equals(schema)) {
            throw new IllegalArgumentException("cannot write (" + batch.schema() + ") to a file of (" + schema + ")");
        }
        long rowBytes = PageBlocks.Rows.bytesOfEach(batch) + (blanks == null ? 0 : blanks.add(batch));
        for (int from = 0; from < batch.rowCount(); ) {
            long room = Math.min(
                    groupRows - rowsInBlocks - pendingRows,
                    Math.ceilDiv(PageBlocks.MOST_BYTES - pendingBytes, rowBytes));
            int rows = (int) Math.min(room, batch.rowCount() - from);
            pending.add(new PageBlocks.Rows(batch, from, from + rows, rowBytes));
            pendingRows += rows;
            pendingBytes += rows * rowBytes;
            from += rows;
            if (rows == room) {
                writePending();
            }
        }
    }

    /**
     * Takes a row group without decoding it, unless it is better encoded again. The rows before it end their own.
     *
     * @param file all of the one that it lies in, which must have been written by today's rules
     */
    public boolean tryCopy(RowGroupReader source, byte[] file) throws IOException {
        CopiedGroup copied = blanks == null && source.schema().equals(schema)
                ? CopiedGroup.of(source.metadata(), written.leaves(), file)
                : null;
        if (copied != null) {
            flush();
            add(copied.writeTo(out, position), copied.bounds());
        }
        return copied != null;
    }

    /** Takes rows of this schema. */
    void write(GroupPart part) throws IOException {
        rowsInBlocks += part.rows();
        bytesInBlocks += part.sizeBytes();
        blocks.add(part);
        if (bytesInBlocks >= ROW_GROUP_BYTES || rowsInBlocks >= groupRows) {
            writeRowGroup();
        }
    }

    /** Writes the remaining rows and the footer. */
    public FileSummary finish() throws IOException {
        return finishWith(new byte[0]);
    }

    /** The rows that it has taken. */
    public long rowCount() {
        return rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum() + rowsInBlocks + pendingRows;
    }

    long rawBytes() {
        return rawBytes;
    }

    /** Finishes with bytes between the rows and the footer, where other readers never look. */
    public FileSummary finishWith(byte[] aside) throws IOException {
        FileMetaData metadata = finishRowGroups();
        out.write(aside);
        Footer.write(metadata, out);
        out.flush();
        return new FileSummary(
                metadata.num_rows,
                rowGroups.stream().map(RowGroup::getFile_offset).toList(),
                summarizeColumns(metadata.num_rows));
    }

    /** Writes the remaining rows, and gives what the footer would say. */
    private FileMetaData finishRowGroups() throws IOException {
        flush();
        var elements = blanks == null ? written.elements() : BlankColumns.marked(written.elements(), highestFilledId);
        return Footer.describe(elements, rowGroups);
    }

    private void flush() throws IOException {
        if (pendingRows > 0) {
            writePending();
        }
        if (!blocks.isEmpty()) {
            writeRowGroup();
        }
        start();
    }

    private void start() throws IOException {
        if (position == 0) {
            Footer.writeMagic(out);
            position = Footer.MAGIC_BYTES;
        }
    }

    private void writePending() throws IOException {
        write(GroupPart.of(PageBlocks.encode(schema, pending, effort)));
        pending.clear();
        pendingRows = 0;
        pendingBytes = 0;
    }

    private void writeRowGroup() throws IOException {
        start();
        long end = position;
        var bounds = new ArrayList<Bounds>();
        long uncompressedBytes = 0;
        var chunks = new ArrayList<ColumnChunk>(written.leaves().size());
        try (var work = Workspace.borrow(bytesInBlocks < LEAST_RAW_GROUP_BYTES ? Effort.COMPRESS : effort);
                var spare = Workspace.borrow()) {
            for (Leaf leaf : written.leaves()) {
                spare.block.truncate(0);
                var writer = new ChunkWriter(leaf, work);
                if (blanks == null || !blanks.writeTo(writer, leaf, (int) rowsInBlocks)) {
                    for (GroupPart part : blocks) {
                        part.addColumn(leaf, writer, spare, effort);
                    }
                }
                ColumnMetaData chunk = writer.finish(out, end);
                bounds.add(writer.bounds());
                chunks.add(new ColumnChunk(0).setMeta_data(chunk));
                end += chunk.total_compressed_size;
                uncompressedBytes += chunk.total_uncompressed_size;
            }
            rawBytes += work.rawBytes();
        }
        for (GroupPart part : blocks) {
            part.expectEnd();
        }
        add(
                new RowGroup(chunks, uncompressedBytes, rowsInBlocks)
                        .setFile_offset(position)
                        .setTotal_compressed_size(end - position),
                bounds);
        if (blanks != null) {
            blanks.drop((int) rowsInBlocks);
        }
        blocks.clear();
        rowsInBlocks = 0;
        bytesInBlocks = 0;
    }

    /** Notes a row group whose bytes have just been written. */
    private void add(RowGroup group, List<Bounds> bounds) {
        for (int leaf = 0; leaf < bounds.size(); leaf++) {
            ColumnMetaData chunk = group.columns.get(leaf).meta_data;
            fileBounds.get(leaf).add(bounds.get(leaf));
            columnBytes[leaf] += chunk.total_compressed_size;
            columnNulls[leaf] += chunk.statistics.null_count;
        }
        position += group.total_compressed_size;
        var encoded = new EncodedRowGroup(group);
        rowGroups.add(encoded);
        footerBytes += encoded.sizeBytes();
    }

    private List<ColumnSummary> summarizeColumns(long rows) {
        var summaries = new ArrayList<ColumnSummary>();
        for (int i = 0; i < fileBounds.size() && summaries.size() < SUMMARIZED_COLUMNS; i++) {
            Leaf leaf = written.leaves().get(i);
            if (leaf.maxRepetition() > 0) {
                continue;
            }
            Bounds bounds = fileBounds.get(i);
            summaries.add(new ColumnSummary(
                    leaf.fields().getLast().id(),
                    columnBytes[i],
                    rows,
                    columnNulls[i],
                    bounds.nans(),
                    ColumnSummary.bound(leaf.type(), bounds.lower()),
                    // Spark and Polars put NaN above every number, yet would skip the file by a bound that omits it.
                    bounds.nans() > 0 ? null : ColumnSummary.bound(leaf.type(), bounds.upper())));
        }
        return summaries;
    }
}
