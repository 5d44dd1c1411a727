package io.tidewater.lake.iceberg;

import io.tidewater.lake.iceberg.ManifestEntry.Status;
import io.tidewater.lake.object.SortMarks;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** Counts a manifest's entries as they are written, for its name and for its row in a manifest list. Used by one thread. */
final class ManifestTally {
    private static final int NO_FILE_YET = -1;

    private final int[] files = new int[3];
    private final long[] rows = new long[3];
    private final List<DataFile> listed = new ArrayList<>();
    private long oldestSequence = Manifest.UNASSIGNED;
    private int order = NO_FILE_YET;

    /** Gives the entry back, and keeps none of its statistics. */
    ManifestEntry count(ManifestEntry entry) {
        DataFile file = entry.file();
        files[entry.status().code]++;
        rows[entry.status().code] += file.recordCount();
        listed.add(file.copyWithoutStats());
        if (entry.status() != Status.DELETED) {
            int own = SortMarks.in(file.location());
            order = order == NO_FILE_YET || order == own ? own : 0;
            Long sequence = entry.dataSequenceNumber();
            if (sequence != null && (oldestSequence == Manifest.UNASSIGNED || sequence < oldestSequence)) {
                oldestSequence = sequence;
            }
        }
        return entry;
    }

    /** The id of the sort order that all live files are in, or 0. */
    int commonOrder() {
        return Math.max(0, order);
    }

    Manifest toManifest(String location, int length, PartitionSpec spec) {
        return new Manifest(
                location,
                length,
                spec.specId(),
                Manifest.UNASSIGNED,
                oldestSequence,
                Manifest.UNASSIGNED,
                files[Status.ADDED.code],
                files[Status.EXISTING.code],
                files[Status.DELETED.code],
                rows[Status.ADDED.code],
                rows[Status.EXISTING.code],
                rows[Status.DELETED.code],
                PartitionRange.of(spec, listed));
    }
}
