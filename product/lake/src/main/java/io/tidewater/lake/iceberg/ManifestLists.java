package io.tidewater.lake.iceberg;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/** Manifest list files. Iceberg's own writer for them is not public. */
public final class ManifestLists {
    private static final AvroFormat AVRO = new AvroFormat(
            "manifest_file",
            StructType.of(
                    ManifestFile.PATH,
                    ManifestFile.LENGTH,
                    ManifestFile.SPEC_ID,
                    ManifestFile.MANIFEST_CONTENT.asRequired(),
                    ManifestFile.SEQUENCE_NUMBER.asRequired(),
                    ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
                    ManifestFile.SNAPSHOT_ID,
                    ManifestFile.ADDED_FILES_COUNT.asRequired(),
                    ManifestFile.EXISTING_FILES_COUNT.asRequired(),
                    ManifestFile.DELETED_FILES_COUNT.asRequired(),
                    ManifestFile.ADDED_ROWS_COUNT.asRequired(),
                    ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
                    ManifestFile.DELETED_ROWS_COUNT.asRequired(),
                    ManifestFile.PARTITION_SUMMARIES),
            Map.of());

    private ManifestLists() {}

    public static byte[] write(
            long snapshotId, @Nullable Long parentId, long sequenceNumber, List<Manifest> manifests) {
        return AVRO.write(
                rowsOf(manifests),
                "snapshot-id",
                Long.toString(snapshotId),
                "parent-snapshot-id",
                String.valueOf(parentId),
                "sequence-number",
                Long.toString(sequenceNumber));
    }

    /** A list's rows without its header, to be kept in memory. */
    public static byte[] toRows(List<Manifest> manifests) {
        var rows = new ByteArrayOutputStream(256 * manifests.size());
        AVRO.encode(rowsOf(manifests), rows);
        return rows.toByteArray();
    }

    /** Reads what {@link #toRows} gave, which lies between {@code from} and the array's end. */
    public static List<Manifest> fromRows(byte[] bytes, int from) {
        return AvroFiles.readRows(AVRO.schemaJson(), bytes, from, ManifestLists::fromRecord);
    }

    private static Iterator<AvroFormat.Row> rowsOf(List<Manifest> manifests) {
        var rows = new ArrayList<AvroFormat.Row>(manifests.size());
        manifests.forEach(manifest -> rows.add(toRow(manifest)));
        return rows.iterator();
    }

    public static List<Manifest> read(byte[] file) {
        return AvroFiles.read(file, ManifestLists::fromRecord);
    }

    private static AvroFormat.Row toRow(Manifest manifest) {
        var ranges = new ArrayList<AvroFormat.Row>();
        for (PartitionFieldSummary range : manifest.partitions()) {
            ranges.add(
                    AvroFormat.row(range.containsNull(), range.containsNaN(), range.lowerBound(), range.upperBound()));
        }
        return AvroFormat.row(
                manifest.path(),
                manifest.length(),
                manifest.partitionSpecId(),
                manifest.content().id(),
                manifest.sequenceNumber(),
                manifest.minSequenceNumber(),
                manifest.snapshotId(),
                manifest.addedFilesCount(),
                manifest.existingFilesCount(),
                manifest.deletedFilesCount(),
                manifest.addedRowsCount(),
                manifest.existingRowsCount(),
                manifest.deletedRowsCount(),
                ranges);
    }

    private static Manifest fromRecord(GenericRecord entry) {
        return new Manifest(
                entry.get("manifest_path").toString(),
                (Long) entry.get("manifest_length"),
                (Integer) entry.get("partition_spec_id"),
                (Long) entry.get("sequence_number"),
                (Long) entry.get("min_sequence_number"),
                (Long) entry.get("added_snapshot_id"),
                (Integer) entry.get("added_files_count"),
                (Integer) entry.get("existing_files_count"),
                (Integer) entry.get("deleted_files_count"),
                (Long) entry.get("added_rows_count"),
                (Long) entry.get("existing_rows_count"),
                (Long) entry.get("deleted_rows_count"),
                ((List<?>) entry.get("partitions"))
                        .stream().map(range -> rangeFrom((GenericRecord) range)).toList());
    }

    private static PartitionFieldSummary rangeFrom(GenericRecord range) {
        return new PartitionRange(
                (Boolean) range.get("contains_null"),
                (Boolean) range.get("contains_nan"),
                (ByteBuffer) range.get("lower_bound"),
                (ByteBuffer) range.get("upper_bound"));
    }
}
