package io.tidewater.lake.keys;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.PackCache;
import io.tidewater.lake.commit.VersionCache;
import io.tidewater.lake.commit.VersionCache.Contents;
import io.tidewater.lake.deletes.DeleteFiles;
import io.tidewater.lake.deletes.DeleteIndex;
import io.tidewater.lake.deletes.DeleteReader;
import io.tidewater.lake.deletes.HiddenRows;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/**
 * The lake's work for tables with a primary key. Such a table's data files keep every row that was merged, and its delete files hide all
 * but the one that stands for each key (rule K1).
 *
 * <p>Keys are resolved when a version is made, in the table's turn and against the exact parent (rule K3). There is no stored index:
 * the parent's key columns are scanned, mostly from a cache. For a table without a key, each method here does nothing. Thread-safe.
 */
public final class PrimaryKeys {

    private static final CompletableFuture<Resolution> NO_KEY = CompletableFuture.completedFuture(Resolution.NONE);

    private final VersionCache parents;
    private final DeleteEdits.Tools lake;
    private final long cacheBytes;
    private volatile Resolver.Resources resolving;
    private volatile MemoryPool cached = MemoryPool.of(0);

    /** @param executor reads and scans keys and writes delete files, a file at a time */
    public PrimaryKeys(
            LakeStore store,
            Manifests manifests,
            PartitionSpecs specs,
            VersionCache parents,
            Executor executor,
            long cacheBytes) {
        var deletes = new DeleteReader(store, executor, cacheBytes / 8);
        var keys = new KeyCache(store, executor, cacheBytes / 4 * 3);
        this.parents = parents;
        this.cacheBytes = cacheBytes;
        this.lake = new DeleteEdits.Tools(
                store,
                manifests,
                specs,
                new KeyedVersions(store, specs, deletes, executor, cacheBytes / 8),
                deletes,
                keys);
        this.resolving = new Resolver.Resources(keys, Budget.of(MemoryUse.KEYS, 0), executor);
    }

    /** Lets the keys that do not fit in memory go to a disk. That is opened when it is first needed. */
    public void spillTo(Supplier<PackCache> disk) {
        lake.keys().spillTo(disk);
    }

    /** From now on each commit leases its memory from this pool, and waits if that has none. */
    public void leaseFrom(MemoryPool pool) {
        var memory = new Budget(pool.mostBytes(), 0);
        memory.drawFrom(pool);
        resolving = new Resolver.Resources(lake.keys(), memory, resolving.executor());
    }

    /** The caches count as full in this pool once they are first used, so a node without such tables keeps that memory. */
    public void countCachesIn(MemoryPool pool) {
        cached = pool;
    }

    /**
     * Takes the keys of the files that a pass has just made, on the pass's thread. Their version is built while they are still being
     * stored. If they have been forgotten by then, that version fails, and the merge is published by the next.
     */
    public void handOver(TableDefinition table, Lake.Encoded step) {
        if (table.primaryKey() != null) {
            cached.holds(cacheBytes);
            KeyColumns columns = KeyColumns.of(table);
            for (int i = 0; i < step.files().size(); i++) {
                lake.keys()
                        .add(
                                columns,
                                step.files().get(i).key(),
                                step.files().get(i).rows(),
                                step.uploads().get(i).bytes());
            }
        }
    }

    public CompletableFuture<DeleteIndex> deletesOf(List<Manifest> deleteManifests) {
        if (!deleteManifests.isEmpty()) {
            cached.holds(cacheBytes);
        }
        return lake.deletes().indexOf(deleteManifests);
    }

    /** The data files that a commit adds, in the order of their rows (rule K2). It keeps little of each, since there may be very many. */
    public final class NewFiles {
        private final TableDefinition table;
        private final List<KeyedFile> files = new ArrayList<>();

        private NewFiles(TableDefinition table) {
            this.table = table;
        }

        public NewFiles add(List<io.tidewater.api.table.DataFile> next) {
            if (table.primaryKey() != null) {
                files.addAll(KeyedFile.allOf(
                        KeyColumns.of(table),
                        lake.manifests().describe(lake.specs().of(table), next),
                        _ -> 0));
            }
            return this;
        }
    }

    public NewFiles newFiles(TableDefinition table) {
        return new NewFiles(table);
    }

    /** Works out which rows a commit's new rows supersede, and which of them are superseded themselves. */
    public CompletableFuture<Resolution> resolve(NewFiles fresh, BaseTable parent, String keyPrefix, long nowMillis) {
        TableDefinition table = fresh.table;
        if (table.primaryKey() == null) {
            return NO_KEY;
        }
        KeyColumns columns = KeyColumns.of(table);
        return open(table, parent)
                .thenComposeAsync(
                        version -> {
                            List<KeyedFile> added = fresh.files;
                            List<Resolver.Newer> newer = added.stream()
                                    .map(file -> new Resolver.Newer(file, null))
                                    .toList();
                            return supersede(
                                            columns,
                                            KeyTable.Rule.of(columns.key()),
                                            newer,
                                            version.files(),
                                            version.deletes()::hiddenIn)
                                    .thenCompose(found -> writeDeleteFiles(
                                            Stream.concat(
                                                            version.files().stream()
                                                                    .filter(file -> found.superseded()
                                                                            .containsKey(file.location())),
                                                            added.stream())
                                                    .toList(),
                                            file -> {
                                                BitSet deletes = found.deletes().get(file.location());
                                                return deletes == null
                                                        ? version.deletes().hiddenIn(file)
                                                        : Futures.completed(new HiddenRows(new BitSet(), deletes));
                                            },
                                            found,
                                            keyPrefix))
                                    .thenApply(made -> new DeleteEdits(
                                            lake,
                                            table,
                                            version,
                                            new DeleteEdits.Plan(added, List.of(), made, 0),
                                            keyPrefix,
                                            nowMillis));
                        },
                        resolving.executor());
    }

