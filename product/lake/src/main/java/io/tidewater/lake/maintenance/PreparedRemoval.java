package io.tidewater.lake.maintenance;

import io.tidewater.core.port.Lake;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestEntry;
import java.util.List;
import org.apache.iceberg.PartitionSpec;

/**
 * A round of a removal whose files and manifests are stored.
 *
 * @param split puts the same rows in files that are wholly doomed or not at all
 */
public record PreparedRemoval(PreparedRewrite split, List<Doomed> doomed) implements Lake.Sifted {
    /** One of the split's manifests, and its live entries, all of which are to be dropped. */
    public record Doomed(Manifest manifest, PartitionSpec spec, List<ManifestEntry> entries) {}

    @Override
    public List<Lake.Upload> uploads() {
        return split.uploads();
    }

    @Override
    public boolean changesFiles() {
        return !split.oldManifests().isEmpty();
    }

    @Override
    public boolean more() {
        return split.more();
    }

    /** How many {@link Sifter#apply} adds. */
    public int snapshots() {
        return (changesFiles() ? 1 : 0) + (doomed.isEmpty() ? 0 : 2);
    }
}
