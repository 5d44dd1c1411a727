package io.tidewater.lake.keys;

import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Summary;
import java.util.List;
import org.apache.iceberg.DataFile;

/**
 * What a change does to its table's delete files. The change adds its snapshots to its commit through this, so that they get those
 * files. It holds only against the version that it was worked out for. Used once.
 */
public interface Resolution {

    /** For a table without a key, and for a change that only lists the same files again. */
    Resolution NONE = new Resolution() {};

    /** As {@link Commit#addSnapshot}, for the snapshot that adds or rewrites the change's files. */
    default void addSnapshot(Commit commit, long id, List<Manifest> kept, List<Manifest> added, Summary summary) {
        commit.addSnapshot(id, kept, added, summary);
    }

    /** The same for a later snapshot, which drops these data files. */
    default void addRemoval(
            Commit commit,
            long id,
            List<Manifest> kept,
            List<Manifest> added,
            Summary summary,
            List<DataFile> dropped) {
        commit.addSnapshot(id, kept, added, summary);
    }

    /** For a round, which has put the properties of the version that it read in place of the parent's. */
    default void keepHistory(Commit commit) {}
}
