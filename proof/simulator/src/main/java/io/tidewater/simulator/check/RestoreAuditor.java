package io.tidewater.simulator.check;

import io.tidewater.api.job.JobName;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.SavedJob;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.log.Replay;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.shard.state.JobRecords;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.WriterTokens;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyBlocks;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.World;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds a restored cluster's bucket against what the old cluster's clients sent and were told. */
public final class RestoreAuditor {
    private final World world;
    private final Ledger ledger;
    private final SimulatedStore bucket;
    private final ObjectStore store;
    private final Map<String, Tablet> homes = new TreeMap<>();

    /** A restored table, and its rows in order. */
    public record Table(String id, List<Long> rows, List<StreamState> streams, boolean published) {}

    public RestoreAuditor(World world, Ledger ledger, SimulatedStore bucket) {
        this.world = world;
        this.ledger = ledger;
        this.bucket = bucket;
        this.store = new RetryingStore(bucket.direct(), new Host(world, "auditor"));
    }

    /** What a node that started now would find. */
    public CompletableFuture<Map<TableName, Table>> read() {
        int roots = ClusterFile.read(bytesOf(Keys.CLUSTER)).roots();
        var replay = new Replay<>(ShardState::new, store, Runnable::run, roots);
        return load(replay, new ShardMap(roots).shards())
                .thenApply(shards -> shards.stream()
                        .flatMap(shard -> shard.tablets().stream())
                        .sorted(Comparator.comparingInt(Tablet::index))
                        .collect(Collectors.groupingBy(
                                tablet -> tablet.ref().table(),
                                TreeMap::new,
                                Collectors.collectingAndThen(Collectors.toList(), this::tableOf))))
                .thenApply(tables -> {
                    checkJobs(tables);
                    return tables;
                });
    }

    /** Each output has all of its job's commits and no others, but may still have only reserved the last. */
    private void checkJobs(Map<TableName, Table> tables) {
        if (ledger.mayHaveDroppedAny() || ledger.losses().anySince(0)) {
            return;
        }
        Function<TableName, Optional<Tablet>> homeOf =
                table -> Optional.ofNullable(tables.get(table)).map(found -> homes.get(found.id));
        for (JobName job : ledger.jobs().names()) {
            SavedJob saved = SavedJob.parse(homeOf.apply(JobName.recordsOf(job.namespace()))
                    .map(home ->
                            home.transactions().named(job.transactionName()).cursor())
                    .orElse(null));
            saved.outputs().forEach(output -> require(tables.containsKey(output.table()), saved + " lacks an output"));
            for (TableName table : tables.keySet()) {
                Tablet home = homeOf.apply(table).orElseThrow();
                SavedTransaction entry = home.transactions().named(job.transactionName());
                SavedJob.Output output = saved.output(table);
                boolean reserved = saved.lastOutputs().contains(output)
                        && entry.token() == output.token()
                        && entry.commits() == output.commits() - 1
                        && JobRecords.reservedFor(entry.token(), home).stream()
                                        .mapToLong(StagedBatch::rows)
                                        .sum()
                                == output.lastRows();
                require(
                        reserved || entry.commits() == output.commits() || !JobRecords.isOfAnOutput(table, entry),
                        table + " was restored with " + entry + " beside " + saved);
                if (reserved) {
                    world.coverage().count("a job's unfinished commit was restored");
                }
            }
        }
    }

    private static CompletableFuture<List<ShardState>> load(Replay<ShardState> replay, List<ShardId> shards) {
        return Futures.all(shards.stream()
                        .map(shard -> replay.load(shard)
                                .thenCompose(result -> result.state().isSplit()
                                        ? load(replay, shard.children())
                                        : Futures.completed(List.of(result.state()))))
                        .toList())
                .thenApply(all -> all.stream().flatMap(List::stream).toList());
    }

    private Table tableOf(List<Tablet> tablets) {
        Tablet home = tablets.getFirst();
        TableDefinition table = home.definition();
        homes.put(table.id(), home);
        require(tablets.size() == table.tablets(), table.name() + " has the tablets " + tablets);
        var files = new ArrayList<>(
                Metadata.decode(bytesOf(home.home().base().metadataKey())).files());
        var rows = new ArrayList<Long>();
        Metadata.decode(bytesOf(home.home().base().metadataKey())).removedIds().forEach(rows::add);
        for (StagedBatch staged : home.staged().batches()) {
            long found = FileList.decode(staged.listKey(), bytesOf(staged.listKey())).stream()
                    .mapToLong(file -> ToyLake.idsIn(bytesOf(file.key())).length)
                    .sum();
            require(found == staged.rows(), staged + " was restored with " + found + " rows");
            world.coverage().count("a staged batch was restored");
        }
        var unmerged = new ArrayList<Long>();
        boolean published = true;
        for (Tablet tablet : tablets) {
            long inBase = home.home().published().get(tablet.index());
            published &= inBase == tablet.generations().sealedThrough();
            tablet.generations().merges().stream()
                    .filter(merge -> merge.to() > inBase)
                    .forEach(merge -> merge.files().forEach(file -> files.add(file.key())));
            for (Generation generation : tablet.generations().unmerged()) {
                List<CheckedRange> ranges =
                        generation.packed().stream().map(this::read).toList();
                Arrays.stream(Rows.idsOf(UnmergedRows.batches(table, generation, ranges, new ToyBlocks())))
                        .forEach(unmerged::add);
            }
        }
        files.forEach(key -> Arrays.stream(ToyLake.idsIn(bytesOf(key))).forEach(rows::add));
        rows.addAll(unmerged);
        if (table.primaryKey() != null) {
            Metadata base = Metadata.decode(bytesOf(home.home().base().metadataKey()));
            LongStream merged = files.stream()
                    .skip(base.files().size())
                    .flatMapToLong(key -> Arrays.stream(ToyLake.idsIn(bytesOf(key))));
            ledger.keyed()
                    .restored(Stream.of(
                                    Arrays.stream(base.keys().order()),
                                    merged,
                                    unmerged.stream().mapToLong(id -> id))
                            .flatMapToLong(ids -> ids)
                            .toArray());
        }
        List<StreamState> streams = tablets.stream()
                .flatMap(tablet -> tablet.streams().states().stream())
                .toList();
        return new Table(table.id(), rows.stream().sorted().toList(), streams, published);
    }

