package io.tidewater.lake.history;

import static java.util.stream.Collectors.joining;

import io.tidewater.lake.iceberg.Metadata;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a metadata file says of one {@link Segment}, which is enough to plan expiry without reading it.
 *
 * @param replacedAtMillis the time of the first append after its first snapshot, or the greatest long until a round has seen one
 * @param firstSequence that of its first snapshot, or 0 if format 2 made it
 */
public record SegmentRef(String key, int snapshots, long replacedAtMillis, long firstSequence) {
    private static final String PROPERTY = "tidewater.history";

    /** Oldest first. */
    public static List<SegmentRef> allIn(Metadata metadata) {
        String listed = metadata.properties().get(PROPERTY);
        return listed == null
                ? List.of()
                : Arrays.stream(listed.split(",", -1))
                        .map(entry -> entry.split(":", -1))
                        .map(parts -> new SegmentRef(
                                parts[0],
                                Integer.parseInt(parts[1]),
                                Long.parseLong(parts[2]),
                                parts.length > 3 ? Long.parseLong(parts[3]) : 0))
                        .toList();
    }

    /** The table's properties, with these segments in place of its own. */
    public static Map<String, String> listedIn(Metadata metadata, List<SegmentRef> segments) {
        var properties = new LinkedHashMap<>(metadata.properties());
        properties.remove(PROPERTY);
        if (!segments.isEmpty()) {
            properties.put(
                    PROPERTY,
                    segments.stream()
                            .map(segment -> segment.key + ":" + segment.snapshots + ":" + segment.replacedAtMillis + ":"
                                    + segment.firstSequence)
                            .collect(joining(",")));
        }
        return properties;
    }
}
