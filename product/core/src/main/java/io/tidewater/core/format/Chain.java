package io.tidewater.core.format;

import java.util.List;
import java.util.stream.Stream;

/**
 * The segments that a log has passed through.
 *
 * @param starts where each began, in order. Earlier positions lie in {@link Segment#FIRST}
 * @param stops fences in segments that an accepted loss has cut off, where a former owner could still write
 */
public record Chain(List<LogPlace> starts, List<LogPlace> stops) {
    public static final Chain UNLINKED = new Chain(List.of(), List.of());

    /** A position beyond the log's end is taken to lie in the last segment. */
    public LogPlace placeOf(long position) {
        // By halves, since every snapshot asks for every fence, on the loop, and each owner adds a fence and a segment.
        int begun = 0;
        for (int end = starts.size(); begun < end; ) {
            int middle = (begun + end) >>> 1;
            if (starts.get(middle).position() <= position) {
                begun = middle + 1;
            } else {
                end = middle;
            }
        }
        return (begun == 0 ? Segment.FIRST : starts.get(begun - 1).segment()).at(position);
    }

    public Segment last() {
        return starts.isEmpty() ? Segment.FIRST : starts.getLast().segment();
    }

    public Chain then(LogPlace start) {
        return new Chain(Stream.concat(starts.stream(), Stream.of(start)).toList(), stops);
    }

    /** Whether {@code accept-loss} made the log leap to this position, which therefore has a snapshot but never had an object. */
    public boolean leapsTo(long position) {
        return starts.contains(Segment.FIRST.at(position + 1));
    }

    /** The folders of the segments that hold any position after this one, the last segment included. */
    public List<LogFolder> foldersAfter(long position, ShardId shard) {
        return Stream.concat(
                        Stream.of(placeOf(position + 1)), starts.stream().filter(start -> start.position() > position))
                .map(place -> place.segment().folderOf(shard.name()))
                .distinct()
                .toList();
    }

    /** What must never be deleted (rule R3), given the positions of the log's own fences. */
    public List<LogPlace> kept(List<Long> fences) {
        return Stream.concat(fences.stream().map(this::placeOf), stops.stream()).toList();
    }
}
