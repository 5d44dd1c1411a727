package io.tidewater.bench.load;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.StreamState;
import io.tidewater.bench.data.Inspection;
import io.tidewater.bench.history.Output;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Table;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads whole tables after the drain, and gives up on a cluster that has stopped answering. Thread-safe. */
public final class FinalReader implements Dataset.Reader, AutoCloseable {
    /** Most of a small table's read is a wait for the log, so it takes many to keep a node busy. */
    public static final int AT_ONCE_A_NODE = 96;

    /** Each client has one thread for all its sockets. */
    private static final int CLIENTS = 8;

    private static final int ROWS_A_SPAN = 1_000_000;

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Dataset dataset;
    private final long durationMicros;
    private final List<Tidewater> clients;
    private final AtomicLong lastProgressNanos = new AtomicLong(System.nanoTime());
    private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor();

    public FinalReader(Plan plan, Access access) {
        this.dataset = new Dataset(plan, access);
        this.durationMicros = plan.workload().durationMicros();
        this.clients = Stream.generate(access::connect).limit(CLIENTS).toList();
        watchdog.scheduleWithFixedDelay(
                () -> {
                    if (System.nanoTime() - lastProgressNanos.get() > PATIENCE.toNanos()) {
                        close();
                    }
                },
                1,
                1,
                TimeUnit.SECONDS);
    }

    /** One scan is checked at about a core's speed, so a large table is read as spans of time, side by side. */
    public Sighting read(Table table) {
        int spans = Math.clamp((long) (table.rowsPerSecond() * durationMicros / 1e6 / ROWS_A_SPAN), 1, CLIENTS);
        if (spans == 1) {
            return read(table, 0, 1);
        }
        try (var threads = Executors.newFixedThreadPool(spans)) {
            List<CompletableFuture<Sighting>> reads = IntStream.range(0, spans)
                    .mapToObj(span -> CompletableFuture.supplyAsync(() -> read(table, span, spans), threads))
                    .toList();
            return reads.stream()
                    .map(CompletableFuture::join)
                    .reduce(Sighting::plus)
                    .orElseThrow();
        }
    }

    /** The first span has no beginning and the last no end, so that any row at all lies in exactly one. */
    private Sighting read(Table table, int span, int spans) {
        var bounds = new ArrayList<String>();
        if (span > 0) {
            bounds.add(Dataset.dueAt(">=", durationMicros * span / spans));
        }
        if (span < spans - 1) {
            bounds.add(Dataset.dueAt("<", durationMicros * (span + 1) / spans));
        }
        ScanRequest request = ScanRequest.all().withWhere(bounds.isEmpty() ? null : String.join(" and ", bounds));
        try {
            return dataset.scan(clients.get((table.number() + span) % CLIENTS), table, request, this)
                    .result();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the final read was interrupted");
        }
    }

    /** Opening the transaction first fences any commit of a killed job that is still on its way. */
    public Output outputOf(Table input) {
        String name = dataset.nameOf(input.output()).toString();
        try (Transaction last = clients.get(input.number() % CLIENTS).transaction(name, BatchJob.TRANSACTION)) {
            return new Output(last.commits(), last.cursor(), read(input.output()));
        }
    }

    public List<StreamState> streamsOf(Table table) {
        return clients.get(table.number() % CLIENTS)
                .listStreams(dataset.nameOf(table).toString());
    }

    @Override
    public boolean isPatient() {
        return !watchdog.isShutdown();
    }

    @Override
    public void take(Inspection inspection, RowBatch batch) {
        inspection.add(batch);
    }

    @Override
    public void progressed() {
        lastProgressNanos.set(System.nanoTime());
    }

    /** Fails the reads that are under way. */
    @Override
    public void close() {
        watchdog.shutdown();
        clients.forEach(Tidewater::close);
    }
}
