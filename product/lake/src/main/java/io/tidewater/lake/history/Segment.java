package io.tidewater.lake.history;

import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import java.util.List;
import java.util.stream.Stream;

/**
 * A run of a table's older snapshots, stored apart from its metadata file.
 *
 * @param snapshots oldest first, with short summaries
 * @param replaced the keys that these snapshots reach, apart from their lists, and that no later one does
 */
public record Segment(List<Snapshot> snapshots, List<String> replaced) {
    /** All of this line of snapshots but the last, which says what it replaced. */
    static Segment before(List<Snapshot> line) {
        return new Segment(
                line.subList(0, line.size() - 1).stream()
                        .map(snapshot -> snapshot.with(Summary.of(snapshot).shortened()))
                        .toList(),
                line.stream()
                        .skip(1)
                        .flatMap(child -> Summary.of(child).replacedKeys().stream())
                        .toList());
    }

    static Segment joining(List<Segment> parts) {
        return new Segment(
                parts.stream().flatMap(part -> part.snapshots.stream()).toList(),
                parts.stream().flatMap(part -> part.replaced.stream()).toList());
    }

    public static Segment parse(String key, byte[] json) {
        return Metadata.parse(key, json, Segment.class);
    }

    Upload named(String keyPrefix) {
        return CheckedKeys.name(keyPrefix + "h", ".history.json", Metadata.toJson(this));
    }

    /** What is garbage once these snapshots and all before them have expired. */
    public Stream<String> keys(LakeStore store) {
        return Stream.concat(
                snapshots.stream().map(snapshot -> store.keyOf(snapshot.manifestList())), replaced.stream());
    }
}
