package io.tidewater.core.log;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner has claimed position 1, and reads its earlier objects back as it writes. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadBackTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final String NEVER_ANSWERED = "scanned";

    @AutoClose
    private final ThreadScheduler loop = new ThreadScheduler("test", Throwable::printStackTrace);

    private final MemoryBucket bucket = new MemoryBucket();
    private final ObjectStore store = new RetryingStore(withStuckScans(), loop);
    private final ShardState state = new ShardState(Snapshot.empty(SHARD));
    private final Environment env = new Environment(loop, loop, loop, loop, 1, store, null, null, null, null);
    private ShardLog log;

    @BeforeEach
    void claim() {
        state.apply(putClaim(1, 1, "owner"));
        log = new ShardLog(
                state,
                env,
                new LossChecks(env),
                new Counters(),
                Duration.ofDays(1),
                () -> Duration.ZERO,
                Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5})
    void aBarInThePlaceOfItsLastObjectStopsTheOwner(int writes) {
        write(writes);
        putClaim(state.position(), Reconciler.LEAP, "accept-loss");

        assertThatThrownBy(() -> write(1)).hasMessageContaining("no longer owns");
    }

    @Test
    void soDoesAnotherNodesClaimOfTheSameEpoch() {
        putClaim(1, 1, "other");

        assertThatThrownBy(() -> write(1)).hasMessageContaining("no longer owns");
    }

    @Test
    void aStrayClaimInTheTrimmedPartDoesNot() {
        write(3);
        trim();
        putClaim(3, 2, "late");

        write(1);

        assertThat(state.position()).isEqualTo(5);
    }

    @Test
    void whatIsFetchedBeforeAWriteSharesIt() {
        log.beforeEachWrite(() -> log.submit(new LogRecord.Quota(7L), ShardLog.Pace.GATHER));

        write(1);

        assertThat(state.quotaBytes()).isEqualTo(7);
        assertThat(state.position()).isEqualTo(2);
    }

    @Test
    void aWriteDoesNotWaitBehindScansEvenAfterATrim() {
        write(3);
        trim();
        var scans = IntStream.range(0, 1000)
                .mapToObj(_ -> store.getRange(NEVER_ANSWERED, 0, 1))
                .toList();

        write(1);

        assertThat(scans).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aSnapshotThatASuccessorHasOvertakenIsNotTakenForALoss() {
        write(2);
        trim();

        assertThatThrownBy(() ->
                        await(new Trimmer(env, new LossChecks(env), new Counters()).saveAndTrim(state.snapshot())))
                .hasMessageContaining("a later owner");
    }

    private void write(int objects) {
        for (int i = 0; i < objects; i++) {
            await(CompletableFuture.supplyAsync(() -> log.barrier(ShardLog.Pace.NOW), loop)
                    .thenCompose(stored -> stored));
        }
    }

    private void trim() {
        bucket.put(Keys.snapshot(SHARD, 4), new byte[1]);
        bucket.delete(List.of(Keys.log(SHARD, 2), Keys.log(SHARD, 3)));
    }

    private LogObject putClaim(long position, long epoch, String run) {
        var object = new LogObject(SHARD.name(), position, epoch, 0, List.of(new LogRecord.Claim("http://node", run)));
        bucket.put(Keys.log(SHARD, position), object.encode());
        return object;
    }

    private Bucket withStuckScans() {
        return (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) -> method.getName().equals("getRange") && arguments[0].equals(NEVER_ANSWERED)
                        ? new CompletableFuture<>()
                        : method.invoke(bucket, arguments));
    }
}
