package io.tidewater.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.PackCache;
import io.tidewater.core.port.RowDecoder;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.workers.WorkerPoolTest;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.store.Due;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolsTest {
    private final WorkerPoolTest.Loop loop = new WorkerPoolTest.Loop();
    private final List<String> ranOn = new ArrayList<>();
    private final Pools pools = new Pools(
            Settings.defaults(),
            NodeMemory.ample(Settings.defaults()),
            new Environment(
                    loop,
                    threads("normal"),
                    threads("chores"),
                    threads("low"),
                    1,
                    new RetryingStore(new MemoryBucket(), loop),
                    unused(Transport.class),
                    unused(Lake.class),
                    unused(PackCache.class),
                    unused(RowDecoder.class)));
    private final RowMemory rows = pools.leaseTo(ShardId.root(0, 1)).rows();

    @Test
    void packsRunBelowAppendsOnlyWhileThereIsMemoryForThem() {
        for (long bytes : List.of(0L, Settings.defaults().memoryBytes(), 0L)) {
            rows.stored(bytes, bytes);
            pools.workers().slices(Due.in(Duration.ZERO, loop)).execute(() -> {});
        }

        assertThat(ranOn).containsExactly("low", "normal", "low");
    }

    @Test
    void aFloodWaitsWhileThreadsAreSwampedAndGoesOnAsTheyRecover() {
        swampWith(2, 10, 1_000);
        assertThat(waits("busy0")).isTrue();
        assertThat(waits("quiet0")).isFalse();

        int ticks = 0;
        while (waits("busy0") && ticks++ < 100) {
            letIn("quiet0", 1_000);
            pools.tick(false, false);
        }
        assertThat(ticks).isBetween(10, 50);
    }

    @Test
    void aFloodGoesOnOnceItsRowsAreLogged() {
        swampWith(2, 10, 1_000);
        rows.queued(0);

        assertThat(waits("busy0")).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "nobody else writes, 1, 0, 0",
        "most tables are busy, 10, 2, 1000",
        "the busy table has under half of the load, 1, 10, 2000000"
    })
    void busyTablesDoNotWaitForSwampedThreadsIf(String why, int busy, int quiet, int quietBytes) {
        swampWith(busy, quiet, quietBytes);

        assertThat(waits("busy0")).as(why).isFalse();
    }

    private void swampWith(int busyTables, int quietTables, int quietBytes) {
        pools.tick(true, false);
        IntStream.range(0, busyTables).forEach(i -> letIn("busy" + i, 10_000_000));
        IntStream.range(0, quietTables).forEach(i -> letIn("quiet" + i, quietBytes));
        rows.queued(10_000_000);
        pools.tick(true, false);
    }

    private void letIn(String table, int bytes) {
        rows.letIn(writerTo(table), bytes);
    }

    private boolean waits(String table) {
        return rows.isKeptForOthers(writerTo(table), 1_000);
    }

    private static RowMemory.Writer writerTo(String table) {
        return new RowMemory.Writer(new TableName("shop", table), null);
    }

    private Executor threads(String name) {
        return task -> {
            ranOn.add(name);
            task.run();
        };
    }

    private static <T> T unused(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> null));
    }
}
