package io.tidewater.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * Derives a table's snapshot ids, so that a manifest can name its snapshot before that is committed. The low bits are a
 * sequence number, so no two snapshots that are kept share an id. A restore winds those numbers back, so the others are
 * a hash of the commit's parent and time. They stay below 2^53, so that JavaScript reads them exactly.
 */
public final class SnapshotIds {
    private static final long REWRITE_BIT = 1L << 52;
    private static final int SEQUENCE_BITS = 20;

    private SnapshotIds() {}

    public static long ofAppendTo(Metadata parent, long nowMillis) {
        return ofStepFrom(parent, parent.lastSequenceNumber() + 1, nowMillis);
    }

    /** For any of the snapshots that the version after this one adds. */
    public static long ofStepFrom(Metadata parent, long sequence, long nowMillis) {
        return at(parent, sequence, nowMillis);
    }

    /**
     * Appends may overtake a round of maintenance, so its id follows from the version that it read. Of the rounds that
     * read one snapshot, only the first can commit.
     */
    public static long ofRewriteOf(Metadata base, long nowMillis) {
        return at(base, base.lastSequenceNumber(), nowMillis) | REWRITE_BIT;
    }

    /** For the first snapshot of a restored table, which stands for this version's. */
    public static long ofCopyOf(Metadata copy) {
        return at(copy, copy.lastSequenceNumber(), copy.lastUpdatedMs());
    }

    /** It keeps the sequence number, which no other commit of its kind has, so none of them has this id. */
    static long ofSquashed(long snapshotId) {
        return snapshotId ^ (REWRITE_BIT >> 1);
    }

    /** Not the id of an earlier squashed snapshot, from which an incremental scan would then be let start. */
    static long beforeSquashed(long snapshotId) {
        return snapshotId ^ (REWRITE_BIT >> 2);
    }

    /**
     * A parent that no snapshot is, for a snapshot of a table with a primary key. Spark's incremental scan passes over such snapshots in
     * silence, since they are overwrites. It fails if it cannot walk back to its start, and this sees to that.
     */
    public static long unseenBefore(long snapshotId) {
        return snapshotId ^ (REWRITE_BIT >> 3);
    }

    private static long at(Metadata table, long sequenceNumber, long nowMillis) {
        String commit = table.tableUuid() + "/" + table.currentSnapshotId() + "/" + nowMillis;
        long hash = UUID.nameUUIDFromBytes(commit.getBytes(UTF_8)).getMostSignificantBits() >>> Integer.SIZE;
        return (hash << SEQUENCE_BITS) + sequenceNumber % (1L << SEQUENCE_BITS);
    }
}
