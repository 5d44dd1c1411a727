package io.tidewater.server;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.client.scan.Scan;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Appends to a hundred new tables, and has a job for each checkpoint it and sometimes read it, all at once and over and over. */
final class PracticeBursts {
    private static final int TABLES = 100;
    private static final int BATCHES = 2;
    private static final int BURSTS_A_READ = 5;

    /** These load the classes. A node that is short of cores plays no more of them once its patience has run out. */
    private static final int LEAST_BURSTS = 5;

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int ROWS = 40;
    private static final Schema SCHEMA = Schema.parse(
            "id long not null, at timestamptz not null, key uuid, amount double, ok boolean, kind string, text string");

    private final Random random = new Random(0);
    private final Supplier<Tidewater> clients;
    private final List<String> tables =
            IntStream.range(0, TABLES).mapToObj(i -> "scratch.table_" + i).toList();

    PracticeBursts(Supplier<Tidewater> clients) {
        this.clients = clients;
    }

    /** Blocks for some seconds, and gives the rows that the last burst's jobs read. */
    long play(int bursts) {
        try (Tidewater client = clients.get();
                var jobs = Executors.newVirtualThreadPerTaskExecutor()) {
            var writers = new ArrayList<TableWriter>();
            for (int i = 0; i < TABLES; i++) {
                client.createTable(
                        tables.get(i), SCHEMA, i % 25 == 1 ? 2 : 1, i % 4 == 3 ? List.of() : List.of("day(at)"));
                writers.add(client.stream(tables.get(i), "writer"));
            }
            long read = 0;
            long latest = System.nanoTime() + PATIENCE.toNanos();
            for (int burst = 0; burst < bursts && (burst < LEAST_BURSTS || System.nanoTime() - latest < 0); burst++) {
                for (int batch = 0; batch < BATCHES; batch++) {
                    RowBatch rows = someRows();
                    writers.stream().map(writer -> writer.append(rows)).toList().forEach(client::await);
                }
                boolean reads = (bursts - 1 - burst) % BURSTS_A_READ == 0;
                List<CompletableFuture<Long>> ended = tables.stream()
                        .map(table -> CompletableFuture.supplyAsync(() -> runJob(table, reads), jobs))
                        .toList();
                read = ended.stream().mapToLong(client::await).sum();
            }
            return read;
        }
    }

    private long runJob(String table, boolean reads) {
        try (Tidewater job = clients.get()) {
            job.checkpoint(table);
            if (!reads) {
                return 0;
            }
            long rows = 0;
            try (Scan scan = job.scan(table, ScanRequest.all().withBaseOnly(true))) {
                for (RowBatch batch : scan) {
                    rows += batch.rowCount();
                }
            }
            return rows;
        }
    }

    private RowBatch someRows() {
        var batch = RowBatch.builder(SCHEMA);
        for (int i = 0; i < ROWS; i++) {
            var key = new UUID(random.nextLong(), random.nextLong());
            Map<String, Object> row = new HashMap<>(Map.of(
                    "id", random.nextLong(1_000_000),
                    "at", Instant.ofEpochSecond(i),
                    "key", key,
                    "ok", random.nextBoolean(),
                    "kind", "kind " + random.nextInt(10),
                    "text", (key + " ").repeat(3)));
            if (i % 5 != 0) {
                row.put("amount", random.nextDouble());
            }
            batch.addRow(row);
        }
        return batch.build();
    }
}