    private CheckedRange read(Generation.PackRange range) {
        int from = (int) range.offset();
        return new CheckedRange(range.key(), Arrays.copyOfRange(bytesOf(range.key()), from, from + range.length()));
    }

    private byte[] bytesOf(String key) {
        byte[] bytes = bucket.objects().get(key);
        if (bytes == null) {
            throw Promise.RestoresAreExact.broken("the restored cluster lacks " + key);
        }
        return bytes;
    }

    /** The table had the id {@code oldId}, and its backup began at the step {@code began}. */
    public void check(Table table, String oldId, long began) {
        require(!table.id.equals(oldId), "table " + oldId + " has kept its id");
        long[] ids = table.rows.stream().mapToLong(Long::longValue).toArray();
        BitSet held = ledger.restored(oldId, began, ids);
        checkPositions(Objects.requireNonNull(homes.get(table.id)), oldId, began);
        var streams = new TreeMap<String, StreamState>();
        table.streams.forEach(stream -> streams.put(stream.name(), stream));
        ledger.commits().check(Objects.requireNonNull(homes.get(table.id)), oldId, held, began, "a restored table");
        ledger.batchesOf(oldId).stream()
                .filter(batch -> !batch.session.transaction)
                .sorted(Comparator.comparingLong(batch -> WriterTokens.counterIn(batch.session.opened.token())))
                .collect(Collectors.groupingBy(batch -> batch.session.opened.name(), TreeMap::new, Collectors.toList()))
                .forEach((name, sent) -> checkStream(streams.get(name), sent, held, began));
    }

    private void checkPositions(Tablet home, String oldId, long began) {
        Metadata version = Metadata.decode(bytesOf(home.home().base().metadataKey()));
        long[] ids = version.files().stream()
                .flatMapToLong(key -> Arrays.stream(ToyLake.idsIn(bytesOf(key))))
                .toArray();
        ledger.positions().check(home, version, version.withRemoved(ids), oldId, began);
    }

    private void checkStream(@Nullable StreamState stream, List<Batch> sent, BitSet held, long began) {
        // A loss stops a stream whose offset no longer fits, or forgets it and stops a stand-in.
        Session first = sent.getFirst().session;
        boolean isStruck = !ledger.losses().isSound(first.table, first.opened.name());
        boolean mayBeForgotten = isStruck && ledger.losses().wasShutSince(first.table, 0);
        if (stream == null ? mayBeForgotten : isStruck && stream.epoch() == Long.MAX_VALUE) {
            world.coverage().count("a stopped stream was restored");
            return;
        }
        // An open that was under way at the loss begins a forgotten stream anew, once the stand-in is deleted.
        if (mayBeForgotten
                && stream != null
                && sinceForgetting(stream, sent)
                        .anyMatch(later -> endOf(later, held, began).fits(stream))) {
            return;
        }
        End end = endOf(sent, held, began);
        require(
                end.fits(stream),
                "the restored table holds " + end.rows + " rows of " + first + ", ending with one of " + end.cursors
                        + ", yet has it as " + stream);
    }

    /** The batches from each later writer on that was given offset 0, and none if the last writer sent none. */
    private static Stream<List<Batch>> sinceForgetting(StreamState stream, List<Batch> sent) {
        return IntStream.rangeClosed(1, sent.size())
                .filter(from -> from == sent.size()
                        ? WriterTokens.counterIn(stream.token())
                                > WriterTokens.counterIn(
                                        sent.getLast().session.opened.token())
                        : sent.get(from - 1).session.precedes(sent.get(from).session)
                                && sent.get(from).session.opened.nextOffset() == 0)
                .mapToObj(from -> sent.subList(from, sent.size()));
    }

    private record End(long rows, List<@Nullable String> cursors) {
        boolean fits(@Nullable StreamState stream) {
            return rows == (stream == null ? 0 : stream.nextOffset())
                    && cursors.contains(stream == null ? null : stream.cursor());
        }
    }

    /** A batch without rows leaves no trace but its cursor, so it may be held or not unless it was acknowledged in time. */
    private static End endOf(List<Batch> sent, BitSet held, long began) {
        long rows = 0;
        var cursors = new ArrayList<@Nullable String>();
        cursors.add(null);
        for (Batch batch : sent) {
            boolean isHeld = batch.rows > 0 ? held.get(batch.number) : batch.acknowledgedAt < began && !batch.isLost();
            rows += isHeld ? batch.rows : 0;
            if (isHeld && batch.savesCursor) {
                cursors.clear();
                cursors.add(batch.cursor());
            } else if (batch.rows == 0 && (batch.previous == null || held.get(batch.previous.number))) {
                cursors.add(batch.cursor());
            }
        }
        return new End(rows, cursors);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            world.fail(Promise.RestoresAreExact.broken(otherwise));
        }
    }
}
