package io.tidewater.simulator.cluster;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobState;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.job.JobHandle;
import io.tidewater.client.job.JobRun;
import io.tidewater.client.job.Jobs;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.PartWriter;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.check.JobRuns;
import io.tidewater.simulator.check.Ledger;
import io.tidewater.simulator.lake.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run of a job with several outputs, whose every outcome is checked against the promises. */
public final class JobCopy {
    private final Ledger ledger;
    private final Client client;
    private final Jobs jobs;
    private final JobRun run;

    private JobCopy(Ledger ledger, Client client, Jobs jobs, JobRun run) {
        this.ledger = ledger;
        this.client = client;
        this.jobs = jobs;
        this.run = run;
    }

    public static Jobs libraryOf(Client client) {
        return new Jobs(client.router(), client.host(), new Checkpoints(client.router(), client.host()));
    }

    public static CompletableFuture<JobCopy> open(Cluster cluster, Client client, String name, List<TableName> inputs) {
        long began = cluster.world().steps();
        Ledger ledger = cluster.auditors().ledger();
        Jobs jobs = libraryOf(client);
        return jobs.open(name, inputs).thenApply(run -> {
            ledger.jobs().opened(run.state(), began);
            return new JobCopy(ledger, client, jobs, run);
        });
    }

    public JobState state() {
        return run.state();
    }

    /** Stages so many new rows in each output, commits them, and gives the commit's number. */
    public CompletableFuture<Long> commit(List<TableName> outputs, int rows) {
        return stage(outputs, rows).thenCompose(Supplier::get);
    }

    /** Its first step alone, which gives the second. */
    public CompletableFuture<Supplier<CompletableFuture<Long>>> stage(List<TableName> outputs, int rows) {
        var batches = new ArrayList<Batch>();
        var parts = new TreeMap<TableName, List<Part>>();
        return Futures.all(outputs.stream()
                        .map(output -> new Tables(client.router(), client.host())
                                .describe(output)
                                .thenCompose(found -> {
                                    TableDefinition table = found.definition();
                                    Batch batch = ledger.post(table, "for a job", rows);
                                    batches.add(batch);
                                    // With a primary key, the order of a commit's parts matters.
                                    int first = table.primaryKey() == null ? rows : Math.ceilDiv(rows, 2);
                                    return Futures.all(Stream.of(
                                                    Rows.batch(table.schema(), batch.firstId(), first),
                                                    Rows.batch(table.schema(), batch.firstId() + first, rows - first))
                                            .filter(some -> some.rowCount() > 0)
                                            .map(some -> stage(table, some))
                                            .toList());
                                })
                                .thenAccept(staged -> parts.put(output, staged)))
                        .toList())
                .thenApply(_ -> () -> send(batches, parts));
    }

    private CompletableFuture<Part> stage(TableDefinition table, RowBatch rows) {
        PartWriter part = Holder.libraryOf(client).stage(table);
        return part.append(rows).thenCompose(_ -> part.finish());
    }

    private CompletableFuture<Long> send(List<Batch> batches, Map<TableName, List<Part>> parts) {
        JobHandle handle = run.handle();
        var positions = new TreeMap<TableName, JobInput>();
        Stream.concat(run.state().inputs().stream(), handle.inputs().stream())
                .forEach(input -> positions.put(input.table(), input));
        JobRuns.Run tried =
                ledger.jobs().prepare(handle.job(), handle.number(), List.copyOf(positions.values()), batches);
        return jobs.commit(handle, parts).whenComplete((_, failure) -> {
            if (failure == null) {
                tried.acknowledged();
            } else if (TidewaterException.from(failure).code() == ErrorCode.TRANSACTION_FENCED) {
                tried.fenced();
            }
        });
    }
}
