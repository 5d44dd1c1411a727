package io.tidewater.lake.iceberg;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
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
    /** No reader knows this scheme, and each names it in its error. */
    private static final String WITHHELD = "read-this-snapshot-with-spark-or-a-receipt://";

    /** Tidewater itself reads a snapshot that is stored {@link #withheld} like any other. */
    @JsonCreator
    static Snapshot parsed(
            @JsonProperty("sequence-number") long sequenceNumber,
            @JsonProperty("snapshot-id") long snapshotId,
            @JsonProperty("parent-snapshot-id") @Nullable Long parentSnapshotId,
            @JsonProperty("timestamp-ms") long timestampMs,
            @JsonProperty("summary") Map<String, String> summary,
            @JsonProperty("manifest-list") String manifestList,
            @JsonProperty("schema-id") int schemaId) {
        String list = manifestList.startsWith(WITHHELD) ? manifestList.substring(WITHHELD.length()) : manifestList;
        return new Snapshot(sequenceNumber, snapshotId, parentSnapshotId, timestampMs, summary, list, schemaId);
    }

    /** The same snapshot, with a manifest list that no stock reader can open. */
    public Snapshot withheld() {
        return new Snapshot(
                sequenceNumber, snapshotId, parentSnapshotId, timestampMs, summary, WITHHELD + manifestList, schemaId);
    }

    public Snapshot with(Summary other) {
        return new Snapshot(
                sequenceNumber, snapshotId, parentSnapshotId, timestampMs, other.entries(), manifestList, schemaId);
    }

    /**
     * An oldest snapshot that holds what this one does. It is not this commit, so it does not answer to this id. Its parent
     * is one that nobody has seen: a reader that goes back further then fails, where without one it would stop in silence.
     */
    public Snapshot squashed() {
        return new Snapshot(
                sequenceNumber,
                SnapshotIds.ofSquashed(snapshotId),
                SnapshotIds.beforeSquashed(snapshotId),
                timestampMs,
                Summary.of(this).squashed().entries(),
                manifestList,
                schemaId);
    }

    /**
     * A parent for this snapshot of a table with a primary key: an append that no reader can open. An incremental scan that has no start
     * passes over overwrites in silence, and would find no rows. It walks back to this one, and fails.
     */
    public Snapshot tripwire() {
        return new Snapshot(
                sequenceNumber - 1,
                SnapshotIds.unseenBefore(snapshotId),
                null,
                timestampMs,
                Map.of("operation", "append"),
                "follow-a-table-with-a-primary-key-by-a-scan-of-changes://" + manifestList,
                schemaId);
    }

    public Snapshot inSchema(int otherId) {
        return new Snapshot(sequenceNumber, snapshotId, parentSnapshotId, timestampMs, summary, manifestList, otherId);
    }

    public Snapshot after(Snapshot parent) {
        return new Snapshot(
                sequenceNumber, snapshotId, parent.snapshotId, timestampMs, summary, manifestList, schemaId);
    }

    public Metadata.LogEntry logEntry() {
        return new Metadata.LogEntry(timestampMs, snapshotId);
    }
}
