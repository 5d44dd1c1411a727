package io.tidewater.lake.iceberg;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import io.tidewater.api.rows.Iterators;
import io.tidewater.lake.compat.ListedStatistics;
import java.util.Iterator;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types.IntegerType;
import org.apache.iceberg.types.Types.LongType;
import org.apache.iceberg.types.Types.StructType;

/**
 * Encodes the manifests of one schema and partitioning. Iceberg's manifest writer derives all of this again for every
 * file, which takes longer than writing a manifest of one entry. Thread-safe.
 */
final class ManifestFormat {
    private final Schema schema;
    private final AvroFormat avro;

    ManifestFormat(PartitionSpec spec) {
        this(spec, "data");
    }

    /** @param content {@code data} or {@code deletes} */
    ManifestFormat(PartitionSpec spec, String content) {
        schema = spec.schema();
        var partition = StructType.of(spec.partitionType().fields().stream()
                .map(field -> optional(field.fieldId(), AvroFormat.validName(field.name()), field.type()))
                .toList());
        var file = StructType.of(
                DataFile.CONTENT.asRequired(),
                DataFile.FILE_PATH,
                DataFile.FILE_FORMAT,
                required(DataFile.PARTITION_ID, DataFile.PARTITION_NAME, partition),
                DataFile.RECORD_COUNT,
                DataFile.FILE_SIZE,
                DataFile.COLUMN_SIZES,
                DataFile.VALUE_COUNTS,
                DataFile.NULL_VALUE_COUNTS,
                DataFile.NAN_VALUE_COUNTS,
                DataFile.LOWER_BOUNDS,
                DataFile.UPPER_BOUNDS,
                DataFile.SPLIT_OFFSETS);
        avro = new AvroFormat(
                "manifest_entry",
                StructType.of(
                        required(0, "status", IntegerType.get()),
                        optional(1, "snapshot_id", LongType.get()),
                        optional(3, "sequence_number", LongType.get()),
                        optional(4, "file_sequence_number", LongType.get()),
                        required(2, "data_file", file)),
                headerOf(spec, content));
    }

    private static Map<String, String> headerOf(PartitionSpec spec, String content) {
        return Map.of(
                "schema", SchemaParser.toJson(spec.schema()),
                "schema-id", Integer.toString(spec.schema().schemaId()),
                "partition-spec",
                        Metadata.tree(PartitionSpecParser.toJson(spec))
                                .get("fields")
                                .toString(),
                "partition-spec-id", Integer.toString(spec.specId()),
                "content", content);
    }

    byte[] write(Iterator<ManifestEntry> entries) {
        return avro.write(Iterators.map(entries, this::toRow));
    }

    private AvroFormat.Row toRow(ManifestEntry entry) {
        DataFile file = entry.file();
        var statistics = ListedStatistics.of(file, schema);
        var fields = AvroFormat.row(
                file.content().id(),
                file.location(),
                file.format().name(),
                file.partition(),
                file.recordCount(),
                file.fileSizeInBytes(),
                file.columnSizes(),
                file.valueCounts(),
                statistics.nullCounts(),
                statistics.nanCounts(),
                statistics.lowerBounds(),
                statistics.upperBounds(),
                file.splitOffsets());
        return AvroFormat.row(
                entry.status().code,
                entry.snapshotId(),
                entry.dataSequenceNumber(),
                entry.fileSequenceNumber(),
                fields);
    }
}
