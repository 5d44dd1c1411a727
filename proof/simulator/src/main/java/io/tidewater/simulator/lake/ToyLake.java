package io.tidewater.simulator.lake;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.Sorting;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.Timeline;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.RowsRead;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.stamp.Stamps;
import io.tidewater.simulator.world.Cost;
import io.tidewater.store.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Stands in for Parquet and Iceberg. A data file is a list of row ids, and a version is one {@link Metadata} object.
 * Both are really stored and read back. It refuses nothing, so that a doubled commit shows as doubled rows.
 */
public final class ToyLake implements Lake {
    public static final String DATA_SUFFIX = ".data";
    public static final String METADATA_SUFFIX = ".metadata";

    /** A pinned name stands for a key that ends so, as the real lake's do. */
    private static final String PINNED_ENDING = ".json";

    private static final String OUTDATED = "outdated-";
    private static final String RAW = "raw-";
    private static final int FILES_WORTH_REWRITING = 4;
    private static final int ROWS_PER_MERGED_FILE = 12;
    private static final int FILES_SIFTED_IN_A_ROUND = 2;
    private static final Duration PURGE_DELAY = Duration.ofSeconds(5);

    private final ObjectStore store;
    private final Executor threads;
    private final ToyBlocks blocks;

    public ToyLake(ObjectStore store, Executor threads, Predicate<TableDefinition> unencodable) {
        this(store, threads, unencodable, (_, _) -> {});
    }

    /** @param meter is told what the real lake's work would cost */
    public ToyLake(
            ObjectStore store, Executor threads, Predicate<TableDefinition> unencodable, ObjLongConsumer<Cost> meter) {
        this.store = store;
        this.threads = threads;
        this.blocks = new ToyBlocks(unencodable, meter);
    }

    public static long[] idsIn(byte[] dataFile) {
        long[] ids = new long[dataFile.length / Long.BYTES];
        ByteBuffer.wrap(dataFile).asLongBuffer().get(ids);
        return ids;
    }

    public static String pinnedNameOf(Receipt receipt) {
        return PinnedName.of(new Receipt(
                receipt.table(),
                receipt.tableId(),
                receipt.metadataLocation() + PINNED_ENDING,
                receipt.snapshotId(),
                receipt.readableUntilMillis(),
                receipt.published(),
                receipt.position()));
    }

    static byte[] dataFileOf(long[] ids) {
        ByteBuffer bytes = ByteBuffer.allocate(ids.length * Long.BYTES);
        bytes.asLongBuffer().put(ids);
        return bytes.array();
    }

    /** The ids of the rows in these data files. */
    public static CompletableFuture<long[]> read(ObjectStore store, List<String> keys) {
        return Futures.all(keys.stream().map(store::get).toList())
                .thenApply(files -> files.stream()
                        .flatMapToLong(file -> Arrays.stream(idsIn(file)))
                        .toArray());
    }

    @Override
    public BlockCodec blocks() {
        return blocks;
    }

    @Override
    public Iterator<Encoded> join(
            TableDefinition table, List<Block> rows, String keyPrefix, int pieces, Effort effort) {
        blocks.requireEncodable(table);
        blocks.spendOnPass(rows);
        long[] ids = Rows.idsOf(Iterators.flatMap(
                Block.runs(rows).iterator(),
                run -> blocks.decode(table.schemas().get(run.getFirst().schemaId()), run)));
        // Larger merges make two files, so that one can be stored while the other is not. Half of those take two steps.
        int cut = ids.length > ROWS_PER_MERGED_FILE ? ids.length / 2 : 0;
        List<DataFile> files = new ArrayList<>();
        List<Upload> uploads = new ArrayList<>();
        for (long[] part : List.of(Arrays.copyOfRange(ids, 0, cut), Arrays.copyOfRange(ids, cut, ids.length))) {
            if (part.length > 0) {
                var upload = new Upload(
                        keyPrefix + (effort == Effort.COPY ? RAW : "") + "d" + files.size() + DATA_SUFFIX,
                        dataFileOf(part));
                uploads.add(upload);
                // The real lake too has a pass's keys before its files are stored.
                files.add(new DataFile(
                        upload.key(),
                        part.length,
                        upload.bytes().length,
                        table.primaryKey() == null ? new byte[0] : upload.bytes()));
            }
        }
        return ids.length % 2 == 0
                ? List.of(new Encoded(files, uploads)).iterator()
                : IntStream.range(0, files.size())
                        .mapToObj(i -> new Encoded(List.of(files.get(i)), List.of(uploads.get(i))))
                        .iterator();
    }

