package io.tidewater.lake.iceberg;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.DataFile;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.parquet.FileSummary;
import io.tidewater.parquet.ColumnSummary;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest will say about a data file, as it travels through the log between a merge and its commit. Values are
 * in Iceberg's single-value form, which still reads correctly if a column is widened on the way.
 */
public final class FileDetails {
    private static final int VERSION = 1;

    /** In place of the version: a file of a partitioned table that has no partition values. */
    private static final int DISPUTED = 2;

    /** In place of the version, and before a spec's id: a file of any partitioning but the table's first. */
    private static final int LATER_SPEC = 3;

    private record Place(int specId, AvroFormat.Row partition) {}

    private FileDetails() {}

    /** How the details of a partition's files start. An empty partition is among the {@link DisputedPartitions}. */
    public static byte[] label(PartitionSpec spec, List<@Nullable Object> partition) {
        var bytes = new ByteArrayOutputStream();
        Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            var partitionFields = spec.partitionType().fields();
            if (partition.size() != partitionFields.size() || spec.specId() == DisputedPartitions.SPEC_ID) {
                out.writeInt(DISPUTED);
            } else if (spec.specId() == 0) {
                out.writeInt(VERSION);
            } else {
                out.writeInt(LATER_SPEC);
                out.writeInt(spec.specId());
            }
            for (int i = 0; i < partition.size(); i++) {
                writeValue(out, Conversions.toByteBuffer(partitionFields.get(i).type(), partition.get(i)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    public static byte[] encode(ByteBuffer label, FileSummary file) {
        var bytes = new ByteArrayOutputStream(512);
        Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            out.writeFixed(label.duplicate());
            out.writeInt(file.rowGroupOffsets().size());
            for (long offset : file.rowGroupOffsets()) {
                out.writeLong(offset);
            }
            out.writeInt(file.columns().size());
            for (ColumnSummary column : file.columns()) {
                out.writeInt(column.fieldId());
                out.writeLong(column.sizeBytes());
                out.writeLong(column.values());
                out.writeLong(column.nulls());
                out.writeLong(column.nans());
                writeValue(out, column.lower());
                writeValue(out, column.upper());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** The id of the spec that lists this file. */
    public static int specId(TableSpecs specs, DataFile file) {
        return readPlace(DecoderFactory.get().binaryDecoder(file.details(), null), specs, file).specId;
    }

    private static Place readPlace(Decoder in, TableSpecs specs, DataFile file) {
        try {
            PartitionSpec spec = specs.byId(
                    switch (in.readInt()) {
                        case VERSION -> 0;
                        case DISPUTED -> DisputedPartitions.SPEC_ID;
                        case LATER_SPEC -> in.readInt();
                        default ->
                            throw new TidewaterException(
                                    ErrorCode.CORRUPT, file.key() + " was merged by a newer version");
                    });
            var fields = spec.partitionType().fields();
            var partition = new AvroFormat.Row(new Object[fields.size()]);
            for (int i = 0; i < partition.size(); i++) {
                Object value = Conversions.fromByteBuffer(fields.get(i).type(), readValue(in));
                partition.set(i, value instanceof CharSequence text ? text.toString() : value);
            }
            return DisputedPartitions.takes(spec, file.key(), partition)
                    ? new Place(DisputedPartitions.SPEC_ID, AvroFormat.row())
                    : new Place(spec.specId(), partition);
        } catch (IOException e) {
            throw damaged(file, e);
        }
    }

    private static TidewaterException damaged(DataFile file, IOException cause) {
        return new TidewaterException(ErrorCode.CORRUPT, "the statistics of " + file.key() + " are damaged", cause);
    }

    /** The file as a manifest lists it. */
    public static org.apache.iceberg.DataFile decode(TableSpecs specs, DataFile file, String location) {
        Decoder in = DecoderFactory.get().binaryDecoder(file.details(), null);
        Place place = readPlace(in, specs, file);
        try {
            var offsets = new ArrayList<Long>();
            for (int left = in.readInt(); left > 0; left--) {
                offsets.add(in.readLong());
            }
            var columns = new ArrayList<ColumnSummary>();
            for (int left = in.readInt(); left > 0; left--) {
                columns.add(new ColumnSummary(
                        in.readInt(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        readValue(in),
                        readValue(in)));
            }
            return new MergedFile(
                    place.specId,
                    location,
                    place.partition,
                    file.sizeBytes(),
                    offsets,
                    metrics(file.rows(), columns),
                    null);
        } catch (IOException e) {
            throw damaged(file, e);
        }
    }

    public static Metrics metrics(long rows, List<ColumnSummary> columns) {
        var sizes = new HashMap<Integer, Long>();
        var values = new HashMap<Integer, Long>();
        var nulls = new HashMap<Integer, Long>();
        var nans = new HashMap<Integer, Long>();
        var lower = new HashMap<Integer, ByteBuffer>();
        var upper = new HashMap<Integer, ByteBuffer>();
        for (ColumnSummary column : columns) {
            Integer id = column.fieldId();
            sizes.put(id, column.sizeBytes());
            values.put(id, column.values());
            nulls.put(id, column.nulls());
            if (column.nans() != ColumnSummary.UNCOUNTED) {
                nans.put(id, column.nans());
            }
            if (column.lower() != null) {
                lower.put(id, column.lower());
            }
            if (column.upper() != null) {
                upper.put(id, column.upper());
            }
        }
        return new Metrics(rows, sizes, values, nulls, nans, lower, upper);
    }

    private static void writeValue(Encoder out, @Nullable ByteBuffer value) throws IOException {
        out.writeBoolean(value != null);
        if (value != null) {
            out.writeBytes(value);
        }
    }

    private static @Nullable ByteBuffer readValue(Decoder in) throws IOException {
        return in.readBoolean() ? in.readBytes(null) : null;
    }
}
