package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.SavedRules;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.TornRestore;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.copy.IcebergCopier;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.restore.Destination;
import io.tidewater.repair.restore.Restore;
import io.tidewater.repair.restore.Sources;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A table of three tablets in two shards is restored alone, with one row for each tablet's stream, and the streams away from the
 * home then append one more. The two logs are cut in every way.
 */
class TornRestoreTest {
    private static final int TABLETS = 3;
    private static final long NOW = 1_800_000_000_000L;
    private static final TableName NAME = TableName.parse("web.clicks");
    private static final TableDefinition TABLE = new TableDefinition(
            NAME, "0a1b2c3d-0000-4000-8000-000000000000", TABLETS, List.of(Schema.parse("id long")), List.of());
    private static final Provenance SOURCE = new Provenance(null, List.of(), 1, NOW);
    private static final BaseTable BASE = new BaseTable("metadata", null, null, false);
    private static final ShardMap SHARDS = new ShardMap(2);

    enum Remedy {
        ACCEPT_LOSS,
        KILLED_ACCEPT_LOSS,
        RESTORE
    }

    @AutoClose
    private final ThreadScheduler loop = new ThreadScheduler("loop", Throwable::printStackTrace);

    private final List<ShardState> manifests =
            SHARDS.shards().stream().map(Snapshot::empty).map(ShardState::new).toList();
    private final List<LogObject> history = new ArrayList<>();
    private List<Long> beforeTheCommit = List.of();
    private List<Long> atTheEnd = List.of();

