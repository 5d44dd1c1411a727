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
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.lake.IcebergLake;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log has lost its split, and nothing is left of the children. A node that wakes during {@code accept-loss} stores a child's
 * first snapshot. The split then stands if the command has yet to store the parent's new state, and otherwise stays undone.
 */
class UndoneChildTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final List<ShardId> ROOTS = new ShardMap(2).shards();

    @AutoClose
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);

    private final MemoryBucket bucket = new MemoryBucket("s3://lake/test");
    private final ObjectStore store = new RetryingStore(bucket, timers);
    private final ShardState parent = new ShardState(Snapshot.empty(ROOTS.getLast()));
    private final Map<String, byte[]> damage = new TreeMap<>();

    @BeforeEach
    void loseASplit() {
        await(ClusterFile.openOrCreate(store, ClusterFile.fresh(ROOTS.size())));
        log(new LogRecord.Claim("http://node", "run"));
        damage.putAll(bucket.objects());
        log(new LogRecord.Split());
        damage.put(Keys.mark(parent.shard().name(), parent.position()), new byte[0]);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneHistoryIsLeftAtWhicheverWriteTheSnapshotLands(boolean thenKilled) {
        var outcomes = new HashSet<List<ShardId>>();
        var left = new AtomicInteger(-1);
        for (int write = 0; left.get() < 0; write++) {
            left.set(write);
            var parentHadCarriedOn = new AtomicBoolean();
            Throwable end = catchThrowable(() -> loseAndAccept(() -> {
                if (left.getAndDecrement() == 0) {
                    parentHadCarriedOn.set(bucket.objects().keySet().stream()
                            .anyMatch(key -> key.startsWith(Keys.snapshotsOf(parent.shard()))));
                    wake();
                }
                assertThat(thenKilled && left.get() < 0).as("killed").isFalse();
            }));

            if (thenKilled && left.get() < 0) {
                assertThat(end).hasStackTraceContaining("killed");
            } else if (end != null) {
                assertThat(end).hasMessageContainingAll("the bucket changed meanwhile", "is run again");
            }

            Repair again = salvage(store);
            again.accept(again.plan());

            Repair.Plan last = salvage(store).plan();
            assertThat(List.of(last.losses(), last.closed(), last.barred())).allMatch(List::isEmpty);
            if (parentHadCarriedOn.get()) {
                assertThat(shards()).isEqualTo(ROOTS);
            }
            outcomes.add(shards());
        }
        assertThat(outcomes).hasSize(2);
    }

    @Test
    void aChildThatWasThereFromTheStartShowsTheSplit() {
        putBack();
        wake();

        assertThat(salvage(store).plan().closed())
                .containsExactly(parent.shard().name());
    }

    private void wake() {
        Snapshot first = parent.snapshot().childState(parent.shard().children().getFirst());
        bucket.put(first.key(), first.encode());
    }

    private void putBack() {
        bucket.delete(List.copyOf(bucket.objects().keySet()));
        damage.forEach(bucket::put);
    }

    private void loseAndAccept(Runnable beforeEachWrite) {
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
        Repair salvage = salvage(watched);
        salvage.accept(salvage.plan());
    }

    private List<ShardId> shards() {
        var shards = new ArrayList<ShardId>();
        new StoredCluster(store).forEachState(state -> shards.add(state.shard()));
        return shards;
    }

    private void log(LogRecord record) {
        var object = new LogObject(parent.shard().name(), parent.position() + 1, 1, 0, List.of(record));
        bucket.put(Keys.log(parent.shard(), object.position()), object.encode());
        parent.apply(object);
    }

    private static Repair salvage(ObjectStore objects) {
        return new Repair(objects, IcebergLake.forOneReading(objects), _ -> Futures.completed(List.of()), NOW);
    }
}
