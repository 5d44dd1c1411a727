package io.tidewater.core.shard.pack;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.PackCache;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.workers.WorkerPool;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The pool computes on the test's own thread, so a pack that need not wait is encoded before the call returns. */
class PackWriterTest {
    private static final Schema WIDE = Schema.parse(
            IntStream.range(0, 200).mapToObj(i -> "c" + i + " long").collect(Collectors.joining(", ")));

    @AutoClose
    private final ThreadScheduler loop = new ThreadScheduler("test", Throwable::printStackTrace);

    private final WorkerPool pool = new WorkerPool(
            Settings.defaults(), NodeMemory.ample(Settings.defaults()), loop, Runnable::run, 1, () -> false);
    private final List<String> encoded = new ArrayList<>();

    @Test
    void onlySparseRowsWaitForMemoryAndTheyGiveItBack() {
        var other = pool.leasePackingMemory();
        assertThat(takeAll(other)).isCompleted();

        var sparse = pack("sparse", null);
        var dense = pack("dense", Long.MAX_VALUE);
        assertThat(encoded).containsExactly("dense");
        await(dense);

        other.giveBack();
        assertThat(encoded).containsExactly("dense", "sparse");
        await(sparse);
        assertThat(takeAll(pool.leasePackingMemory())).isCompleted();
    }

    private static CompletableFuture<Boolean> takeAll(DecodingMemory.Lease lease) {
        return lease.take(Settings.defaults().memoryBytes(), () -> true, Runnable::run);
    }

    private CompletableFuture<PackWriter.Stored> pack(String name, Long everyValue) {
        var table = new TableDefinition(new TableName("web", name), name, 1, List.of(WIDE), List.of());
        var rows = RowBatch.builder(WIDE);
        for (int row = 0; row < 2_000; row++) {
            rows.addRow(Collections.nCopies(200, everyValue).toArray());
        }
        var logged = new LoggedRows(1, 0, ByteBuffer.wrap(BatchCodec.encode(rows.build())));
        var source = new PackBuilder.Source(new TabletRef(table.name(), name, 0), table, 1, List.of(logged));
        ShardContext context = context();
        return PackWriter.write(
                context, List.of(source), pool, context.dueNow(table.name()), CompletableFuture::completedFuture);
    }

    private ShardContext context() {
        BlockCodec codec = fake(BlockCodec.class, arguments -> {
            encoded.add(((TableDefinition) arguments[0]).id());
            return arguments[1];
        });
        var store = new RetryingStore(new MemoryBucket(), loop);
        var env = new Environment(
                loop,
                loop,
                loop,
                loop,
                1,
                store,
                null,
                fake(Lake.class, _ -> codec),
                fake(PackCache.class, _ -> null),
                null);
        var state = new ShardState(Snapshot.empty(ShardId.root(0, 1)));
        return new ShardContext(
                state,
                env,
                new LossChecks(env),
                Settings.defaults(),
                new Counters(),
                null,
                new Stalls(loop),
                () -> Duration.ZERO);
    }

    /** Packing calls just one method of each port. */
    private static <T> T fake(Class<T> port, Function<Object[], Object> answer) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (_, _, arguments) -> answer.apply(arguments)));
    }
}
