package io.tidewater.lake;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Levels;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.RowsRead;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.audit.Audit;
import io.tidewater.lake.audit.Auditor;
import io.tidewater.lake.change.Committer;
import io.tidewater.lake.commit.BlankVersions;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.commit.VersionCache;
import io.tidewater.lake.commit.VersionCache.Contents;
import io.tidewater.lake.commit.VersionNames;
import io.tidewater.lake.compat.StaleManifests;
import io.tidewater.lake.history.History;
import io.tidewater.lake.history.ReaderLibrary;
import io.tidewater.lake.history.WholeHistory;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.keys.PrimaryKeys;
import io.tidewater.lake.maintenance.Rewriter;
import io.tidewater.lake.maintenance.Sifter;
import io.tidewater.lake.maintenance.VersionCounter;
import io.tidewater.lake.merge.BlockJoiner;
import io.tidewater.lake.merge.PartitionedBlocks;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.object.RecentFiles;
import io.tidewater.lake.scan.TableScan;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Base tables as Iceberg v2 tables of Parquet files. Thread-safe. */
public final class IcebergLake implements Lake {
    /** Room for about 80,000 tables of ten columns, new or old. */
    public static final long DEFAULT_CACHE_BYTES = 256 << 20;

    private static final int MANIFESTS_AT_ONCE = 8;

    private final LakeStore store;
    private final Executor executor;
    private final Executor maintenance;
    private final Executor decoding;
    private final PartitionSpecs specs = new PartitionSpecs();
    private final PartitionedBlocks blocks = new PartitionedBlocks(specs);
    private final VersionCache versions;
    private final Manifests manifests;
    private final Commit.Factory commits;
    private final History history;
    private final WholeHistory wholeHistory;
    private final PrimaryKeys primaryKeys;
    private final Rewriter rewriter;
    private final Sifter sifter;
    private final Committer committer;
    private final VersionCounter counter;
    private volatile IntSupplier level = () -> Levels.LOWEST;
    private volatile RecentFiles recent = new RecentFiles(0);

    /**
     * No executor is ever made to wait for the store.
     *
     * @param executor runs commits, which take under a millisecond and which checkpoints wait for
     * @param maintenance runs rewrites, which can take seconds
     * @param removals splits files for removals, which must not wait behind those
     * @param decoding decodes columns for scans, a millisecond or two at a time, and writes a widening's manifests
     */
    public IcebergLake(
            ObjectStore objects,
            Executor executor,
            Executor maintenance,
            Executor removals,
            Executor decoding,
            long cacheBytes,
            Duration keepHistory) {
        this.store = new LakeStore(objects);
        this.executor = executor;
        this.maintenance = maintenance;
        this.decoding = decoding;
        this.versions = new VersionCache(store, executor, cacheBytes);
        this.manifests = new Manifests(store);
        this.commits = new Commit.Factory(store, versions, specs, executor, () -> level.getAsInt());
        this.history = new History(store, keepHistory, maintenance);
        this.wholeHistory = new WholeHistory(store, decoding, cacheBytes / 4);
        this.primaryKeys = new PrimaryKeys(store, manifests, specs, versions, decoding, cacheBytes);
        this.rewriter = new Rewriter(store, manifests, history, primaryKeys, maintenance);
        this.sifter = new Sifter(store, manifests, history, primaryKeys, removals);
        this.counter = new VersionCounter(store, manifests, removals);
        this.committer = new Committer(
                commits,
                manifests,
                history,
                new Rewriter(store, manifests, history, primaryKeys, decoding),
                sifter,
                primaryKeys,
                decoding);
    }

    /** For a command. It reads each version once, so a cache would only take memory. */
    public static IcebergLake forOneReading(ObjectStore objects) {
        Executor pool = ForkJoinPool.commonPool();
        return new IcebergLake(objects, pool, pool, pool, Runnable::run, 1 << 20, History.DEFAULT_KEEP);
    }

    /** For a command that also makes versions, which hold what that level allows. */
    public static IcebergLake forOneCommand(ObjectStore objects, int level) {
        IcebergLake lake = forOneReading(objects);
        lake.followLevel(() -> level);
        return lake;
    }

    /** Lets new versions hold what the cluster's level allows. Until then they hold only what every release can read. */
    public void followLevel(IntSupplier current) {
        level = current;
    }

    /** For the node to give it a share of its memory, and a disk. */
    public PrimaryKeys primaryKeys() {
        return primaryKeys;
    }

    /** Has scans read files from memory for a moment after they are made. */
    public void holdRecentFiles(long maxBytes) {
        recent = new RecentFiles(maxBytes);
    }

