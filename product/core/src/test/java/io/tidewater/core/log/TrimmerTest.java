package io.tidewater.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.TableRules;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.InheritedPacks;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TrimmerTest {
    private static final ShardId SHARD = ShardId.root(0, 1);

    private final MemoryBucket bucket = new MemoryBucket();
    private final CompletableFuture<Void> pastTheDeleteMarkers = new CompletableFuture<>();

    @Test
    void aNewOwnerTrimsWithoutWaitingForAListingOfTheWholeLog() throws InterruptedException {
        String stray = Keys.log(SHARD, 7);
        String kept = Keys.log(SHARD, 900_100);
        List.of(stray, Keys.snapshot(SHARD, 900_000), Keys.log(SHARD, 900_000), Keys.log(SHARD, 900_099), kept)
                .forEach(key -> bucket.put(key, new byte[0]));
        Snapshot snapshot = Snapshot.marker(new InheritedPacks(SHARD, 900_099, List.of(), Chain.UNLINKED, List.of()));

        try (var loop = new ThreadScheduler("test", Throwable::printStackTrace)) {
            var store = new RetryingStore(slowFromTheStart(), loop);
            var env = new Environment(loop, loop, loop, loop, 1, store, null, null, null, null);

            new Trimmer(env, new LossChecks(env), new Counters())
                    .saveAndTrim(snapshot)
                    .join();

            assertThat(bucket.objects()).containsOnlyKeys(stray, kept, snapshot.key());
            pastTheDeleteMarkers.complete(null);
            while (bucket.objects().containsKey(stray)) {
                Thread.sleep(10);
            }
            assertThat(bucket.objects()).containsOnlyKeys(kept, snapshot.key());
        }
    }

    @Test
    void aDeposedOwnerStoresNoSnapshotOverARestoredLogThatHasGrownAgain() {
        var lost = new ShardState(Snapshot.empty(SHARD));
        lost.apply(new LogObject(SHARD.name(), 1, 1, 5, List.of(new LogRecord.Claim("http://a", "before"))));
        var other = new LogObject(SHARD.name(), 1, 1, 9, List.of(new LogRecord.Claim("http://b", "after")));
        bucket.put(Keys.log(SHARD, 1), other.encode());

        try (var loop = new ThreadScheduler("test", Throwable::printStackTrace)) {
            var env =
                    new Environment(loop, loop, loop, loop, 1, new RetryingStore(bucket, loop), null, null, null, null);

            assertThatThrownBy(new Trimmer(env, new LossChecks(env), new Counters()).saveAndTrim(lost.snapshot())::join)
                    .hasMessageContaining(Keys.log(SHARD, 1));
            assertThat(bucket.objects()).containsOnlyKeys(Keys.log(SHARD, 1));
        }
    }

    @Test
    void aSnapshotOfTheNextLevelIsStoredOnlyOnceTheClusterHasReachedItThoughTheNodeHasNotHeard() {
        var table = new TableDefinition(
                        TableName.parse("web.clicks"), "id", 1, List.of(Schema.parse("id long")), List.of())
                .withRules(TableRules.NONE.withRestoring("s3://vault/"));
        var state = new ShardState(Snapshot.empty(SHARD));
        var creation = new LogObject(
                SHARD.name(), 1, 0, 0, List.of(new LogRecord.Create(table, new BaseTable("v0", null, null, false), 0)));
        state.apply(creation);
        bucket.put(Keys.log(SHARD, 1), creation.encode(4));
        Snapshot snapshot = state.snapshot();

        try (var loop = new ThreadScheduler("test", Throwable::printStackTrace)) {
            var env =
                    new Environment(loop, loop, loop, loop, 1, new RetryingStore(bucket, loop), null, null, null, null);
            var trimmer = new Trimmer(env, new LossChecks(env), new Counters());

            bucket.put(Keys.CLUSTER, Envelope.CLUSTER.write(ClusterFile.fresh(1).at(3)));
            assertThatThrownBy(trimmer.saveAndTrim(snapshot)::join).hasMessageContaining("needs level 4");
            assertThat(bucket.objects()).doesNotContainKey(snapshot.key());

            bucket.put(Keys.CLUSTER, Envelope.CLUSTER.write(ClusterFile.fresh(1).at(4)));
            trimmer.saveAndTrim(snapshot).join();
            assertThat(bucket.objects()).containsKey(snapshot.key());
        }
    }

    private Bucket slowFromTheStart() {
        return (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) -> method.getName().equals("list")
                                && arguments[1].equals(LogFolder.firstOf(SHARD).logAfter(0))
                        ? pastTheDeleteMarkers.thenCompose(_ -> bucket.list(Keys.logOf(SHARD), ""))
                        : method.invoke(bucket, arguments));
    }
}
