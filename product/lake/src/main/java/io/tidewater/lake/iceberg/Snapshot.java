package io.tidewater.lake.iceberg;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One entry of a metadata file's snapshots. {@link Summary} reads and writes its summary. */
public record Snapshot(
        long sequenceNumber,
        long snapshotId,
        @Nullable Long parentSnapshotId,
        long timestampMs,
        Map<String, String> summary,
        String manifestList,
        int schemaId) {
    public Snapshot with(Summary other) {
        return new Snapshot(
                sequenceNumber, snapshotId, parentSnapshotId, timestampMs, other.entries(), manifestList, schemaId);
    }

    public Metadata.LogEntry logEntry() {
        return new Metadata.LogEntry(timestampMs, snapshotId);
    }
}
