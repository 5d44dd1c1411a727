package io.tidewater.lake.history;

import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.LakeStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Keeps a table's snapshots for a time, at no cost to its commits. A round of maintenance moves all but the newest out
 * of the metadata file into segments, and expires the oldest. {@link WholeHistory} puts them back for readers.
 *
 * <p>A snapshot's age runs from the next append, because until then a consumer could have stopped at it: Spark's position
 * never moves onto a round of maintenance. One more is kept than that needs, to stand for all that has expired.
 * Snapshots that reach removed rows go by {@link Purges} too, which wait for no append. Thread-safe.
 */
public final class History {
    /** A consumer that is away for six hours has one more in which to catch up. */
    public static final Duration DEFAULT_KEEP = Duration.ofHours(7);

    /** The default time at a commit a second. It bounds a load of the whole history at about 14 MB. */
    private static final int MOST_SNAPSHOTS = 30_000;

    private static final long NOT_YET = Long.MAX_VALUE;
    private static final int LEFT_IN_FILE = 2;
    private static final int SMALLEST_SEGMENT = 8;
    private static final int LARGEST_SEGMENT = 2048;

    /** The keys of about 12,000 files. */
    private static final int BULKY_CHARACTERS = 1 << 20;

    /** A segment expires whole, so it spans no more than this fraction of the time, unless one round filled it. */
    private static final int SPAN_DIVISOR = 8;

    /**
     * What one round does to the history.
     *
     * @param firstSequence that of the oldest snapshot that stays in the metadata file
     */
    public record Change(
            long firstSequence, Map<String, String> properties, List<Upload> uploads, List<String> obsolete) {
        public static Change none(Metadata table) {
            return new Change(0, table.properties(), List.of(), List.of());
        }

        public boolean isNoneIn(Metadata table) {
            return obsolete.isEmpty() && properties.equals(table.properties());
        }
    }

    private final LakeStore store;
    private final long keepMillis;
    private final Executor executor;

    public History(LakeStore store, Duration keep, Executor executor) {
        this.store = store;
        this.keepMillis = keep.toMillis();
        this.executor = executor;
    }

    /** Whether rounds are so rare that one is worth having only to expire snapshots. */
    public boolean isOverdue(Metadata table, long nowMillis) {
        return secondReplacedAt(datedSegmentsOf(table), table.snapshots()) <= nowMillis - 2 * keepMillis;
    }

    /** Whether these snapshots, which every commit writes again, name so many replaced keys that they should go to a segment now. */
    public static boolean isBulky(List<Snapshot> line) {
        long characters = 0;
        for (int i = 0; i < line.size() - LEFT_IN_FILE; i++) {
            characters += Summary.of(line.get(i)).replacedCharacters();
        }
        return characters > BULKY_CHARACTERS;
    }

    public Duration purgeDelay() {
        return Duration.ofMillis(keepMillis + keepMillis / SPAN_DIVISOR);
    }

    /** The properties of a table whose snapshots before this one reach rows that have just been removed. */
    public Map<String, String> purgingBefore(long sequence, Map<String, String> properties, long nowMillis) {
        return Purges.in(properties)
                .with(sequence, nowMillis + keepMillis, nowMillis + purgeDelay().toMillis())
                .listedIn(properties);
    }

    /** It can be applied to any later version that only appends and schema changes have led to. */
    public CompletableFuture<Change> tidy(Metadata table, String keyPrefix, long nowMillis) {
        long oldestKept = Purges.in(table.properties()).oldestKeptAt(nowMillis);
        Purges pending = Purges.in(table.properties()).after(oldestKept);
        long horizon = table.lastUpdatedMs() - keepMillis;
        var segments = new ArrayList<>(datedSegmentsOf(table));
        var line = new ArrayList<>(table.snapshots());
        var expired = new ArrayList<SegmentRef>();
        while (!segments.isEmpty()
                && (secondReplacedAt(segments, line) <= horizon
                        || segments.getFirst().firstSequence() < oldestKept
                        || count(segments) - segments.getFirst().snapshots() >= MOST_SNAPSHOTS)) {
            expired.add(segments.removeFirst());
        }
        var obsolete = new ArrayList<String>();
        while (segments.isEmpty()
                && !line.isEmpty()
                && (secondReplacedAt(segments, line) <= horizon
                        || line.getFirst().sequenceNumber() < oldestKept)) {
            Segment.before(line.subList(0, 2)).keys(store).forEach(obsolete::add);
            line.removeFirst();
        }
        long firstReplacedAt = replacedAt(line, 0);
        int movable = line.size() - LEFT_IN_FILE;
        long firstInFile = line.isEmpty() ? 0 : line.getFirst().sequenceNumber();
        int moved = movable < SMALLEST_SEGMENT && !isBulky(line)
                ? 0
                : (int) Math.min(movable, pending.nextAfter(firstInFile) - firstInFile);
        List<SegmentRef> joined = moved == 0
                ? List.of()
                : takeJoinable(
                        segments,
                        moved,
                        table.lastUpdatedMs(),
                        segment -> pending.nextAfter(segment.firstSequence()) > firstInFile);
        joined.forEach(segment -> obsolete.add(segment.key()));
        return keysOf(expired)
                .thenCombineAsync(
                        fetch(joined),
                        (expiredKeys, parts) -> {
                            obsolete.addAll(expiredKeys);
                            var uploads = new ArrayList<Upload>();
                            if (moved > 0) {
                                var all = new ArrayList<>(parts);
                                all.add(Segment.before(line.subList(0, moved + 1)));
                                uploads.add(Segment.joining(all).named(keyPrefix));
                                segments.add(new SegmentRef(
                                        uploads.getFirst().key(),
                                        count(joined) + moved,
                                        joined.isEmpty()
                                                ? firstReplacedAt
                                                : joined.getFirst().replacedAtMillis(),
                                        joined.isEmpty()
                                                ? firstInFile
                                                : joined.getFirst().firstSequence()));
                            }
                            long first = line.isEmpty() ? 0 : line.get(moved).sequenceNumber();
                            return new Change(
                                    first,
                                    withoutFilters(oldestKept, pending.listedIn(SegmentRef.listedIn(table, segments))),
                                    uploads,
                                    obsolete);
                        },
                        executor);
    }

