package io.tidewater.server;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.routing.Caller;
import io.tidewater.client.routing.Transport;
import io.tidewater.client.table.Tables;
import io.tidewater.core.Environment;
import io.tidewater.core.Settings;
import io.tidewater.core.node.Node;
import io.tidewater.core.port.PackCache;
import io.tidewater.formats.RowFormats;
import io.tidewater.lake.IcebergLake;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Runs takeovers, appends and checkpoints on a node of its own, over a bucket in memory, so that the real ones find
 * their code compiled. Each round's node takes over from the last, and merges what that one wrote.
 */
final class WarmUp {
    private static final int ROUNDS = 6;
    private static final int TABLES = 200;
    private static final int BATCHES = 5;
    private static final int ROWS = 40;
    private static final int LONE_CHECKPOINTS = 40;
    private static final Schema SCHEMA = Schema.parse(
            "id long not null, at timestamptz not null, visit uuid not null, amount double, ok boolean, text string");
    private static final Settings SETTINGS = Settings.builder()
            .shards(4)
            .gather(Duration.ofMillis(5))
            .packInterval(Duration.ofMillis(100))
            .failureTimeout(Duration.ofMillis(60))
            .build();

    private final MemoryBucket bucket = new MemoryBucket();
    private final byte[] rows = BatchCodec.encode(sampleRows());

    private WarmUp() {}

    /** Blocks for a few seconds. Its threads have the caller's priority. */
    static void run() {
        long start = System.nanoTime();
        var warmUp = new WarmUp();
        for (int round = 0; round < ROUNDS; round++) {
            warmUp.play(round);
        }
        LoggerFactory.getLogger(WarmUp.class).info("Warmed up in {} ms", (System.nanoTime() - start) / 1_000_000);
    }

    private void play(int round) {
        try (ExecutorService pool = Executors.newFixedThreadPool(2);
                var loop = new ThreadScheduler("warm-up", _ -> {})) {
            var store = new RetryingStore(bucket, loop);
            var lake = new IcebergLake(store, pool, pool, 1 << 20);
            Transport nobody = (address, _) -> CompletableFuture.failedFuture(new Transport.ConnectionRefused(address));
            var node = new Node(
                    "http://warm-up.invalid",
                    SETTINGS,
                    new Environment(loop, pool, pool, pool, store, nobody, lake, new NoCache(), RowFormats::decode));
            node.start().join();
            var checkpoints = new Checkpoints(node.caller(), loop);
            if (round == 0) {
                var tables = new Tables(node.caller(), loop);
                forEachTable(table -> tables.create(nameOf(table), SCHEMA, 1, List.of()));
            }
            for (int table = 0; table < LONE_CHECKPOINTS; table++) {
                checkpoints.checkpoint(nameOf(table)).join();
            }
            forEachTable(table -> checkpoints.checkpoint(nameOf(table)));
            forEachTable(table -> write(node.caller(), nameOf(table), "writer-" + round));
        }
    }

    private CompletableFuture<?> write(Caller caller, TableName table, String writer) {
        return caller.call(new Call.DescribeTable(table)).thenCompose(described -> {
            String id = described.definition().id();
            return caller.call(new Call.OpenStream(table, id, 0, writer, writer, 0))
                    .thenCompose(opened -> {
                        CompletableFuture<?> last = CompletableFuture.completedFuture(null);
                        for (int batch = 0; batch < BATCHES; batch++) {
                            var append = new Call.Append(
                                    table,
                                    id,
                                    0,
                                    writer,
                                    opened.stream().token(),
                                    (long) batch * ROWS,
                                    batch + 1,
                                    described.definition().schemaId(),
                                    null,
                                    RowFormat.NATIVE,
                                    rows);
                            last = last.thenCompose(_ -> caller.call(append));
                        }
                        return last;
                    });
        });
    }

    private static void forEachTable(IntFunction<CompletableFuture<?>> step) {
        CompletableFuture.allOf(IntStream.range(0, TABLES).mapToObj(step).toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private static TableName nameOf(int table) {
        return TableName.parse("warm.up_" + table);
    }

    private static RowBatch sampleRows() {
        var batch = RowBatch.builder(SCHEMA);
        for (long row = 0; row < ROWS; row++) {
            batch.addRow(Map.of(
                    "id",
                    row,
                    "at",
                    Instant.ofEpochSecond(row / 8),
                    "visit",
                    new UUID(row, -row),
                    "amount",
                    row / 3.0,
                    "ok",
                    row % 3 == 0,
                    "text",
                    "some words " + row % 7));
        }
        return batch.build();
    }

    /** Sends every read to the store, as after a takeover. */
    private static final class NoCache implements PackCache {
        @Override
        public void put(String key, byte[] pack) {}

        @Override
        public Optional<byte[]> read(String key, long offset, int length) {
            return Optional.empty();
        }

        @Override
        public void evict(String key) {}
    }
}
