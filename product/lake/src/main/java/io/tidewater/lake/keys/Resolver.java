package io.tidewater.lake.keys;

import io.tidewater.api.time.Futures;
import io.tidewater.core.memory.Budget;
import io.tidewater.lake.deletes.HiddenRows;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that some newer rows supersede, among themselves and in older files. No other class supersedes a row (rule K3).
 *
 * <p>It puts the newer keys in a {@link KeyTable}, and scans the older files' keys against that, several files at a time. If one table
 * would be too large, it sweeps the files several times, each for a share of the keys. Used once.
 */
final class Resolver {

    private static final int MOST_FILES_AT_ONCE = 32;

    /** So few rows take less time to work on than to hand to another thread. */
    private static final int FEW_ROWS = 1 << 15;

    /** @param only which of its rows count, or null if all do */
    record Newer(KeyedFile file, @Nullable BitSet only) {
        long rows() {
            return only == null ? file.rows() : only.cardinality();
        }
    }

    /**
     * What all of a node's resolvers share.
     *
     * @param memory for their tables, and for the keys of the files that they are scanning
     */
    record Resources(KeyCache keys, Budget memory, Executor executor) {}

    /**
     * Both maps go by the files' locations.
     *
     * @param superseded of each file that has any, the rows that were not superseded before
     * @param deletes of each newer file that counts whole, the rows that delete their key
     */
    record Result(Map<String, BitSet> superseded, Map<String, BitSet> deletes) {}

    private final Resources node;
    private final KeyColumns columns;
    private final KeyColumns withoutDeletes;
    private final KeyTable.Rule rule;
    private final List<Newer> newer;
    private final List<KeyedFile> older;
    private final Function<DataFile, CompletableFuture<HiddenRows>> hidden;
    private final int sweeps;
    private final int keysInASweep;
    private final long largestFileBytes;
    private final int filesAtOnce;

    private final BitSet[] supersededNewer;
    private final Result result = new Result(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());

    /**
     * @param newer at least one file, in the order of their rows
     * @param hidden gives the rows that are superseded already in an older file
     */
    Resolver(
            Resources node,
            KeyColumns columns,
            KeyTable.Rule rule,
            List<Newer> newer,
            List<KeyedFile> older,
            Function<DataFile, CompletableFuture<HiddenRows>> hidden) {
        KeyRange range = newer.stream()
                .map(each -> each.file.range())
                .reduce(KeyRange::union)
                .orElseThrow();
        this.node = node;
        this.columns = columns;
        this.withoutDeletes = columns.withoutDeletes();
        this.rule = rule;
        this.newer = newer;
        this.older = older.stream().filter(file -> file.range().overlaps(range)).toList();
        this.hidden = hidden;
        this.supersededNewer = Stream.generate(BitSet::new).limit(newer.size()).toArray(BitSet[]::new);

        // The table and the files get a quarter of the memory each, so a large commit leaves half to the others.
        long share = node.memory.maxBytes() / 4;
        long rows = newer.stream().mapToLong(Newer::rows).sum();
        int mostKeys = 1 << 24;
        while (mostKeys > 1 << 8 && KeyTable.bytesFor(mostKeys, columns.rowBytes()) > share) {
            mostKeys /= 2;
        }
        this.sweeps = Math.toIntExact(Math.max(1, Math.ceilDiv(rows, mostKeys)));
        // A sweep's share of the keys varies by chance, and a table has twice this many slots.
        this.keysInASweep = sweeps == 1 ? (int) rows : mostKeys;
        this.largestFileBytes = columns.rowBytes()
                * Stream.concat(newer.stream().map(Newer::file), this.older.stream())
                        .mapToLong(KeyedFile::rows)
                        .max()
                        .orElseThrow();
        this.filesAtOnce = Math.clamp(
                share / Math.max(1, largestFileBytes),
                1,
                Math.min(MOST_FILES_AT_ONCE, newer.size() + this.older.size()));
    }

