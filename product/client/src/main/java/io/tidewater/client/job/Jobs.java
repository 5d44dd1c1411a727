package io.tidewater.client.job;

import io.tidewater.api.Limits;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobOutput;
import io.tidewater.api.job.JobState;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens, commits, lists and forgets jobs. The nodes see to it that a commit reaches every output. Thread-safe. */
public final class Jobs {
    /** Receipts that have waited longer for the opening are taken again, since they expire. */
    private static final Duration LONGEST_OPENING = Duration.ofSeconds(10);

    private final Caller caller;
    private final Scheduler scheduler;
    private final Checkpoints checkpoints;

    public Jobs(Caller caller, Scheduler scheduler, Checkpoints checkpoints) {
        this.caller = caller;
        this.scheduler = scheduler;
        this.checkpoints = checkpoints;
    }

    /**
     * Fences the job's earlier copies and checkpoints its inputs. The two run side by side, which saves a log write. If an earlier copy
     * may have got further than those receipts, the inputs are checkpointed again.
     */
    public CompletableFuture<JobRun> open(String name, List<TableName> inputs) {
        JobName job = JobName.of(name, inputs);
        List<TableName> distinct = inputs.stream().distinct().toList();
        if (distinct.size() > Limits.MAX_TABLES_PER_JOB) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "a job has at most " + Limits.MAX_TABLES_PER_JOB + " inputs and outputs");
        }
        return Operation.run(caller, operation -> {
            long began = scheduler.nanoTime();
            CompletableFuture<JobState> opening = take(operation, job, 0);
            Supplier<CompletableFuture<List<Receipt>>> checkpoint =
                    () -> operation.adopt(checkpoints.checkpoint(distinct, CheckpointListener.NONE));
            CompletableFuture<List<Receipt>> early = checkpoint.get();
            return opening.thenCompose(state -> {
                boolean wasQuick = scheduler.nanoTime() - began < LONGEST_OPENING.toNanos();
                return early.thenCompose(receipts -> wasQuick && serve(receipts, state) ? early : checkpoint.get())
                        .thenApply(receipts -> new JobRun(state, receipts));
            });
        });
    }

    /** An input that is also an output must show the job's last commit, which only the opening waits for. */
    private static boolean serve(List<Receipt> receipts, JobState state) {
        return receipts.stream()
                .allMatch(receipt -> numberOf(receipt.position()) >= numberOf(state.positionIn(receipt.table()))
                        && state.outputs().stream()
                                .noneMatch(output -> output.table().equals(receipt.table())));
    }

    private static long numberOf(String position) {
        return Position.parse(position).map(Position::number).orElse(0L);
    }

    /** Each try names the holder that it fences, so one that arrives late cannot fence a newer holder. */
    private CompletableFuture<JobState> take(Operation operation, JobName job, long replaces) {
        return operation
                .call(new Call.OpenJob(job, Transactions.drawToken(scheduler), replaces))
                .thenCompose(reply -> reply.opened()
                        ? Futures.completed(reply.state())
                        : take(operation, job, reply.state().token()));
    }

    /** Gives the commit's number once every output has its parts. It is safe to send again unchanged. */
    public CompletableFuture<Long> commit(JobHandle handle, Map<TableName, List<Part>> parts) {
        List<JobOutput> outputs = new TreeMap<>(parts)
                .entrySet().stream()
                        .map(each -> new JobOutput(
                                each.getKey(),
                                each.getValue().stream()
                                        .filter(part -> part.batches() > 0)
                                        .toList()))
                        .filter(output -> !output.parts().isEmpty())
                        .toList();
        var call = new Call.CommitJob(handle.job(), handle.token(), handle.number(), handle.inputs(), outputs);
        return Operation.run(caller, operation -> operation.call(call).thenApply(done -> handle.number()));
    }

    /** The jobs of one namespace, or of all, by name. Only a token that may read every namespace finds those of all. */
    public CompletableFuture<List<JobState>> list(@Nullable String namespace) {
        if (namespace != null) {
            return Operation.run(
                    caller,
                    operation -> operation.call(new Call.ListJobs(namespace)).thenApply(Reply.Jobs::jobs));
        }
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(new Tables(caller, scheduler).forEachIn(JobName.RECORDS, table -> list(table.name())))
                        .thenApply(lists -> lists.stream().flatMap(List::stream).toList())
                        .exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_TABLE, () -> Futures.completed(List.of())))
                        .exceptionallyCompose(Futures.on(ErrorCode.FORBIDDEN, () -> {
                            throw new TidewaterException(
                                    ErrorCode.FORBIDDEN,
                                    "listing all jobs needs a token that may read every namespace (*). Name a namespace");
                        })));
    }

    public CompletableFuture<JobState> describe(JobName job) {
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(list(job.namespace()))
                        .thenApply(all -> all.stream()
                                .filter(state -> state.job().equals(job))
                                .findFirst()
                                .orElseThrow(() ->
                                        new TidewaterException(ErrorCode.NO_SUCH_JOB, "there is no job " + job))));
    }

    /** Fences the job's running copy, and forgets the job, or only what it knows of one table. Its outputs keep their rows. */
    public CompletableFuture<Reply.Done> forget(JobName job, @Nullable TableName only) {
        return Operation.run(
                caller,
                operation -> operation.adopt(describe(job)).thenCompose(state -> {
                    if (only != null
                            && state.inputs().stream()
                                    .noneMatch(input -> input.table().equals(only))
                            && state.outputs().stream()
                                    .noneMatch(output -> output.table().equals(only))) {
                        throw new TidewaterException(ErrorCode.BAD_REQUEST, "job " + job + " knows nothing of " + only);
                    }
                    return operation.call(
                            new Call.ForgetJob(job, Transactions.drawToken(scheduler), state.token(), only));
                }));
    }
}
