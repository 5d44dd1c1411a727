package io.tidewater.lake.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DataFile;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.iceberg.FileSchemas;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.parquet.FileSummary;
import io.tidewater.lake.parquet.ParquetReader;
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

/** Turns the rows that maintenance has read into larger data files, in memory. Not thread-safe. */
public final class DataFileEncoder {
    /** A file is one PUT from one array, so it ends with the row group that takes it past this. */
    private static final int FILE_BYTES = 96 << 20;

    /** A round's files are all held until they are uploaded. This is four times what it reads. */
    private static final long ROUND_BYTES = 256 << 20;

    private final PartitionSpec spec;
    private final String stem;
    private final List<DataFile> files = new ArrayList<>();
    private final List<Upload> uploads = new ArrayList<>();

    /** The files' keys are {@code stem} and a number. */
    public DataFileEncoder(PartitionSpec spec, String stem) {
        this.spec = spec;
        this.stem = stem;
    }

    /** Adds rows that are all known to have these partition values, or none of them if they prove too large. */
    public boolean addPartition(
            List<@Nullable Object> partition, int schemaId, Schema schema, Iterator<RowBatch> batches) {
        int before = files.size();
        try {
            while (batches.hasNext()
                    && files.stream().mapToLong(DataFile::sizeBytes).sum() < ROUND_BYTES) {
                addFile(partition, schemaId, PartitionedBlocks.writtenSchema(schema), batches);
            }
            if (!batches.hasNext()) {
                return true;
            }
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        files.subList(before, files.size()).clear();
        uploads.subList(before, uploads.size()).clear();
        return false;
    }

    public Encoded finish() {
        return new Encoded(List.copyOf(files), List.copyOf(uploads));
    }

    private void addFile(List<@Nullable Object> partition, int schemaId, Schema fileSchema, Iterator<RowBatch> batches)
            throws IOException {
        var bytes = new ByteArrayOutputStream(8 << 10);
        var writer = new ParquetWriter(fileSchema, bytes);
        while (bytes.size() < FILE_BYTES && !writer.isFull() && batches.hasNext()) {
            writer.write(PartitionedBlocks.asWritten(batches.next()));
        }
        FileSummary summary = writer.finish();
        if (summary.rows() > 0) {
            Upload upload =
                    CheckedKeys.name(FileSchemas.named(stem + files.size(), schemaId), ".parquet", bytes.toByteArray());
            // Its inputs will be deleted, so it must be seen to open.
            ParquetReader.ofDataFile(upload.key(), summary.rows(), upload.bytes());
            uploads.add(upload);
            files.add(new DataFile(
                    upload.key(),
                    summary.rows(),
                    upload.bytes().length,
                    FileDetails.encode(ByteBuffer.wrap(FileDetails.label(spec, partition)), summary)));
        }
    }
}
