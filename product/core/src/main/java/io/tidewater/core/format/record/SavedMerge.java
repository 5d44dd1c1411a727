package io.tidewater.core.format.record;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import java.util.List;

/** A {@link Merge} as it is stored. */
public record SavedMerge(int tablet, long from, long to, List<SavedFile> files) {
    /** A {@link DataFile} as it is stored. */
    public record SavedFile(String key, long rows, long sizeBytes, byte[] details) {
        static SavedFile of(DataFile file) {
            return new SavedFile(file.key(), file.rows(), file.sizeBytes(), file.details());
        }

        DataFile restore() {
            return new DataFile(key, rows, sizeBytes, details);
        }
    }

    public static SavedMerge of(Merge merge) {
        List<SavedFile> files = merge.files().stream().map(SavedFile::of).toList();
        return new SavedMerge(merge.tablet(), merge.from(), merge.to(), files);
    }

    public Merge restore() {
        List<DataFile> restored = files.stream().map(SavedFile::restore).toList();
        return new Merge(tablet, from, to, restored);
    }
}
