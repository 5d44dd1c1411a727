package io.tidewater.lake.maintenance;

import io.tidewater.api.table.TableName;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.RowsRead;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestEntry;
import io.tidewater.lake.stamp.FileStamps;
import java.util.List;
import org.apache.iceberg.DataFile;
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

    /** Fails unless the doomed rows are exactly those that were read. */
    public void requireOnly(RowsRead read, TableName table) {
        List<DataFile> files = doomed.stream()
                .flatMap(some -> some.entries().stream())
                .map(ManifestEntry::file)
                .toList();
        read.requireSame(
                table,
                files.stream().mapToLong(DataFile::recordCount).sum(),
                files.stream()
                        .mapToLong(file -> FileStamps.of(file).newest())
                        .max()
                        .orElse(0));
    }

    /** How many {@link Sifter#apply} adds. */
    public int snapshots() {
        return (changesFiles() ? 1 : 0) + (doomed.isEmpty() ? 0 : 2);
    }
}
