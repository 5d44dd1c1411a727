package io.tidewater.lake.iceberg;

import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;

/** One entry of a manifest list. */
public record Manifest(
        String path,
        long length,
        int partitionSpecId,
        long sequenceNumber,
        long minSequenceNumber,
        Long snapshotId,
        Integer addedFilesCount,
        Integer existingFilesCount,
        Integer deletedFilesCount,
        Long addedRowsCount,
        Long existingRowsCount,
        Long deletedRowsCount,
        List<PartitionFieldSummary> partitions)
        implements ManifestFile {
    /** The sequence number of a manifest that no snapshot holds yet. */
    static final long UNASSIGNED = -1;

    /** Where a manifest stands in maintenance. Its extension says so. */
    public enum Kind {
        /** Written by an append. The next round folds it into the working manifest. */
        FRESH(".fresh.avro"),
        /** Holds the files that may still be compacted. Every round rewrites it. */
        WORKING(".working.avro"),
        /** Holds small files that the working manifest had no room for, until more of their partitions' have gathered. */
        SHELF(".shelf.avro"),
        /** Left alone, with its files, until the schema changes. */
        SETTLED(".settled.avro"),
        /** Lists all the {@linkplain DeleteEntry delete files} of one partition spec. The other kinds list data files. */
        DELETES(".deletes.avro");

        final String extension;

        Kind(String extension) {
            this.extension = extension;
        }

        public boolean names(String key) {
            return key.endsWith(extension);
        }
    }

    public boolean is(Kind kind) {
        return kind.names(path);
    }

    public int files() {
        return addedFilesCount + existingFilesCount;
    }

    public long rows() {
        return addedRowsCount + existingRowsCount;
    }

    /** This manifest as part of a snapshot, from which its added files inherit their sequence number. */
    public Manifest addedBy(long snapshot, long sequence) {
        return new Manifest(
                path,
                length,
                partitionSpecId,
                sequence,
                minSequenceNumber == UNASSIGNED ? sequence : minSequenceNumber,
                snapshot,
                addedFilesCount,
                existingFilesCount,
                deletedFilesCount,
                addedRowsCount,
                existingRowsCount,
                deletedRowsCount,
                partitions);
    }

    @Override
    public ManifestContent content() {
        return is(Kind.DELETES) ? ManifestContent.DELETES : ManifestContent.DATA;
    }

    @Override
    public ManifestFile copy() {
        return this;
    }
}
