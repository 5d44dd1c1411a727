package io.tidewater.bench.load;

import static java.util.Objects.requireNonNull;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Reply;
import io.tidewater.bench.data.RowMaker;
import io.tidewater.bench.plan.Job;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.plan.Table;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The work before time 0: creates a part's tables, gives them any past, and opens its jobs' streams. */
final class Setup {
    private static final int TABLES_AT_ONCE = 500;
    private static final int JOBS_AT_ONCE = 250;
    private static final long TABLE_POLL_MILLIS = 200;

    private final Plan plan;
    private final Part part;
    private final Dataset dataset;
    private final Map<Integer, TableDefinition> created = new ConcurrentHashMap<>();

    Setup(Plan plan, Part part, Dataset dataset) {
        this.plan = plan;
        this.part = part;
        this.dataset = dataset;
    }

    List<IngestJob.Ready> run() {
        List<Job> jobs = part.of(plan.jobs());
        try (Tidewater client = dataset.access().connect()) {
            InFlight.map(
                    ownTables(jobs),
                    TABLES_AT_ONCE,
                    table ->
                            create(client, table).thenAccept(reply -> created.put(table.number(), reply.definition())));
            InFlight.map(part.of(plan.inputs()), TABLES_AT_ONCE, input -> create(client, input.output()));
            new Ageing(client, dataset)
                    .run(
                            ownTables(jobs).stream()
                                    .filter(table -> table.pastRows() > 0)
                                    .toList(),
                            table -> requireNonNull(created.get(table.number())));
        }
        return InFlight.map(jobs, JOBS_AT_ONCE, this::open);
    }

    /** A table is created where its first stream is, so that few jobs have to wait for another process. */
    private List<Table> ownTables(List<Job> jobs) {
        var tables = new ArrayList<>(part.of(
                plan.tables().stream().filter(table -> table.streams() == 0).toList()));
        jobs.stream()
                .flatMap(job -> job.streams().stream())
                .filter(stream -> stream.number() == stream.table().firstStream())
                .forEach(stream -> tables.add(stream.table()));
        return tables;
    }

    private CompletableFuture<Reply.Table> create(Tidewater client, Table table) {
        RowMaker maker = dataset.makerOf(table);
        return client.async()
                .tables()
                .create(
                        dataset.nameOf(table),
                        maker.schema(),
                        maker.primaryKey() == null ? table.group().tablets() : 1,
                        table.group().partitionBy(),
                        maker.primaryKey());
    }

    private CompletableFuture<IngestJob.Ready> open(Job job) {
        Tidewater client = dataset.access().connect(job.number());
        List<CompletableFuture<StreamWriter>> writers =
                job.streams().stream().map(stream -> open(client, stream)).toList();
        return CompletableFuture.allOf(writers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new IngestJob.Ready(
                        job,
                        client,
                        writers.stream().map(CompletableFuture::join).toList()));
    }

    private CompletableFuture<StreamWriter> open(Tidewater client, Stream stream) {
        var streams = client.async().streams();
        TableDefinition definition = created.get(stream.table().number());
        if (definition != null) {
            return streams.open(definition, stream.name(), StreamOptions.defaults());
        }
        return streams.open(dataset.nameOf(stream.table()), stream.name(), StreamOptions.defaults())
                .exceptionallyComposeAsync(
                        thrown -> TidewaterException.from(thrown).code() == ErrorCode.NO_SUCH_TABLE
                                ? open(client, stream)
                                : CompletableFuture.failedFuture(thrown),
                        CompletableFuture.delayedExecutor(TABLE_POLL_MILLIS, TimeUnit.MILLISECONDS));
    }
}