    private static Map<String, String> withoutFilters(long purgedAt, Map<String, String> properties) {
        if (purgedAt == 0) {
            return properties;
        }
        Replacements left = Replacements.in(properties).purgedThrough(purgedAt);
        return left.newest().isEmpty() ? properties : left.listedIn(properties);
    }

    /** Rounds go on while nobody appends, so a segment may be made before the append that its age runs from. */
    private static List<SegmentRef> datedSegmentsOf(Metadata table) {
        return SegmentRef.allIn(table).stream()
                .map(segment -> segment.replacedAtMillis() == NOT_YET
                        ? new SegmentRef(
                                segment.key(),
                                segment.snapshots(),
                                firstAppendAt(table.snapshots(), 0),
                                segment.firstSequence())
                        : segment)
                .toList();
    }

    /** The table's segments, and every key that only their snapshots reach. */
    public CompletableFuture<List<String>> keysOf(Metadata table) {
        return keysOf(SegmentRef.allIn(table));
    }

    private CompletableFuture<List<String>> keysOf(List<SegmentRef> segments) {
        return fetch(segments).thenApply(contents -> {
            var keys = new ArrayList<String>();
            segments.forEach(segment -> keys.add(segment.key()));
            contents.forEach(segment -> segment.keys(store).forEach(keys::add));
            return keys;
        });
    }

    /** A snapshot is written again only into a segment of twice the size, so a logarithmic number of times. */
    private List<SegmentRef> takeJoinable(
            List<SegmentRef> segments, int added, long nowMillis, Predicate<SegmentRef> purgedAlike) {
        var joined = new ArrayList<SegmentRef>();
        int size = added;
        while (!segments.isEmpty()
                && purgedAlike.test(segments.getLast())
                && segments.getLast().snapshots() < 2 * size
                && segments.getLast().snapshots() + size <= LARGEST_SEGMENT
                && nowMillis - segments.getLast().replacedAtMillis() <= keepMillis / SPAN_DIVISOR) {
            size += segments.getLast().snapshots();
            joined.addFirst(segments.removeLast());
        }
        return joined;
    }

    /** When the snapshot that would be the oldest, if the oldest segment or else snapshot went, was replaced. */
    private static long secondReplacedAt(List<SegmentRef> segments, List<Snapshot> line) {
        if (segments.size() > 1) {
            return segments.get(1).replacedAtMillis();
        }
        return replacedAt(line, segments.isEmpty() ? 1 : 0);
    }

    private static long replacedAt(List<Snapshot> line, int index) {
        return firstAppendAt(line, index + 1);
    }

    private static long firstAppendAt(List<Snapshot> line, int from) {
        for (int i = from; i < line.size(); i++) {
            if (Summary.of(line.get(i)).isAppend()) {
                return line.get(i).timestampMs();
            }
        }
        return NOT_YET;
    }

    private static int count(List<SegmentRef> segments) {
        return segments.stream().mapToInt(SegmentRef::snapshots).sum();
    }

    private CompletableFuture<List<Segment>> fetch(List<SegmentRef> segments) {
        List<String> keys = segments.stream().map(SegmentRef::key).toList();
        return store.fetchAll(keys)
                .thenApplyAsync(
                        contents -> IntStream.range(0, keys.size())
                                .mapToObj(i -> Segment.parse(keys.get(i), contents.get(i)))
                                .toList(),
                        executor);
    }
}
