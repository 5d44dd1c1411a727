package io.tidewater.lake.iceberg;

import org.apache.iceberg.DataFile;

/**
 * Derives a table's snapshot ids, so that a manifest can name its snapshot before that is committed, and a file's
 * sequence numbers tell which snapshot added it. They stay below 2^53, so that JavaScript reads them exactly.
 */
public final class SnapshotIds {
    private static final long REWRITE_BIT = 1L << 52;

    private SnapshotIds() {}

    public static long ofAppendTo(Metadata parent) {
        return at(parent, parent.lastSequenceNumber() + 1);
    }

    /**
     * Appends may overtake a round of maintenance, so its id follows from the version that it read. Of the rounds that
     * read one snapshot, only the first can commit.
     */
    public static long ofRewriteOf(Metadata base) {
        return at(base, base.lastSequenceNumber()) | REWRITE_BIT;
    }

    /** The bit is among those that every commit of a table shares, so none of them has this id. */
    static long ofSquashed(long snapshotId) {
        return snapshotId ^ (REWRITE_BIT >> 1);
    }

    /** A compacted file's data sequence number is that of the version that its round read, and so below its own. */
    static long thatAdded(DataFile file, Metadata table) {
        long sequence = file.dataSequenceNumber();
        return at(table, sequence) | (sequence < file.fileSequenceNumber() ? REWRITE_BIT : 0);
    }

    private static long at(Metadata table, long sequenceNumber) {
        return ((long) (table.tableUuid().hashCode() & 0xF_FFFF) << 32) + sequenceNumber;
    }
}
