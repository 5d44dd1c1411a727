package io.tidewater.lake.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.store.MissingObjectException;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A version of a table with every snapshot that is kept, as the catalog serves it. That can be megabytes of JSON, so it
 * is given in parts which all its readers, and those of later versions, share. Thread-safe.
 */
public final class WholeHistory {
    /** Spark's SQL shows a table's properties but not its UUID, by which a follower knows a table that was made again. */
    private static final String TABLE_ID = "tidewater.table-id";

    /**
     * Trino's {@code remove_orphan_files} needs no commit, and deletes whatever it cannot reach under a table's location:
     * history, receipts and staged parts. So engines are given this subfolder as the location. Nothing of ours lies there, and
     * they find files by their full paths. ClickHouse does not, so it is given the real one.
     */
    private static final String ENGINES = "/engines";

    /** AWS Glue refuses a load of over 5 MB. This leaves room under 4 MB for what the catalog puts around the metadata. */
    public static final long USUAL_BYTES = 3_900_000;

    /**
     * Some snapshots: the first two apart, and then the rest of each array as JSON, with a comma before each item.
     *
     * @param hasTripwires whether each is listed after its {@link Snapshot#tripwire}
     */
    private record Run(
            List<Snapshot> first, byte[] laterSnapshots, byte[] laterLog, boolean hasRefusals, boolean hasTripwires) {
        /** @param current the table's current snapshot, if that is among them */
        static Run of(List<Snapshot> stored, TimeTravelGuard guard, boolean hasTripwires, @Nullable Snapshot current) {
            List<Snapshot> snapshots = stored.stream()
                    .map(each -> guard.served(each, current != null && each.snapshotId() == current.snapshotId()))
                    .toList();
            var later = new ByteArrayOutputStream();
            var log = new ByteArrayOutputStream();
            int apart = Math.min(2, snapshots.size());
            for (Snapshot snapshot : snapshots.subList(apart, snapshots.size())) {
                later.write(',');
                later.writeBytes(entryOf(snapshot, hasTripwires));
                log.write(',');
                log.writeBytes(Metadata.toJson(snapshot.logEntry()));
            }
            return new Run(
                    List.copyOf(snapshots.subList(0, apart)),
                    later.toByteArray(),
                    log.toByteArray(),
                    stored.stream().anyMatch(guard::refuses),
                    hasTripwires);
        }

        static byte[] entryOf(Snapshot snapshot, boolean hasTripwire) {
            if (!hasTripwire) {
                return Metadata.toJson(snapshot);
            }
            Snapshot tripwire = snapshot.tripwire();
            var both = new ByteArrayOutputStream();
            both.writeBytes(Metadata.toJson(tripwire));
            both.write(',');
            both.writeBytes(Metadata.toJson(snapshot.after(tripwire)));
            return both.toByteArray();
        }

        long bytes() {
            return laterSnapshots.length
                    + laterLog.length
                    + first.stream()
                            .mapToLong(each ->
                                    entryOf(each, hasTripwires).length + Metadata.toJson(each.logEntry()).length + 2)
                            .sum();
        }

        /**
         * Where older snapshots have expired, a history that began with an append would pass for the whole table's, and
         * a new stream would miss their rows in silence. So it begins with one overwrite that stands for them all.
         * Readers refuse to stream that, and to resume from any commit that it covers.
         */
        Run asOldest() {
            if (first.size() < 2 || first.getFirst().parentSnapshotId() == null) {
                return this;
            }
            Snapshot root = first.getFirst().squashed();
            // The snapshots of a table with a primary key have parents that nobody has seen, and keep them.
            Snapshot next = Objects.equals(
                            first.getLast().parentSnapshotId(), first.getFirst().snapshotId())
                    ? first.getLast().after(root)
                    : first.getLast();
            return new Run(List.of(root, next), laterSnapshots, laterLog, hasRefusals, hasTripwires);
        }
    }

    private record Served(String key, TimeTravelGuard guard, boolean hasTripwires) {}

    private final AsyncLoadingCache<Served, Run> segments;

    public WholeHistory(LakeStore store, Executor executor, long cacheBytes) {
        this.segments = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((Served _, Run run) -> 1000 + run.laterSnapshots.length + run.laterLog.length)
                .expireAfterAccess(Duration.ofMinutes(15))
                .buildAsync((segment, _) -> store.fetch(segment.key)
                        .thenApplyAsync(
                                json -> Run.of(
                                        Segment.parse(segment.key, json).snapshots(),
                                        segment.guard,
                                        segment.hasTripwires,
                                        null),
                                executor));
    }

