package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.shard.state.Manifest;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore has undone a split, and a node that wakes during {@code accept-loss} stores a child's first snapshot. */
class UndoneChildTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final List<ShardId> ROOTS = new ShardMap(2).shards();

    @AutoClose
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);

    private final MemoryBucket bucket = new MemoryBucket("s3://lake/test");
    private final ObjectStore store = new RetryingStore(bucket, timers);
    private final Manifest parent = new Manifest(Snapshot.empty(ROOTS.getLast()));
    private final Map<String, byte[]> backup = new TreeMap<>();

    @BeforeEach
    void splitAfterABackup() {
        await(ClusterFile.openOrCreate(store, ROOTS.size()));
        log(new LogRecord.Claim("http://node", "run"));
        backup.putAll(bucket.objects());
        log(new LogRecord.Split());
    }

    @Test
    void theSplitStaysUndoneAtWhicheverWriteTheSnapshotLands() {
        for (int write = 0; write < 6; write++) {
            var left = new AtomicInteger(write);

            restore(() -> {
                if (left.getAndDecrement() == 0) {
                    wake();
                }
            });

            assertThat(left).hasValueLessThan(0);
            assertThat(shards()).isEqualTo(ROOTS);
        }
    }

    @Test
    void theSplitStaysUndoneIfItLandsAfterARunWasKilled() {
        boolean killed = true;
        for (int writes = 1; killed; writes++) {
            var left = new AtomicInteger(writes);
            killed = catchThrowable(() ->
                            restore(() -> assertThat(left.getAndDecrement()).isPositive()))
                    != null;
            wake();
            var before = new TreeMap<>(bucket.objects());

            Repair again = salvage(store, false);
            Repair.Plan plan = again.plan();

            assertThat(bucket.objects()).isEqualTo(before);
            assertThat(plan.isWhole()).isTrue();
            again.accept(plan);
            assertThat(shards()).isEqualTo(ROOTS);
        }
    }

    @Test
    void aChildThatWasThereFromTheStartShowsATornCopy() {
        putBack();
        wake();

        assertThat(salvage(store, true).plan().closed())
                .containsExactly(parent.shard().name());
    }

    private void wake() {
        Snapshot first = parent.snapshot().childState(parent.shard().children().getFirst());
        bucket.put(first.key(), first.encode());
    }

    private void putBack() {
        bucket.delete(List.copyOf(bucket.objects().keySet()));
        backup.forEach(bucket::put);
    }

    private void restore(Runnable beforeEachWrite) {
        putBack();
        var watched = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (Set.of("create", "upload").contains(method.getName())) {
                        beforeEachWrite.run();
                        // So that no write of a killed run lands later.
                        return Futures.completed(await((CompletableFuture<?>) method.invoke(store, arguments)));
                    }
                    return method.invoke(store, arguments);
                });
        Repair salvage = salvage(watched, true);
        salvage.accept(salvage.plan());
    }

    private List<ShardId> shards() {
        var shards = new ArrayList<ShardId>();
        new StoredCluster(store).forEachManifest(manifest -> shards.add(manifest.shard()));
        return shards;
    }

    private void log(LogRecord record) {
        var object = new LogObject(parent.shard().name(), parent.position() + 1, 1, 0, List.of(record));
        bucket.put(Keys.log(parent.shard(), object.position()), object.encode());
        parent.apply(object);
    }

    private static Repair salvage(ObjectStore objects, boolean restored) {
        return new Repair(objects, _ -> Futures.completed(List.of()), restored, NOW);
    }
}
