package io.tidewater.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

class PoolsTest {
    private final WorkerPoolTest.Loop loop = new WorkerPoolTest.Loop();
    private final List<String> ranOn = new ArrayList<>();

    @Test
    void packsRunBelowAppendsOnlyWhileThereIsMemoryForThem() {
        var env = new Environment(
                loop,
                threads("normal"),
                threads("chores"),
                threads("low"),
                1,
                new RetryingStore(new MemoryBucket(), loop),
                unused(Transport.class),
                unused(Lake.class),
                unused(PackCache.class),
                unused(RowDecoder.class));
        var pools = new Pools(Settings.defaults(), NodeMemory.ample(Settings.defaults()), env);
        RowMemory rows = pools.leaseTo(ShardId.root(0, 1)).rows();

        for (long bytes : List.of(0L, Settings.defaults().memoryBytes(), 0L)) {
            rows.stored(bytes, bytes);
            pools.workers().slices(Due.in(Duration.ZERO, loop)).execute(() -> {});
        }

        assertThat(ranOn).containsExactly("low", "normal", "low");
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
