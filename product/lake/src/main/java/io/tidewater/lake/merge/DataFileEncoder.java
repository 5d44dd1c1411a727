package io.tidewater.lake.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.iceberg.IcebergSchemas;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.parquet.FileSummary;
import io.tidewater.lake.parquet.PageBlocks;
import io.tidewater.lake.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** Turns rows into a table's data files, in memory. Not thread-safe. */
public final class DataFileEncoder {
    /** A file is one PUT from one array, so it ends with the row group that takes it past this. */
    private static final int FILE_BYTES = 96 << 20;

    /** A pass that ran out of memory would stop its node, and then each node that took over its shard. */
    private static final long MOST_BYTES_FOR_FILES = Runtime.getRuntime().maxMemory() / 3;

    private final Schema schema;
    private final Schema fileSchema;
    private final PartitionSpec spec;
    private final String stem;
    private final List<DataFile> files = new ArrayList<>();
    private final List<Upload> uploads = new ArrayList<>();

    /** The files' keys are {@code stem} and a number. */
    public DataFileEncoder(Schema schema, PartitionSpec spec, String stem) {
        this.schema = schema;
        this.fileSchema = IcebergSchemas.asReadersSee(schema);
        this.spec = spec;
        this.stem = stem;
    }

    public void add(Iterator<RowBatch> batches) {
        if (spec.isUnpartitioned()) {
            addPartition(List.of(), batches);
            return;
        }
        var partitioner = new Partitioner(schema, spec, count -> requireRoomFor(files.size() + count));
        while (batches.hasNext()) {
            partitioner.add(batches.next());
            if (partitioner.heldBytes() >= PartitionCosts.SORTING_BYTES) {
                partitioner.drain(this::addPartition);
            }
        }
        partitioner.drain(this::addPartition);
    }

    /** Adds rows that are all known to have these partition values. */
    public void addPartition(List<@Nullable Object> partition, Iterator<RowBatch> batches) {
        try {
            while (batches.hasNext()) {
                addFile(partition, batches);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether {@link #addBlocks} will do for this many bytes of rows. */
    public static boolean takesBlocks(TableDefinition table, long bytes) {
        return table.partitionBy().isEmpty() && bytes <= FILE_BYTES;
    }

    /** Adds one file that is copied together from pack blocks. */
    public void addBlocks(List<ByteBuffer> blocks) {
        if (!fileSchema.equals(schema)) {
            // A block's pages have the levels of the table's own schema.
            addPartition(List.of(), new PageBlocks().decode(schema, blocks));
            return;
        }
        var bytes = new ByteArrayOutputStream(PageBlocks.sizeOf(blocks));
        var writer = new ParquetWriter(schema, bytes);
        try {
            writer.writeBlocks(blocks);
            endFile(List.of(), writer, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Encoded finish() {
        return new Encoded(List.copyOf(files), List.copyOf(uploads));
    }

    private void requireRoomFor(int fileCount) {
        if (PartitionCosts.of(schema).ofFiles(fileCount) > MOST_BYTES_FOR_FILES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rows fall into over " + (fileCount - 1) + " partitions, and a file for each would not fit in"
                            + " memory: give the nodes a larger heap, or copy the rows to a table with fewer partitions");
        }
    }

    private void addFile(List<@Nullable Object> partition, Iterator<RowBatch> batches) throws IOException {
        var bytes = new ByteArrayOutputStream(8 << 10);
        var writer = new ParquetWriter(fileSchema, bytes);
        while (bytes.size() < FILE_BYTES && batches.hasNext()) {
            RowBatch batch = batches.next();
            writer.write(new RowBatch(fileSchema, batch.rowCount(), batch.columns()));
        }
        endFile(partition, writer, bytes);
    }

    private void endFile(List<@Nullable Object> partition, ParquetWriter writer, ByteArrayOutputStream bytes)
            throws IOException {
        FileSummary summary = writer.finish();
        if (summary.rows() > 0) {
            Upload upload = CheckedKeys.name(stem + files.size(), ".parquet", bytes.toByteArray());
            uploads.add(upload);
            files.add(new DataFile(
                    upload.key(), summary.rows(), upload.bytes().length, FileDetails.encode(spec, partition, summary)));
        }
    }
}