    /**
     * For a round on this version.
     *
     * @param surelyMillis markers expire by this time. At 0 none does
     */
    public CompletableFuture<StandingRows> standingRows(
            TableDefinition table, Contents version, long surelyMillis, Executor round) {
        if (table.primaryKey() == null) {
            return Futures.completed(StandingRows.ALL);
        }
        cached.holds(cacheBytes);
        long expired = KeyHistory.in(version.parseMetadata().properties())
                .expiredThrough(surelyMillis, table.rules().keepDeletes());
        return lake.versions()
                .open(table, version.manifests(), version.deletes())
                .thenApplyAsync(files -> new KeyedRound(lake, table, files, expired, round), round);
    }

    /**
     * For a round's turn. Commits have gone on meanwhile, and may have superseded rows that the round has copied. It finds those rows in
     * the round's inputs, and supersedes their keys in its outputs (rule K5). Positions would not do, since a round may sort.
     */
    public CompletableFuture<Resolution> carryOver(
            TableDefinition table, BaseTable parent, Moves moves, String keyPrefix, long nowMillis) {
        if (table.primaryKey() == null) {
            return NO_KEY;
        }
        List<KeyedFile> outputs = moves.outputs.stream().map(Moves.Output::file).toList();
        Map<String, HiddenRows> markers = moves.outputs.stream()
                .collect(Collectors.toMap(
                        output -> output.file().location(), output -> new HiddenRows(new BitSet(), output.markers())));
        Function<DataFile, CompletableFuture<HiddenRows>> hidden =
                file -> Futures.completed(Objects.requireNonNull(markers.get(file.location())));
        List<DataFile> inputs = moves.inputs.stream().map(Moves.Input::file).toList();
        return open(table, parent)
                .thenCompose(version -> supersededMeanwhile(version, moves)
                        .thenCompose(
                                newer -> supersede(KeyColumns.of(table), KeyTable.Rule.LAST, newer, outputs, hidden))
                        .thenCompose(found -> writeDeleteFiles(outputs, hidden, found, keyPrefix))
                        .thenApply(made -> new DeleteEdits(
                                lake,
                                table,
                                version,
                                new DeleteEdits.Plan(outputs, inputs, made, moves.forgottenThrough),
                                keyPrefix,
                                nowMillis)));
    }

    private CompletableFuture<List<Resolver.Newer>> supersededMeanwhile(KeyedVersion now, Moves moves) {
        Map<String, KeyedFile> listed =
                now.files().stream().collect(Collectors.toMap(KeyedFile::location, file -> file));
        return LakeStore.inTurns(
                        moves.inputs,
                        input -> now.deletes().hiddenIn(input.file()).thenApply(hidden -> {
                            var meanwhile = (BitSet) hidden.superseded().clone();
                            meanwhile.andNot(input.superseded());
                            KeyedFile file = listed.get(input.file().location());
                            if (file == null) {
                                throw new TidewaterException(
                                        ErrorCode.INTERNAL,
                                        "another round has taken "
                                                + input.file().location() + " during this one");
                            }
                            return new Resolver.Newer(file, meanwhile);
                        }))
                .thenApply(all -> all.stream().filter(each -> each.rows() > 0).toList());
    }

    private CompletableFuture<Resolver.Result> supersede(
            KeyColumns columns,
            KeyTable.Rule rule,
            List<Resolver.Newer> newer,
            List<KeyedFile> older,
            Function<DataFile, CompletableFuture<HiddenRows>> hidden) {
        return newer.isEmpty()
                ? Futures.completed(new Resolver.Result(Map.of(), Map.of()))
                : new Resolver(resolving, columns, rule, newer, older, hidden).run();
    }

    /** One for each of these files that has a row to hide. It takes the place of any earlier one (rule K4). */
    private CompletableFuture<List<DeleteEdits.Made>> writeDeleteFiles(
            List<KeyedFile> files,
            Function<DataFile, CompletableFuture<HiddenRows>> before,
            Resolver.Result found,
            String keyPrefix) {
        List<Integer> numbers = IntStream.range(0, files.size()).boxed().toList();
        return LakeStore.inTurns(numbers, number -> {
                    DataFile file = files.get(number).file();
                    return before.apply(file)
                            .thenApplyAsync(
                                    earlier -> {
                                        HiddenRows rows = earlier.superseding(
                                                found.superseded().getOrDefault(file.location(), new BitSet()));
                                        return rows.isEmpty()
                                                ? Optional.<DeleteEdits.Made>empty()
                                                : Optional.of(new DeleteEdits.Made(
                                                        file,
                                                        rows,
                                                        DeleteFiles.write(
                                                                keyPrefix + "e" + number, file.location(), rows)));
                                    },
                                    Resolver.executorFor(files.get(number), files.size(), resolving.executor()));
                })
                .thenApply(made -> made.stream().flatMap(Optional::stream).toList());
    }

    private CompletableFuture<KeyedVersion> open(TableDefinition table, BaseTable base) {
        cached.holds(cacheBytes);
        return base.manifestListKey() == null
                ? lake.versions().open(table, List.of(), List.of())
                : parents.fetch(base)
                        .thenCompose(contents -> lake.versions().open(table, contents.manifests(), contents.deletes()));
    }
}