    @Override
    public CompletableFuture<Version> create(TableDefinition table, String keyPrefix, long nowMillis) {
        return CompletableFuture.supplyAsync(
                () -> version(
                        new Metadata(
                                table.id(),
                                table.schemaId(),
                                List.of(),
                                List.of(),
                                0,
                                List.of(),
                                List.of(),
                                List.of(),
                                Timeline.FIRST.position(table),
                                ToyKeys.NONE),
                        Timeline.FIRST,
                        keyPrefix,
                        List.of()),
                threads);
    }

    @Override
    public CompletableFuture<Version> commit(
            TableDefinition table, BaseTable parent, TableChange change, String keyPrefix, long nowMillis, Sink sink) {
        CompletableFuture<List<List<DataFile>>> batches = change instanceof TableChange.Commit commit
                ? Futures.all(commit.batches().stream().map(Supplier::get).toList())
                : Futures.completed(List.of());
        return siftingOf(table, parent, change, keyPrefix, sink)
                .thenCompose(sifting -> load(parent).thenCombine(batches, (before, staged) -> {
                    int schemaId = table.schemaId();
                    boolean outdated = isOutdated(parent.metadataKey());
                    var files = new ArrayList<>(before.files());
                    var added = new ArrayList<>(before.added());
                    var stamps = new ArrayList<>(before.stamps());
                    var obsolete = new ArrayList<String>();
                    long sequence = before.sequence() + 1;
                    LongStream.Builder newIds = LongStream.builder();
                    Consumer<DataFile> add = file -> {
                        Arrays.stream(idsIn(file.details())).forEach(newIds);
                        files.add(file.key());
                        stamps.add(Metadata.Stamped.of(Stamps.of(sequence, file.rows())));
                    };
                    var removed = new ArrayList<>(before.removed());
                    var history = new ArrayList<>(before.history());
                    sifting.pieces().forEach((key, pieces) -> {
                        stamps.remove(files.indexOf(key));
                        files.remove(key);
                        obsolete.add(key);
                        for (ToySifting.Piece piece : pieces) {
                            if (piece.dropped()) {
                                history.add(piece.file().key());
                                removed.add(new Metadata.Removed(
                                        idsIn(piece.file().bytes()), Metadata.Stamped.of(piece.stamps())));
                            } else {
                                files.add(piece.file().key());
                                stamps.add(Metadata.Stamped.of(piece.stamps()));
                            }
                        }
                    });
                    long purgeAt =
                            Objects.requireNonNullElse(parent.purgeAtMillis(), nowMillis + PURGE_DELAY.toMillis());
                    switch (change) {
                        case TableChange.Remove _ -> {}
                        case TableChange.Append(var merges) -> {
                            for (Merge merge : merges) {
                                merge.files().forEach(add);
                                added.add(new Metadata.Added(merge.tablet(), merge.from(), merge.to()));
                            }
                        }
                        case TableChange.Commit _ -> staged.forEach(batch -> batch.forEach(add));
                        case TableChange.Alter alter -> {
                            schemaId = alter.to().schemaId();
                            outdated |= alter.newSchema() != null && !files.isEmpty();
                        }
                        case TableChange.Replace(var rewrite) -> {
                            var compaction = (Compaction) rewrite;
                            var joined = new ArrayList<Stamps>();
                            for (String replaced : compaction.replaced) {
                                joined.add(
                                        stamps.remove(files.indexOf(replaced)).decode());
                                files.remove(replaced);
                            }
                            stamps.add(Metadata.Stamped.of(compaction.inItsOrder(Stamps.concat(joined))));
                            files.add(compaction.compacted.key());
                            obsolete.addAll(compaction.replaced);
                            if (purgeAt <= nowMillis) {
                                obsolete.addAll(history);
                                history.clear();
                            }
                            outdated &= compaction.schemaId < schemaId;
                        }
                    }
                    obsolete.add(parent.metadataKey());
                    long[] removedIds = removed.stream()
                            .skip(before.removed().size())
                            .flatMapToLong(file -> Arrays.stream(file.ids()))
                            .toArray();
                    ToyKeys keys = table.primaryKey() == null
                            ? ToyKeys.NONE
                            : before.keys()
                                    .after(
                                            table.primaryKey(),
                                            removedIds,
                                            newIds.build().toArray());
                    boolean appends = change instanceof TableChange.Append || change instanceof TableChange.Commit;
                    Timeline timeline = appends ? parent.timeline().at(sequence) : parent.timeline();
                    Version made = version(
                            new Metadata(
                                    table.id(),
                                    schemaId,
                                    files,
                                    added,
                                    sequence,
                                    stamps,
                                    removed,
                                    history,
                                    timeline.position(table),
                                    keys),
                            timeline,
                            outdated ? keyPrefix + OUTDATED : keyPrefix,
                            obsolete);

                    return new Version(
                            made.base().purgedAt(history.isEmpty() ? null : purgeAt),
                            made.uploads(),
                            obsolete,
                            removedIds.length);
                }));
    }