    CompletableFuture<Result> run() {
        Budget.Share lease = node.memory.shareOf(this);
        var granted = new CompletableFuture<Void>();
        lease.ask(
                KeyTable.bytesFor(keysInASweep, columns.rowBytes()) + filesAtOnce * largestFileBytes,
                () -> granted.complete(null));
        CompletableFuture<Void> done = granted;
        for (int sweep = 0; sweep < sweeps; sweep++) {
            int own = sweep;
            done = done.thenComposeAsync(_ -> sweep(own), node.executor);
        }
        return done.whenComplete((_, _) -> lease.release()).thenApply(_ -> {
            for (int i = 0; i < newer.size(); i++) {
                note(newer.get(i).file, supersededNewer[i]);
            }
            return result;
        });
    }

    private CompletableFuture<Void> sweep(int sweep) {
        var table = new KeyTable(
                rule,
                columns.isHashed(),
                keysInASweep,
                older.stream().mapToLong(KeyedFile::rows).sum());
        KeyTable.Rows superseded = (file, row) -> supersededNewer[file].set(row);
        // Files are taken in order, and each is fetched while those before it are taken.
        var taken = new ArrayList<CompletableFuture<Void>>();
        for (Newer each : newer) {
            int index = taken.size();
            CompletableFuture<Void> hasRoom = index < filesAtOnce ? Futures.done() : taken.get(index - filesAtOnce);
            CompletableFuture<Void> inTurn = index == 0 ? Futures.done() : taken.getLast();
            taken.add(hasRoom.thenCompose(_ -> node.keys.keysOf(
                            sweep == 0 && each.only == null ? columns : withoutDeletes, each.file.file()))
                    .thenAcceptBothAsync(
                            inTurn,
                            (keys, _) -> take(table, keys, index, sweep, superseded),
                            executorFor(each.file, newer.size(), node.executor)));
        }
        return taken.getLast()
                .thenCompose(_ -> LakeStore.inTurns(older, filesAtOnce, file -> scan(table, file)))
                .thenRun(() -> table.forEachLoser(superseded));
    }

    private void take(KeyTable table, FileKeys keys, int index, int sweep, KeyTable.Rows superseded) {
        BitSet only = newer.get(index).only;
        if (sweep == 0 && only == null) {
            result.deletes.put(newer.get(index).file.location(), keys.markers());
        }
        for (int row = 0; row < keys.rows(); row++) {
            if ((only == null || only.get(row)) && KeyTable.sweepOf(keys.low()[row], sweeps) == sweep) {
                table.add(keys, index, row, superseded);
            }
        }
    }

    private CompletableFuture<Void> scan(KeyTable table, KeyedFile file) {
        // That takes a sort of the new keys, which is worth it if it may save a read, or a longer scan.
        if (!columns.isHashed()
                && (file.rows() > table.size() || !node.keys.isInMemory(file.file()))
                && !table.hasAnyBetween(file.range().least(), file.range().greatest())) {
            return Futures.done();
        }
        return node.keys
                .keysOf(withoutDeletes, file.file())
                .thenAcceptBothAsync(
                        hidden.apply(file.file()),
                        (keys, rows) -> note(file, table.scan(keys, rows.superseded())),
                        executorFor(file, older.size(), node.executor));
    }

    private void note(KeyedFile file, BitSet superseded) {
        if (!superseded.isEmpty()) {
            result.superseded.merge(file.location(), superseded, (earlier, more) -> {
                earlier.or(more);
                return earlier;
            });
        }
    }

    /** Where to work on one of so many files. Many small ones are worth the threads, and a long chain of steps could overflow the stack. */
    static Executor executorFor(KeyedFile file, int files, Executor threads) {
        return file.rows() <= FEW_ROWS && files <= MOST_FILES_AT_ONCE ? Runnable::run : threads;
    }
}
