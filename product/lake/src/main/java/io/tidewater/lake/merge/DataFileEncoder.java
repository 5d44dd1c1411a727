package io.tidewater.lake.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DataFile;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.SortMarks;
import io.tidewater.lake.parquet.FileSummary;
import io.tidewater.lake.parquet.ParquetWriter;
import io.tidewater.lake.stamp.FileStamps;
import io.tidewater.lake.stamp.Stamps;
import io.tidewater.parquet.ParquetReader;
import io.tidewater.parquet.RowGroupReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** Turns the rows that maintenance has read into data files, in memory. Not thread-safe. */
public final class DataFileEncoder {
    /** A file is one PUT from one array, so it ends with the row group that takes it past this. */
    private static final long FILE_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 32, 16 << 20, 96 << 20);

    /** The most that waits to be uploaded. This is four times what a round reads to join. */
    private static final long HELD_BYTES = 256 << 20;

    /** Sorted rows make about this many row groups, of which a query for one value reads one or two. */
    private static final int SORTED_GROUPS = 32;

    private static final long LEAST_SORTED_GROUP_ROWS = 16 << 10;

    /** In the name of a file whose rows have been sorted into partitions. If it has none, its rows are of no partition. */
    public static final String PARTED = "-parted";

    private final PartitionSpec spec;
    private final String stem;
    private final int schemaId;
    private final List<DataFile> files = new ArrayList<>();
    private final List<Upload> held = new ArrayList<>();
    private final List<String> taken = new ArrayList<>();
    private final List<String> wasted = new ArrayList<>();
    private int nextNumber;

    /** The files' keys are {@code stem} and a number. */
    public DataFileEncoder(PartitionSpec spec, String stem, int schemaId) {
        this.spec = spec;
        this.stem = stem;
        this.schemaId = schemaId;
    }

    /** For rows that are all known to have these partition values, and these stamps, and that will be written in this order or 0. One output must end before the next begins. */
    public Output begin(List<@Nullable Object> partition, FileSchemas.Shape shape, Stamps stamps, int orderId) {
        return new Output(ByteBuffer.wrap(FileDetails.label(spec, partition)), "", shape, stamps, orderId);
    }

    /** The same for a partition that a {@link PartitionSorter} has found, of any spec. The stamps are those of all its partitions. */
    public Output beginPart(ByteBuffer label, FileSchemas.Shape shape, Stamps stamps, int orderId) {
        return new Output(label, PARTED, shape, stamps, orderId);
    }

    public long heldBytes() {
        return held.stream().mapToLong(upload -> upload.bytes().length).sum();
    }

    /** The finished files that are held, which the caller is to store. */
    public List<Upload> take() {
        List<Upload> uploads = List.copyOf(held);
        uploads.forEach(upload -> taken.add(upload.key()));
        held.clear();
        return uploads;
    }

    /** The keys that were taken, of files that count. */
    public List<String> taken() {
        return List.copyOf(taken);
    }

    /** The keys that were taken before their output was abandoned. */
    public List<String> wasted() {
        return List.copyOf(wasted);
    }

    /** Every file, with the uploads of those that were not taken. */
    public Encoded finish() {
        return new Encoded(List.copyOf(files), List.copyOf(held));
    }

    public final class Output {
        private final ByteBuffer label;
        private final String mark;
        private final Schema filled;
        private final FileSchemas.Shape written;
        private final Stamps stamps;
        private final int orderId;
        private Stamps.@Nullable Builder resorted;
        private final int firstFile = files.size();
        private long rowsInFiles;
        private ByteArrayOutputStream bytes = new ByteArrayOutputStream(8 << 10);
        private ParquetWriter writer;

        private Output(ByteBuffer label, String mark, FileSchemas.Shape shape, Stamps stamps, int orderId) {
            this.label = label;
            this.mark = mark;
            this.orderId = orderId;
            this.stamps = stamps;
            this.filled = shape.filled();
            this.written =
                    new FileSchemas.Shape(PartitionedBlocks.writtenSchema(shape.whole()), shape.highestFilledId());
            this.writer = newWriter();
        }

        /** Rows that prove too large fail as {@link ErrorCode#LIMIT_EXCEEDED}. */
        public void write(Iterator<RowBatch> batches) {
            Iterators.flatMap(batches, batch -> Projections.inSlices(batch, filled))
                    .forEachRemaining(this::writeSlice);
        }

        /** In place of the other ways to write, for rows that a sorter has moved. */
        public void write(RowSorter.Sorted sorted) {
            resorted = resorted == null ? new Stamps.Builder() : resorted;
            for (long stamp : sorted.stamps().values()) {
                resorted.add(stamp, 1);
            }
            writeSlice(sorted.rows());
        }

        private ParquetWriter newWriter() {
            return new ParquetWriter(written, bytes)
                    .withGroupsOf(
                            orderId == 0
                                    ? Long.MAX_VALUE
                                    : Math.max(LEAST_SORTED_GROUP_ROWS, Math.ceilDiv(stamps.rows(), SORTED_GROUPS)));
        }

        /** As {@link ParquetWriter#tryCopy}. */
        public boolean tryCopy(RowGroupReader group, byte[] file) {
            makeRoom();
            try {
                return writer.tryCopy(group, file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void makeRoom() {
            if (bytes.size() >= FILE_BYTES || writer.isFull()) {
                end();
                bytes = new ByteArrayOutputStream(8 << 10);
                writer = newWriter();
            }
            if (bytes.size() == 0 && heldBytes() >= HELD_BYTES) {
                throw new TidewaterException(ErrorCode.LIMIT_EXCEEDED, "a round has no room for more files");
            }
        }

        private void writeSlice(RowBatch rows) {
            makeRoom();
            try {
                writer.write(new RowBatch(writer.schema(), rows.rowCount(), rows.columns()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        public void end() {
            Stamps own =
                    (resorted == null ? stamps : resorted.build()).slice(rowsInFiles, rowsInFiles + writer.rowCount());
            rowsInFiles += own.rows();
            byte[] stored = own.encode();
            FileSummary summary;
            try {
                summary = writer.finishWith(stored);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (summary.rows() == 0) {
                return;
            }
            String name = new FileStamps(own.oldest(), own.newest(), stored.length)
                    .named(stem + nextNumber++ + mark + SortMarks.of(orderId));
            Upload upload = CheckedKeys.name(FileSchemas.named(name, schemaId), ".parquet", bytes.toByteArray());
            // Its inputs will be deleted, so it must be seen to open.
            ParquetReader.ofDataFile(upload.key(), summary.rows(), upload.bytes());
            held.add(upload);
            files.add(new DataFile(
                    upload.key(), summary.rows(), upload.bytes().length, FileDetails.encode(label, summary)));
        }

        /** None of its rows count. */
        public void abandon() {
            List<DataFile> own = files.subList(firstFile, files.size());
            for (DataFile file : own) {
                if (taken.remove(file.key())) {
                    wasted.add(file.key());
                }
                held.removeIf(upload -> upload.key().equals(file.key()));
            }
            own.clear();
        }
    }
}