    @ParameterizedTest
    @CsvSource({
        "4, ACCEPT_LOSS",
        "4, KILLED_ACCEPT_LOSS",
        "4, RESTORE",
        "3, ACCEPT_LOSS",
        "3, KILLED_ACCEPT_LOSS",
        "3, RESTORE"
    })
    void noStreamStaysOpenAtAnOffsetThatDisagreesWithTheRows(int level, Remedy remedy) {
        restoreAndAppend(level);
        var wrong = new ArrayList<String>();

        for (long first = 1; first <= positions().getFirst(); first++) {
            for (long second = 1; second <= positions().getLast(); second++) {
                List<Long> kept = List.of(first, second);
                List<Tablet> tablets = tabletsIn(repair(cutTo(kept, positions()), remedy));
                openAtAWrongOffset(tablets).forEach(index -> wrong.add("tablet " + index + " at " + kept));
            }
        }

        assertThat(wrong).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4, ACCEPT_LOSS", "4, RESTORE", "3, ACCEPT_LOSS", "3, RESTORE"})
    void aLossThatPlainlyCameAfterTheRestoreStopsNoStream(int level, Remedy remedy) {
        restoreAndAppend(level);

        MemoryBucket bucket = cutTo(level == 4 ? atTheEnd : positions(), List.of(99L, 99L));

        assertThat(tabletsIn(repair(bucket, remedy))).hasSize(TABLETS).allMatch(TornRestoreTest::isOpen);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aWholeRestoreNamesAHalfRestoredTableAndLetsNoWriterResume(int level) {
        restoreAndAppend(level);
        var target = new MemoryBucket("s3://lake/new");

        Restore.Outcome outcome = restore(cutTo(beforeTheCommit, beforeTheCommit), target);

        assertThat(outcome.result().losses()).isEmpty();
        assertThat(outcome.halfRestored()).containsExactly(NAME);
        assertThat(tabletsIn(target)).hasSize(TABLETS).noneMatch(TornRestoreTest::isOpen);
    }

    @Test
    void aHomeThatLosesAllOfAnUnmarkedRestoreIsNoticedThoughTheTableHasOnlyPosts() {
        List<SavedKey> keys = List.of(new SavedKey(1, 2, 3, 0, 4));
        var home = new TornRestore.Remnant(TABLE, true, List.of(), List.of(), false);
        var withKeys = new TornRestore.Remnant(TABLE, false, List.of(), keys, false);
        List<SavedKey> withKeyZero = List.of(new SavedKey(0, 0, 3, 0, 0), keys.getFirst());
        var postedToSince = new TornRestore.Remnant(TABLE, false, List.of(), withKeyZero, true);
        var idle = new TornRestore(TABLE, false, List.of(), List.of(home, withKeys, withKeys));
        var inUse = new TornRestore(TABLE, false, List.of(), List.of(home, postedToSince, postedToSince));

        assertThat(idle.mayLackRows()).isTrue();
        assertThat(inUse.mayLackRows()).isTrue();
    }

    private static List<Integer> openAtAWrongOffset(List<Tablet> tablets) {
        return tablets.stream()
                .filter(tablet -> isOpen(tablet) && offsetOf(tablet) != rowsOfItsStream(tablet, tablets.getFirst()))
                .map(Tablet::index)
                .toList();
    }

    private void restoreAndAppend(int level) {
        boolean marked = level >= 4;
        TableDefinition table =
                marked ? TABLE.revised(TABLE.rules().withRestoring(RestoringTransaction.markOf(TABLE, SOURCE))) : TABLE;
        String run = RestoringTransaction.nameFor(TABLE);
        manifests.forEach(state -> log(state, new LogRecord.Claim("http://node", "run")));
        log(0, new LogRecord.Create(table, BASE, 0));
        install(table);
        log(0, new LogRecord.Hold(ref(0), run, 7, 0));
        for (int index = 0; index < TABLETS; index++) {
            var stream = new LogRecord.AdoptedStream(streamOf(index), 1, null, 0);
            log(index, new LogRecord.Adopted(ref(index), List.of(stream), List.of(), List.of(), null));
        }
        beforeTheCommit = positions();
        String cursor = marked
                ? RestoringTransaction.cursorOf(SOURCE, TABLETS)
                : "the backup of 2027-01-15T08:00:00Z; rows that writers had counted: " + TABLETS;
        log(0, new LogRecord.Append(ref(0), run, 7, 0, 1, 0, cursor, TABLETS, rows(TABLETS), null, true, null));
        if (marked) {
            TableDefinition open = new DefinitionChange.FinishRestore().applyTo(table, 0);
            log(
                    0,
                    new LogRecord.Published(
                            ref(0),
                            "metadata",
                            SavedBase.of(BASE),
                            List.of(),
                            open.schema(),
                            List.of(),
                            List.of(),
                            null,
                            SavedRules.of(open.rules()),
                            null));
            install(open);
        }
        atTheEnd = positions();
        for (int index = 1; index < TABLETS; index++) {
            log(index, new LogRecord.Open(ref(index), streamOf(index), "writer", 0));
            log(index, new LogRecord.Append(ref(index), streamOf(index), 2, 1, 0, 0, null, 1, rows(1), null));
        }
    }

    private void install(TableDefinition table) {
        IntStream.range(1, TABLETS).forEach(index -> log(index, new LogRecord.Install(table, index, 0)));
        log(0, new LogRecord.Installed(ref(0), table.schemas().size()));
    }

    private void log(int tablet, LogRecord record) {
        ShardId shard = SHARDS.shardAt(HashSpace.positionOf(NAME, tablet));
        log(manifests.get(SHARDS.shards().indexOf(shard)), record);
    }

    private void log(ShardState state, LogRecord record) {
        history.add(new LogObject(state.shard().name(), state.position() + 1, 1, 0, List.of(record)));
        assertThat(state.apply(history.getLast()).getFirst()).isNotInstanceOf(Outcome.Refused.class);
    }

    private List<Long> positions() {
        return manifests.stream().map(ShardState::position).toList();
    }

    private MemoryBucket cutTo(List<Long> kept, List<Long> reached) {
        var bucket = new MemoryBucket("s3://lake/test");
        await(ClusterFile.openOrCreate(storeOn(bucket), ClusterFile.fresh(2)));
        for (int number = 0; number < manifests.size(); number++) {
            String shard = manifests.get(number).shard().name();
            bucket.put(Keys.mark(shard, reached.get(number)), new byte[0]);
            for (LogObject object : history) {
                if (object.shard().equals(shard) && object.position() <= kept.get(number)) {
                    bucket.put(object.key(), object.encode(4));
                }
            }
        }
        return bucket;
    }

    private MemoryBucket repair(MemoryBucket bucket, Remedy remedy) {
        if (remedy == Remedy.RESTORE) {
            var target = new MemoryBucket("s3://lake/new");
            assertThat(restore(bucket, target).finished()).isTrue();
            return target;
        }
        if (remedy == Remedy.KILLED_ACCEPT_LOSS) {
            var _ = catchThrowable(() -> acceptLoss(killedAfterOneState(storeOn(bucket))));
        }
        acceptLoss(storeOn(bucket));
        return bucket;
    }

    private Restore.Outcome restore(MemoryBucket from, MemoryBucket to) {
        ObjectStore store = storeOn(to);
        ForkJoinPool pool = ForkJoinPool.commonPool();
        var shop = new Workshop(loop, pool, IcebergLake.forOneReading(store), new IcebergCopier(pool), 1 << 30);
        return await(Restore.run(
                Sources.any(List.of(from), _ -> from, shop),
                from.locationOf(""),
                new Destination(store, List.of(store)),
                true,
                shop));
    }

    private static void acceptLoss(ObjectStore store) {
        var repair = new Repair(
                store, IcebergLake.forOneReading(store), _ -> CompletableFuture.completedFuture(List.of()), NOW);
        repair.accept(repair.plan());
    }

    private ObjectStore killedAfterOneState(ObjectStore store) {
        var states = new AtomicInteger();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("create")
                            && arguments[0].toString().contains("/snapshots/")
                            && states.incrementAndGet() > 1) {
                        throw new IllegalStateException("killed");
                    }
                    return method.invoke(store, arguments);
                });
    }

    private ObjectStore storeOn(MemoryBucket bucket) {
        return new RetryingStore(bucket, loop);
    }

    private List<Tablet> tabletsIn(MemoryBucket bucket) {
        var found = new ArrayList<Tablet>();
        new StoredCluster(storeOn(bucket)).forEachState(state -> found.addAll(state.tablets()));
        found.sort(Comparator.comparingInt(Tablet::index));
        return found;
    }

    private static boolean isOpen(Tablet tablet) {
        return tablet.definition().rules().restoring() == null
                && tablet.streams().whyStopped(NAME, streamOf(tablet.index())).isEmpty();
    }

    private static long offsetOf(Tablet tablet) {
        return tablet.streams()
                .stateOf(streamOf(tablet.index()))
                .map(stream -> stream.nextOffset())
                .orElse(0L);
    }

    private static long rowsOfItsStream(Tablet tablet, Tablet home) {
        return rowsIn(home) / TABLETS + (tablet.isHome() ? 0 : rowsIn(tablet));
    }

    private static long rowsIn(Tablet tablet) {
        return tablet.generations().unmerged().stream()
                .mapToLong(Generation::rows)
                .sum();
    }

    private static byte[] rows(int count) {
        RowBatchBuilder batch = RowBatch.builder(TABLE.schema());
        IntStream.range(0, count).forEach(row -> batch.addRow((long) row));
        return BatchCodec.encode(batch.build());
    }

    private static TabletRef ref(int index) {
        return new TabletRef(NAME, TABLE.id(), index);
    }

    private static String streamOf(int tablet) {
        return IntStream.range(0, 99)
                .mapToObj(number -> "s" + number)
                .filter(name -> HashSpace.tabletOf(name, TABLETS) == tablet)
                .findFirst()
                .orElseThrow();
    }
}