    private CompletableFuture<ToySifting> siftingOf(
            TableDefinition table, BaseTable parent, TableChange change, String keyPrefix, Sink sink) {
        if (change instanceof TableChange.Commit commit && commit.replaces() != null) {
            RowsRead read = commit.replaces().read();
            return sift(parent, commit.replaces().removal(), true, Integer.MAX_VALUE, keyPrefix)
                    .thenCompose(sifting -> {
                        if (read != null) {
                            Stamps dropped = sifting.droppedStamps();
                            read.requireSame(table.name(), dropped.rows(), dropped.newest());
                        }
                        return sink.store(sifting.uploads()).thenApply(_ -> sifting);
                    });
        }
        return Futures.completed(
                change instanceof TableChange.Remove remove
                        ? (ToySifting) remove.sifted()
                        : new ToySifting(Map.of(), false));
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
        return sink.giveWay()
                .thenCompose(_ -> sift(base, removal, drops, FILES_SIFTED_IN_A_ROUND, keyPrefix))
                .thenApply(sifting -> sifting);
    }

    private CompletableFuture<ToySifting> sift(
            BaseTable base, Removal removal, boolean drops, int mostFiles, String keyPrefix) {
        return load(base)
                .thenCompose(version -> Futures.all(
                                version.files().stream().map(store::get).toList())
                        .thenApplyAsync(
                                contents -> ToySifting.of(version, contents, removal, drops, mostFiles, keyPrefix),
                                threads));
    }

    @Override
    public CompletableFuture<Long> countOutside(TableDefinition table, List<DataFile> files, Filter filter) {
        return read(store, files.stream().map(DataFile::key).toList())
                .thenApply(ids ->
                        (long) ids.length - ToySifting.passing(ids, filter).cardinality());
    }

    @Override
    public CompletableFuture<Optional<RowsRead>> countIn(TableDefinition table, String metadataKey, Filter filter) {
        String key = metadataKey.substring(0, metadataKey.length() - PINNED_ENDING.length());
        return store.find(key)
                .thenCompose(found -> found.map(Metadata::decode)
                        .filter(version -> version.tableId().equals(table.id()))
                        .map(version -> read(store, version.files())
                                .thenApply(ids -> Optional.of(new RowsRead(
                                        version.position(),
                                        version.sequence(),
                                        ToySifting.passing(ids, filter).cardinality()))))
                        .orElseGet(() -> Futures.completed(Optional.empty())));
    }

    @Override
    public Duration purgeDelay() {
        return PURGE_DELAY;
    }