    /**
     * The history starts after the last damaged segment, if there is one, so that the rows can still be read.
     *
     * @param onlyCurrent leaves out the other snapshots. The log stays whole, for readers that fetch them later
     * @param lost segments that are known to be. Any other that is missing fails this, since the version may only have expired
     * @param mostBytes makes the history start later if it would not fit. The metadata file's own snapshots are always served
     */
    public CompletableFuture<List<byte[]>> of(
            Metadata stored, boolean onlyCurrent, ReaderLibrary reader, Set<String> lost, long mostBytes) {
        Metadata table =
                reader == ReaderLibrary.JAVA ? stored.with(stored.location() + ENGINES, stored.properties()) : stored;
        if (table.snapshots().isEmpty()) {
            return CompletableFuture.completedFuture(List.of(asServed(table).toJson()));
        }
        TimeTravelGuard guard = reader == ReaderLibrary.PYICEBERG ? TimeTravelGuard.of(table) : TimeTravelGuard.NONE;
        boolean hasTripwires =
                reader == ReaderLibrary.JAVA && table.properties().containsKey(Metadata.PRIMARY_KEY);
        List<Snapshot> snapshots =
                table.snapshots().stream().map(WholeHistory::parseable).toList();
        Run newest = Run.of(snapshots, guard, hasTripwires, table.currentSnapshot());
        return Futures.all(SegmentRef.allIn(table).stream()
                        .map(segment -> fetch(new Served(segment.key(), guard, hasTripwires), lost))
                        .toList())
                .thenApply(found -> {
                    var runs = new ArrayList<Run>();
                    found.forEach(run -> run.ifPresentOrElse(runs::add, runs::clear));
                    runs.add(newest);
                    keepNewest(table, runs, mostBytes);
                    if (!onlyCurrent) {
                        return join(table, runs, runs);
                    }
                    Snapshot current = (hasTripwires ? snapshots : table.snapshots()).getLast();
                    return join(
                            table,
                            runs,
                            List.of(Run.of(List.of(current), guard, hasTripwires, table.currentSnapshot())));
                });
    }

    /** Takes the oldest runs out of the list until the others fit. */
    private static void keepNewest(Metadata table, List<Run> runs, long mostBytes) {
        while (true) {
            runs.set(0, runs.getFirst().asOldest());
            long excess = runs.size() == 1
                    ? 0
                    : join(table, runs, runs).stream()
                                    .mapToLong(part -> part.length)
                                    .sum()
                            - mostBytes;
            if (excess <= 0) {
                return;
            }
            while (excess > 0 && runs.size() > 1) {
                excess -= runs.removeFirst().bytes();
            }
        }
    }

    private static Snapshot parseable(Snapshot snapshot) {
        Summary summary = Summary.of(snapshot);
        return summary.replacedCharacters() > Metadata.LONGEST_STRING ? snapshot.with(summary.shortened()) : snapshot;
    }

    private static Metadata asServed(Metadata table) {
        var properties = new HashMap<>(SegmentRef.listedIn(table, List.of()));
        properties.put(TABLE_ID, table.tableUuid());
        return table.with(table.location(), properties);
    }

    private CompletableFuture<Optional<Run>> fetch(Served segment, Set<String> lost) {
        return segments.get(segment).thenApply(Optional::of).exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            boolean mayHaveExpired =
                    MissingObjectException.keyBehind(cause).isPresent() && !lost.contains(segment.key());
            if (cause.code() != ErrorCode.CORRUPT || mayHaveExpired) {
                throw cause;
            }
            return Optional.empty();
        });
    }

    private static List<byte[]> join(Metadata table, List<Run> logged, List<Run> listed) {
        var parts = new ArrayList<byte[]>();
        String before = "{\"snapshots\":[";
        for (Run run : listed) {
            for (Snapshot snapshot : run.first) {
                parts.addAll(List.of(before.getBytes(UTF_8), Run.entryOf(snapshot, run.hasTripwires)));
                before = ",";
            }
            parts.add(run.laterSnapshots);
        }
        before = "],\"snapshot-log\":[";
        for (Run run : logged) {
            for (Snapshot snapshot : run.first) {
                parts.addAll(List.of(before.getBytes(UTF_8), Metadata.toJson(snapshot.logEntry())));
                before = ",";
            }
            parts.add(run.laterLog);
        }
        parts.add("]".getBytes(UTF_8));
        byte[] rest = asServed(table)
                .toJsonWithoutSnapshots(
                        listed.stream().anyMatch(Run::hasRefusals) ? List.of(TimeTravelGuard.REFUSAL) : List.of());
        // Its fields carry on the object that is already open.
        rest[0] = ',';
        parts.add(rest);
        return parts;
    }
}
