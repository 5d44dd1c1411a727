package io.tidewater.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.ManualLoop;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a log writes, on a store that answers at once or never. */
class BeatTest {
    private static final ShardId SHARD = ShardId.root(0, 1);

    private final ManualLoop loop = new ManualLoop();
    private final List<Long> writtenAtMillis = new ArrayList<>();
    private final Set<Object> held = new HashSet<>();
    private boolean holdsWrites;
    private ShardLog log;

    @BeforeEach
    void claim() {
        var bucket = new MemoryBucket();
        var state = new ShardState(Snapshot.empty(SHARD));
        var claim = new LogObject(SHARD.name(), 1, 1, 0, List.of(new LogRecord.Claim("http://node", "owner")));
        bucket.put(Keys.log(SHARD, 1), claim.encode());
        state.apply(claim);
        var env = new Environment(
                loop, loop, loop, loop, 1, new RetryingStore(holding(bucket), loop), null, null, null, null);
        log = new ShardLog(
                state,
                env,
                new LossChecks(env),
                new Counters(),
                Duration.ofDays(1),
                () -> Duration.ofMillis(100),
                Duration.ofMillis(700));
        log.onApplied(() -> writtenAtMillis.add(loop.millis));
    }

    @Test
    void aBusyLogWritesOnTheBeatWheneverItBegan() {
        submitAt(ShardLog.Pace.GATHER, 37, 40, 90, 110, 250);

        assertThat(writtenAtMillis).containsExactly(37L, 100L, 200L, 300L);
    }

    @Test
    void aQuietLogWritesAtOnce() {
        submitAt(ShardLog.Pace.GATHER, 37, 160, 455);

        assertThat(writtenAtMillis).containsExactly(37L, 160L, 455L);
    }

    @Test
    void anUrgentRecordWaitsForNoBeat() {
        submitAt(ShardLog.Pace.NOW, 37, 40, 90);

        assertThat(writtenAtMillis).containsExactly(37L, 40L, 90L);
    }

    @Test
    void fullWritesGoOutSideBySideUpToEight() {
        holdsWrites = true;

        fillEvery(10, 12);

        assertThat(held).hasSize(8);
    }

    @Test
    void butNotBehindOneThatIsStuck() {
        holdsWrites = true;

        fillEvery(400, 8);

        assertThat(held).hasSize(3);
    }

    @Test
    void aLastingTrickleSkipsBeatsButNotAtFirst() {
        trickle(20, 30);
        assertThat(writtenAtMillis.size()).isGreaterThan(195);
        trickle(30, 30);
        writtenAtMillis.clear();

        trickle(60, 30);

        assertThat(writtenAtMillis.size()).isBetween(85, 130);
        assertThat(IntStream.range(1, writtenAtMillis.size())
                        .mapToLong(i -> writtenAtMillis.get(i) - writtenAtMillis.get(i - 1)))
                .allMatch(gap -> gap <= 700);
    }

    @Test
    void aLogWithEnoughAppendsSkipsNoBeat() {
        trickle(60, 5);

        assertThat(writtenAtMillis.size()).isGreaterThan(595);
    }

    @Test
    void writersThatWaitForEachAcknowledgementGetEveryBeat() {
        for (int beat = 0; beat < 600; beat++) {
            List<CompletableFuture<?>> acknowledged = List.of(append("a"), append("b"), append("c"));
            loop.advance(100);
            assertThat(acknowledged).allMatch(CompletableFuture::isDone);
        }
    }

    @Test
    void aTrickleHoldsUpNoOtherRecord() {
        trickle(60, 30);
        for (int beat = 0; beat < 20; beat++) {
            append("a");
            CompletableFuture<?> other = log.barrier(ShardLog.Pace.GATHER);
            loop.advance(100);
            assertThat(other).isDone();
        }
    }

    private void trickle(int seconds, long gapMillis) {
        for (long millis = 0; millis < seconds * 1000L; millis += gapMillis) {
            append("job-" + loop.millis);
            loop.advance(gapMillis);
        }
    }

    private CompletableFuture<?> append(String stream) {
        var tablet = new TabletRef(TableName.parse("web.clicks"), "t", 0);
        return log.submit(
                new LogRecord.Append(tablet, stream, 1, 0, 0, 0, null, 1, new byte[100], null), ShardLog.Pace.GATHER);
    }

    private void fillEvery(long millis, int times) {
        var tablet = new TabletRef(TableName.parse("web.clicks"), "t", 0);
        var rows = new LogRecord.Append(tablet, "job", 1, 0, 0, 0, null, 1, new byte[4 << 20], null);
        for (int i = 0; i < times; i++) {
            log.submit(rows, ShardLog.Pace.GATHER);
            loop.advance(millis);
        }
    }

    private Bucket holding(Bucket bucket) {
        return (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    if (holdsWrites && method.getName().equals("putIfAbsent")) {
                        held.add(arguments[0]);
                        return new CompletableFuture<>();
                    }
                    return method.invoke(bucket, arguments);
                });
    }

    private void submitAt(ShardLog.Pace pace, long... times) {
        for (long millis : times) {
            loop.advance(millis - loop.millis);
            log.barrier(pace);
        }
        loop.advance(1000);
    }
}
