package io.tidewater.lake.iceberg;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/**
 * A data file or a delete file as a manifest would list it. Iceberg's own builder derives and prints an Avro schema of the partition for
 * every file, which takes longer than the rest of a commit.
 *
 * @param dataSequenceNumber absent until a version holds it, as is {@code fileSequenceNumber}
 */
record MergedFile(
        int specId,
        String path,
        StructLike partition,
        long fileSizeInBytes,
        @Nullable List<Long> splitOffsets,
        Metrics metrics,
        @Nullable Long dataSequenceNumber,
        @Nullable Long fileSequenceNumber)
        implements DataFile {
    MergedFile(
            int specId,
            String path,
            StructLike partition,
            long fileSizeInBytes,
            List<Long> splitOffsets,
            Metrics metrics,
            @Nullable Long sequenceNumber) {
        this(specId, path, partition, fileSizeInBytes, splitOffsets, metrics, sequenceNumber, null);
    }

    @Override
    public @Nullable Long pos() {
        return null;
    }

    @Override
    public FileContent content() {
        return path.endsWith(DeleteEntry.EXTENSION) ? FileContent.POSITION_DELETES : FileContent.DATA;
    }

    @Override
    public FileFormat format() {
        return FileFormat.PARQUET;
    }

    @Override
    public long recordCount() {
        return metrics.recordCount();
    }

    @Override
    public Map<Integer, Long> columnSizes() {
        return metrics.columnSizes();
    }

    @Override
    public Map<Integer, Long> valueCounts() {
        return metrics.valueCounts();
    }

    @Override
    public Map<Integer, Long> nullValueCounts() {
        return metrics.nullValueCounts();
    }

    @Override
    public Map<Integer, Long> nanValueCounts() {
        return metrics.nanValueCounts();
    }

    @Override
    public Map<Integer, ByteBuffer> lowerBounds() {
        return metrics.lowerBounds();
    }

    @Override
    public Map<Integer, ByteBuffer> upperBounds() {
        return metrics.upperBounds();
    }

    @Override
    public @Nullable ByteBuffer keyMetadata() {
        return null;
    }

    @Override
    public DataFile copy() {
        return this;
    }

    @Override
    public DataFile copyWithoutStats() {
        return new MergedFile(
                specId,
                path,
                partition,
                fileSizeInBytes,
                splitOffsets,
                new Metrics(recordCount(), null, null, null, null),
                dataSequenceNumber,
                fileSequenceNumber);
    }
}