    /** Has the new versions in its cache compressed by this executor, and not by the commits that make them. */
    public void compressVersionsOn(Executor later) {
        versions.compressOn(later);
    }

    /** Sets aside now the memory that a burst's files will need. */
    public void prepareForBursts() {
        recent.pages().fill();
    }

    @Override
    public BlockCodec blocks() {
        return blocks;
    }

    @Override
    public Iterator<Encoded> join(
            TableDefinition table, List<Block> rows, String keyPrefix, int pieces, Effort effort) {
        var joiner = new BlockJoiner(table, blocks, rows, keyPrefix + "d", pieces, effort, recent.pages());
        // Not a mapped iterator, which would encode a step when it is asked whether there is one.
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return joiner.hasNext();
            }

            @Override
            public Encoded next() {
                Encoded step = joiner.next();
                primaryKeys.handOver(table, step);
                step.uploads().forEach(recent::add);
                return step;
            }
        };
    }

    @Override
    public CompletableFuture<Version> create(TableDefinition table, String keyPrefix, long nowMillis) {
        return CompletableFuture.supplyAsync(
                () -> {
                    var blank = BlankVersions.of(table, specs.of(table));
                    return commits.first(table, blank, keyPrefix, nowMillis).finish(false);
                },
                executor);
    }

    @Override
    public CompletableFuture<Version> commit(
            TableDefinition table, BaseTable parent, TableChange change, String keyPrefix, long nowMillis, Sink sink) {
        return committer
                .commit(table, parent, change, keyPrefix, nowMillis, sink)
                .thenApply(version -> {
                    version.uploads().stream()
                            .filter(upload -> Manifest.Kind.FRESH.names(upload.key()))
                            .forEach(recent::add);
                    return version;
                });
    }

    @Override
    public Upkeep upkeepOf(TableDefinition table, BaseTable base) {
        return VersionNames.upkeepOf(table, base);
    }

    @Override
    public boolean mayBeMisread(TableDefinition table, BaseTable base) {
        return VersionNames.mayBeMisread(table, base);
    }

    /** As {@link StaleManifests#mislead}. It reads the manifest list only if the version's name leaves doubt. */
    public CompletableFuture<Boolean> misleads(boolean onJava, TableDefinition table, BaseTable base) {
        return mayBeMisread(table, base)
                ? versions.fetch(base)
                        .thenApplyAsync(
                                contents -> StaleManifests.mislead(onJava, contents.manifests(), table), decoding)
                : Futures.completed(false);
    }

    @Override
    public CompletableFuture<Rewrite> rewrite(
            TableDefinition table,
            BaseTable base,
            Joining joining,
            String keyPrefix,
            long nowMillis,
            long surelyMillis,
            Sink sink) {
        return versions.fetch(base)
                .thenComposeAsync(
                        contents -> rewriter.rewrite(
                                table, specs.of(table), contents, joining, keyPrefix, nowMillis, surelyMillis, sink),
                        executor);
    }

    @Override
    public CompletableFuture<Totals> totalsOf(BaseTable base) {
        return versions.fetchJson(base.metadataKey())
                .thenApplyAsync(
                        json -> {
                            Summary summary = Summary.of(
                                    Metadata.parse(base.metadataKey(), json).currentSnapshot());
                            return new Totals(
                                    summary.visibleRows(),
                                    summary.total().bytes(),
                                    summary.total().files());
                        },
                        executor);
    }

    @Override
    public CompletableFuture<Sifted> sift(
            TableDefinition table,
            BaseTable base,
            Removal removal,
            boolean drops,
            String keyPrefix,
            long nowMillis,
            Sink sink) {
        Sifter.Reach reach = drops ? Sifter.Reach.DROP_SOME : Sifter.Reach.SPLIT_SOME;
        return versions.fetch(base)
                .thenCompose(contents ->
                        sifter.sift(table, specs.of(table), contents, removal, reach, keyPrefix, nowMillis, sink))
                .thenApply(sifted -> sifted);
    }

    @Override
    public CompletableFuture<Long> countOutside(TableDefinition table, List<DataFile> files, Filter filter) {
        return sifter.countOutside(specs.of(table), files, filter);
    }

    @Override
    public CompletableFuture<Optional<RowsRead>> countIn(TableDefinition table, String metadataKey, Filter filter) {
        return counter.count(table, specs.of(table), metadataKey, filter);
    }

    @Override
    public Duration purgeDelay() {
        return history.purgeDelay();
    }

    @Override
    public CompletableFuture<List<String>> keysOf(BaseTable base) {
        return versions.fetch(base).thenComposeAsync(this::keysOf, executor);
    }

    private CompletableFuture<List<String>> keysOf(Contents contents) {
        Metadata metadata = contents.parseMetadata();
        var keys = new ArrayList<>(List.of(contents.metadataKey()));
        List<Snapshot> snapshots = metadata.snapshots();
        snapshots.forEach(snapshot -> keys.add(store.keyOf(snapshot.manifestList())));
        // What the oldest snapshot replaced went with its parent.
        snapshots.stream()
                .skip(1)
                .forEach(snapshot -> keys.addAll(Summary.of(snapshot).replacedKeys()));
        return history.keysOf(metadata)
                .thenAccept(keys::addAll)
                .thenCompose(_ -> addFiles(contents, metadata.parseSpecs(), keys));
    }

    @Override
    public CompletableFuture<List<String>> filesOf(BaseTable base) {
        return versions.fetch(base)
                .thenComposeAsync(
                        contents -> addFiles(contents, contents.parseMetadata().parseSpecs(), new ArrayList<>()),
                        maintenance);
    }

    private CompletableFuture<List<String>> addFiles(Contents contents, TableSpecs known, List<String> keys) {
        contents.manifests().forEach(manifest -> keys.add(store.keyOf(manifest.path())));
        // A few manifests at a time, since a large table's would not all fit in memory.
        CompletableFuture<?> listed = Futures.done();
        for (List<Manifest> some : contents.manifests().stream()
                .gather(Gatherers.windowFixed(MANIFESTS_AT_ONCE))
                .toList()) {
            listed = listed.thenCompose(_ -> manifests.fetchFiles(some, known))
                    .thenAcceptAsync(
                            files -> files.forEach(file -> keys.add(store.keyOf(file.location()))), maintenance);
        }
        contents.deletes().forEach(manifest -> keys.add(store.keyOf(manifest.path())));
        return listed.thenCompose(_ -> primaryKeys.deletesOf(contents.deletes()))
                .thenApply(deletes -> {
                    deletes.byDataFile().values().forEach(entry -> keys.add(store.keyOf(entry.location())));
                    return keys;
                });
    }

    @Override
    public void prefetch(BaseTable base) {
        if (base.manifestListKey() != null && !versions.keep(base)) {
            executor.execute(() -> versions.fetch(base).thenRun(() -> versions.keep(base)));
        }
    }

    /** About how much of the heap the cached versions take. */
    public long cachedBytes() {
        return versions.heapBytes();
    }

    /** The metadata file under this key, as stored. */
    public CompletableFuture<byte[]> metadataJson(String metadataKey) {
        return versions.fetchJson(metadataKey);
    }

    /** That file's JSON as {@link WholeHistory#of} gives it. The file holds only the newest snapshots. */
    public CompletableFuture<List<byte[]>> withHistory(
            String metadataKey,
            byte[] stored,
            boolean onlyCurrent,
            ReaderLibrary reader,
            Set<String> lost,
            long mostBytes) {
        return wholeHistory.of(Metadata.parse(metadataKey, stored), onlyCurrent, reader, lost, mostBytes);
    }

    /**
     * The rows of a base table and of merged files that it does not hold yet, as columns of the current schema. The
     * call may block, and a missing or damaged file fails it or the scan as {@code CORRUPT}.
     */
    public TableScan scan(
            TableDefinition table, BaseTable base, List<DataFile> extra, Schema projection, @Nullable Filter filter) {
        return scan(table, base, extra, projection, filter, 0);
    }

    /**
     * The same, of the rows that commits after the sequence {@code since} added. In a table with a primary key, those are the rows that still
     * stand, and unless {@code since} is 0 its markers are among them.
     */
    public TableScan scan(
            TableDefinition table,
            BaseTable base,
            List<DataFile> extra,
            Schema projection,
            @Nullable Filter filter,
            long since) {
        TableSpecs known = specs.of(table);
        Contents contents = base.manifestListKey() == null ? null : Futures.await(versions.fetch(base));
        return new TableScan(
                store.through(recent),
                decoding,
                known,
                contents == null ? List.of() : contents.manifests(),
                Futures.await(primaryKeys.deletesOf(contents == null ? List.of() : contents.deletes())),
                manifests.describe(known, extra),
                projection,
                filter,
                since);
    }

    /** Checks every object that this version reaches, and its record of generations. It blocks. */
    public Audit audit(String metadataKey) {
        return Auditor.audit(store, metadataKey);
    }
}
