package io.tidewater.server;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Transaction;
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
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Plays on a scratch cluster what a real node is about to meet. Jobs append to a hundred tables, through both nodes, so calls are
 * relayed. The second node joins after the first rows, so logs are replayed. Then a crowd of new connections checkpoints every table
 *, over and over. Some of
 * those jobs then read the table, and others are whole batch jobs, which read its new rows and commit some to an output.
 */
final class PracticeBursts {
    private static final int TABLES = 100;
    private static final int INGEST_JOBS = 20;
    private static final int BATCHES = 4;
    private static final int ROWS = 20;
    private static final int BURSTS_A_READ = 5;
    private static final int BURSTS_A_COMMIT = 2;
    private static final String OUTPUT = "scratch.output";
    private static final Schema SCHEMA = Schema.parse(
            "id long not null, at timestamptz not null, key uuid, amount double, ok boolean, kind string, text string");

    private final Random random = new Random(0);
    private final ScratchCluster cluster;
    private final List<Tidewater> ingestJobs = new ArrayList<>();
    private final List<TableWriter> writers = new ArrayList<>();

    PracticeBursts(ScratchCluster cluster) {
        this.cluster = cluster;
    }

    /** Blocks for some seconds, or until told to stop. Gives the rows that the last reading jobs found. */
    long play(int bursts, Duration rest, BooleanSupplier stop) {
        cluster.addNode();
        try (var jobs = Executors.newVirtualThreadPerTaskExecutor()) {
            createTables(jobs);
            long read = 0;
            for (int burst = 0; burst < bursts && !stop.getAsBoolean(); burst++) {
                if (burst == 1) {
                    cluster.addNode();
                }
                append();
                boolean reads = burst % BURSTS_A_READ == 1;
                boolean commits = !reads && burst % BURSTS_A_COMMIT == 0;
                long rows = forEachTable(jobs, table -> commits ? runWholeJob(table) : runJob(table, reads)).stream()
                        .mapToLong(Long::longValue)
                        .sum();
                read = reads ? rows : read;
                LockSupport.parkNanos(rest.toNanos());
            }
            return read;
        } finally {
            ingestJobs.forEach(Tidewater::close);
        }
    }

    private void createTables(Executor jobs) {
        IntStream.range(0, INGEST_JOBS).mapToObj(cluster::connect).forEach(ingestJobs::add);
        ingestJobs.getFirst().createTable(OUTPUT, SCHEMA, 1, List.of());
        writers.addAll(forEachTable(jobs, table -> {
            Tidewater job = ingestJobs.get(table % INGEST_JOBS);
            job.createTable(
                    nameOf(table), SCHEMA, table % 25 == 1 ? 2 : 1, table % 4 == 3 ? List.of() : List.of("day(at)"));
            return job.stream(nameOf(table), "writer");
        }));
    }

    private void append() {
        for (int batch = 0; batch < BATCHES; batch++) {
            RowBatch rows = someRows();
            writers.stream().map(writer -> writer.append(rows)).toList().forEach(Futures::await);
        }
    }

    private static <T> List<T> forEachTable(Executor jobs, IntFunction<T> job) {
        return Futures.await(Futures.all(IntStream.range(0, TABLES)
                .mapToObj(table -> CompletableFuture.supplyAsync(() -> job.apply(table), jobs))
                .toList()));
    }

    private static String nameOf(int table) {
        return "scratch.table_" + table;
    }

    private long runJob(int number, boolean reads) {
        String table = nameOf(number);
        try (Tidewater job = cluster.connect(number)) {
            // The two steps take the path of a checkpoint that outlasts its seal, as the last ones of a real burst do.
            var _ = number % 10 == 3 ? job.finish(job.seal(table)) : job.checkpoint(table);
            if (!reads) {
                return 0;
            }
            long rows = 0;
            String everyRow = number % 4 == 0 ? "at >= '1970-01-01T00:00:00Z'" : null;
            try (Scan scan =
                    job.scan(table, ScanRequest.all().withBaseOnly(true).withWhere(everyRow))) {
                for (RowBatch batch : scan) {
                    rows += batch.rowCount();
                }
            }
            return rows;
        }
    }

    private long runWholeJob(int number) {
        try (Tidewater job = cluster.connect(number);
                Transaction output = job.transaction(OUTPUT, "job " + number)) {
            Receipt receipt = job.checkpoint(nameOf(number));
            RowBatch rows = job.scan(receipt, ScanRequest.all().withSince(output.cursor()))
                    .readAll();
            output.append(rows.slice(0, Math.min(ROWS, rows.rowCount())));
            output.commit(receipt.position());
            return rows.rowCount();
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
