package io.tidewater.core.format.record;

import io.tidewater.api.table.Merge;
import io.tidewater.core.format.Envelope;
import java.util.List;

/** Merges on their way to their table's home through the store, since they list too many files for a call. */
public record MergeList(List<SavedMerge> merges) {
    public static byte[] encode(List<Merge> merges, int level) {
        return Envelope.MERGE_LIST.write(
                new MergeList(merges.stream().map(SavedMerge::of).toList()), level);
    }

    public static List<Merge> decode(String key, byte[] bytes) {
        return Envelope.MERGE_LIST.read(key, bytes, MergeList.class).merges().stream()
                .map(SavedMerge::restore)
                .toList();
    }
}
