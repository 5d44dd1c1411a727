package io.tidewater.core.format.record;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import java.util.List;

/** A {@link Merge} as it is stored. */
public record SavedMerge(int tablet, long from, long to, List<SavedFile> files) {
    /** A {@link DataFile} as it is stored. */
    public record SavedFile(String key, long rows, long sizeBytes, byte[] details) {}

    public static SavedMerge of(Merge merge) {
        List<SavedFile> files = merge.files().stream()
                .map(file -> new SavedFile(file.key(), file.rows(), file.sizeBytes(), file.details()))
                .toList();
        return new SavedMerge(merge.tablet(), merge.from(), merge.to(), files);
    }

    public Merge restore() {
        List<DataFile> restored = files.stream()
                .map(file -> new DataFile(file.key(), file.rows(), file.sizeBytes(), file.details()))
                .toList();
        return new Merge(tablet, from, to, restored);
    }
}
