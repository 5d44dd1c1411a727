package io.tidewater.core.format.record;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import java.util.AbstractList;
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

    /** Converts each as it is read, and so on the thread that encodes a snapshot and not on the loop. */
    public static List<SavedMerge> ofAll(List<Merge> merges) {
        List<Merge> fixed = List.copyOf(merges);
        return fixed.isEmpty()
                ? List.of()
                : new AbstractList<>() {
                    @Override
                    public SavedMerge get(int index) {
                        return SavedMerge.of(fixed.get(index));
                    }

                    @Override
                    public int size() {
                        return fixed.size();
                    }
                };
    }

    public Merge restore() {
        List<DataFile> restored = files.stream().map(SavedFile::restore).toList();
        return new Merge(tablet, from, to, restored);
    }
}