    @Override
    public Upkeep upkeepOf(TableDefinition table, BaseTable base) {
        if (isOutdated(base.metadataKey())) {
            return Upkeep.RENEWAL;
        }
        Upkeep ifTidy = isRaw(base.metadataKey()) ? Upkeep.SETTLING : Upkeep.NONE;
        return base.wantsMaintenance() ? Upkeep.TIDYING : ifTidy;
    }

    @Override
    public boolean mayBeMisread(TableDefinition table, BaseTable base) {
        return isOutdated(base.metadataKey());
    }

    /** Whether a copying pass made this file, or one of this version's. */
    public static boolean isRaw(String key) {
        return key.contains(RAW);
    }

    /** Whether the schema has changed since that version's files were last rewritten. */
    public static boolean isOutdated(String metadataLocation) {
        return metadataLocation.contains(OUTDATED);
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
        return load(base)
                .thenCompose(before -> read(store, before.files())
                        .thenApplyAsync(
                                ids -> {
                                    List<Integer> order =
                                            orderOf(ids, table.rules().sorting());
                                    long[] sorted = order.stream()
                                            .mapToLong(row -> ids[row])
                                            .toArray();
                                    return new Compaction(
                                            table.schemaId(),
                                            before.files(),
                                            order,
                                            new Upload(keyPrefix + "all" + DATA_SUFFIX, dataFileOf(sorted)));
                                },
                                threads));
    }

    @Override
    public CompletableFuture<List<String>> keysOf(BaseTable base) {
        return load(base).thenApply(metadata -> followedBy(metadata.files(), base.metadataKey()));
    }

    @Override
    public CompletableFuture<List<String>> filesOf(BaseTable base) {
        return keysOf(base);
    }

    @Override
    public CompletableFuture<Totals> totalsOf(BaseTable base) {
        return load(base).thenApply(metadata -> {
            long rows =
                    metadata.stamps().stream().mapToLong(Metadata.Stamped::rows).sum();
            return new Totals(rows, rows * Long.BYTES, metadata.files().size());
        });
    }

    @Override
    public void prefetch(BaseTable base) {
        // Nothing is cached, so that every commit depends on its parent still being stored.
    }

    private CompletableFuture<Metadata> load(BaseTable base) {
        return store.get(base.metadataKey()).thenApplyAsync(Metadata::decode, threads);
    }

    private static Version version(Metadata metadata, Timeline timeline, String keyPrefix, List<String> obsolete) {
        String key = keyPrefix + (metadata.files().stream().anyMatch(ToyLake::isRaw) ? RAW : "") + "version"
                + METADATA_SUFFIX;
        Long snapshotId = metadata.added().isEmpty()
                        && metadata.files().isEmpty()
                        && metadata.removed().isEmpty()
                ? null
                : Long.valueOf(key.hashCode());
        var base = new BaseTable(key, null, snapshotId, metadata.files().size() >= FILES_WORTH_REWRITING, timeline);
        return new Version(base, List.of(new Upload(key, metadata.encode())), obsolete, 0);
    }

    private static List<String> followedBy(List<String> keys, String last) {
        return Stream.concat(keys.stream(), Stream.of(last)).toList();
    }

    /** A file has only ids, so those are what it is sorted by. */
    private static List<Integer> orderOf(long[] ids, Sorting sorting) {
        Stream<Integer> rows = IntStream.range(0, ids.length).boxed();
        if (sorting.keys().isEmpty()) {
            return rows.toList();
        }
        Comparator<Integer> byId = Comparator.comparingLong(row -> ids[row]);
        return rows.sorted(sorting.keys().getFirst().descending() ? byId.reversed() : byId)
                .toList();
    }

    /** @param order for each of its rows, where that lay in the files that it replaces */
    private record Compaction(int schemaId, List<String> replaced, List<Integer> order, Upload compacted)
            implements Rewrite {
        @Override
        public boolean more() {
            return false;
        }

        Stamps inItsOrder(Stamps before) {
            long[] each = LongStream.generate(before.ofEachRow()::nextLong)
                    .limit(order.size())
                    .toArray();
            var after = new Stamps.Builder();
            order.forEach(row -> after.add(each[row], 1));
            return after.build();
        }

        @Override
        public List<Upload> uploads() {
            return List.of(compacted);
        }
    }
}
