package io.tidewater.core.shard.calls;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobOutput;
import io.tidewater.api.job.JobState;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedJob;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.JobRecords;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.protocol.routing.Ids;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Opens, commits, lists and forgets jobs, at the home of the table that keeps them. A commit has three steps (rule R17):
 *
 * <ol>
 *   <li>Each output reserves its parts, so that they can neither expire nor go to another commit.
 *   <li>One record here decides the commit, and saves the inputs' positions. It counts only from the job's holder.
 *   <li>The {@link JobFinisher} has each output commit what it has reserved. The job's next commit waits for that.
 * </ol>
 *
 * <p>Runs on the loop.
 */
public final class JobCalls {
    private static final int LEVEL = 5;

    /** The table that keeps jobs never has a row. */
    private static final Schema NO_ROWS = Schema.parse("unused int");

    private final ShardContext context;
    private final Lookup lookup;
    private final TransactionCalls transactions;
    private final JobFinisher finisher;
    private final CallsUnderWay underWay = new CallsUnderWay();

    public JobCalls(ShardContext context, Lookup lookup, TransactionCalls transactions) {
        this.context = context;
        this.lookup = lookup;
        this.transactions = transactions;
        this.finisher = new JobFinisher(context);
    }

    public void start() {
        finisher.start();
    }

    public CompletableFuture<Reply> open(Call.OpenJob call) {
        if (context.env().level().current() < LEVEL) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "jobs need level " + LEVEL + ", which the cluster reaches once every node runs release 0.5");
        }
        return createTableFor(call)
                .thenCompose(_ -> hold(call, call.token(), call.replaces()))
                .thenApply(held -> new Reply.Job(
                        stateOf(lookup.existing(refOf(call)), call.job(), held), held.token() == call.token()));
    }

    private CompletableFuture<?> createTableFor(Call.ToJobs<?> call) {
        return context.state().find(refOf(call)) != null
                ? Futures.done()
                : context.call(new Call.CreateTable(
                                call.table(), Ids.draw(context.env().loop()), NO_ROWS, 1, List.of()))
                        .thenRun(() -> {})
                        .exceptionallyCompose(Futures.on(ErrorCode.TABLE_EXISTS, Futures::done));
    }

    /** Gives the name as it was just after the try. If the caller has taken it, that is only once its last commit is finished. */
    private CompletableFuture<TransactionState> hold(Call.ToJob<?> call, long token, long replaces) {
        return transactions
                .open(new Call.OpenTransaction(call.table(), call.job().transactionName(), token, replaces))
                .thenCompose(reply -> {
                    if (reply instanceof Reply.Failure failure) {
                        throw failure.toException();
                    }
                    TransactionState held = ((Reply.Transaction) reply).transaction();
                    return held.token() == token
                            ? finisher.finish(lookup.existing(refOf(call)), call.job())
                                    .done()
                                    .thenApply(_ -> held)
                            : Futures.completed(held);
                });
    }

    public CompletableFuture<Reply> list(Call.ListJobs call) {
        return lookup.confirmed(refOf(call))
                .<Reply>thenApply(home -> new Reply.Jobs(JobFinisher.jobsOf(home).stream()
                        .map(job -> stateOf(home, job, entryOf(home, job).state()))
                        .toList()))
                .exceptionallyCompose(
                        Futures.on(ErrorCode.NO_SUCH_TABLE, () -> Futures.completed(new Reply.Jobs(List.of()))));
    }

    private JobState stateOf(Tablet home, JobName job, TransactionState entry) {
        JobFinisher.Finishing last = finisher.finish(home, job);
        var saved = SavedJob.parse(entry.cursor());
        return new JobState(
                job,
                entry.token(),
                entry.commits(),
                saved.inputs().stream()
                        .map(input -> new JobInput(input.table(), input.position()))
                        .toList(),
                saved.outputs().stream()
                        .map(output -> new JobState.Output(
                                output.table(), output.commits(), output.rows(), last.waitsFor(output.table())))
                        .toList(),
                last.problem());
    }

    public CompletableFuture<Reply> commit(Call.CommitJob call) {
        return underWay.joinOrStart(
                call,
                () -> decideOnce(call).thenCompose(outcome -> {
                    if (outcome instanceof Outcome.Refused refused) {
                        throw refused.toException();
                    }
                    JobFinisher.Finishing last = finisher.finish(lookup.existing(refOf(call)), call.job());
                    // A later commit is decided only once this one is finished.
                    return last.saved().commit() != call.number()
                            ? Futures.completed(new Reply.Done())
                            : last.done().thenApply(_ -> {
                                String loss = last.loss();
                                return loss == null
                                        ? new Reply.Done()
                                        : Reply.Failure.of(ErrorCode.OUTPUT_CHANGED, loss);
                            });
                }));
    }

    /** Whatever stopped this copy, an earlier one may be stored. Only the state after a write can say (rule R6). */
    private CompletableFuture<Outcome> decideOnce(Call.CommitJob call) {
        return lookup.expected(refOf(call), home -> settled(home, call).isEmpty())
                .thenCompose(home -> settled(home, call)
                        .map(Futures::completed)
                        .orElseGet(() -> reserveAndDecide(home, call)
                                .exceptionallyCompose(failure -> lookup.confirmed(refOf(call))
                                        .thenApply(now -> settled(now, call)
                                                .orElseThrow(() -> TidewaterException.from(failure))))));
    }

    /** A holder commits only once, since the outputs tell one commit's parts from the next by its token. */
    private static Optional<Outcome> settled(Tablet home, Call.CommitJob call) {
        String name = call.job().transactionName();
        return home.transactions()
                .settled(
                        JobRecords.attemptOf(name, call.token(), call.number(), null, digestOf(call)),
                        home.formerSchemas())
                .or(() -> entryOf(home, call.job()).committers().stream()
                        .filter(past -> past.token() == call.token())
                        .findFirst()
                        .map(_ -> new Outcome.Refused(
                                ErrorCode.COMMIT_CONFLICT,
                                "job " + call.job() + " commits once each time it is opened. Open it again")));
    }

    private static long digestOf(Call.CommitJob call) {
        String contents = Stream.concat(
                        call.inputs().stream().map(input -> input.table() + " " + input.position()),
                        call.outputs().stream()
                                .flatMap(output -> output.parts().stream().map(part -> output.table() + " " + part)))
                .sorted()
                .collect(Collectors.joining(" "));
        return UUID.nameUUIDFromBytes(contents.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    }

    private CompletableFuture<Outcome> reserveAndDecide(Tablet home, Call.CommitJob call) {
        JobFinisher.Finishing last = finisher.finish(home, call.job());
        SavedJob before = last.saved();
        var rows = new TreeMap<TableName, Long>();
        call.outputs().forEach(output -> rows.put(output.table(), 0L));
        if (before.next(call.token(), call.inputs(), rows).tables() > Limits.MAX_TABLES_PER_JOB) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "job " + call.job() + " would have more than " + Limits.MAX_TABLES_PER_JOB
                            + " inputs and outputs. Let go of former ones with `tidewater job forget`");
        }
        return last.done()
                .thenCompose(_ -> Futures.all(call.outputs().stream()
                        .map(output -> {
                            SavedJob.Output known = before.output(output.table());
                            return reserve(call, output, known, known.token())
                                    .thenAccept(count -> rows.put(output.table(), count));
                        })
                        .toList()))
                .thenCompose(_ -> decide(
                        home,
                        call.job(),
                        call.token(),
                        before.next(call.token(), call.inputs(), rows),
                        digestOf(call)));
    }

    /**
     * Gives the number of rows that the output has reserved. If it holds another copy's parts, they can go only if that copy came
     * before this one, and so can never commit. A write here, after its token was seen, proves that.
     */
    private CompletableFuture<Long> reserve(
            Call.CommitJob call, JobOutput output, SavedJob.Output known, long replaces) {
        return context.call(new Call.ReserveParts(
                        output.table(),
                        call.job(),
                        call.token(),
                        replaces,
                        known.commits(),
                        known.token(),
                        output.parts(),
                        context.state().incarnation()))
                .thenCompose(reserved -> reserved.holder() == call.token()
                        ? Futures.completed(reserved.rows())
                        : confirmHolder(call, call.token())
                                .thenCompose(_ -> reserve(call, output, known, reserved.holder())));
    }

    private CompletableFuture<Void> confirmHolder(Call.ToJob<?> call, long token) {
        return lookup.confirmed(refOf(call)).thenAccept(home -> {
            if (entryOf(home, call.job()).token() != token) {
                throw openedMeanwhile(call.job());
            }
        });
    }

    private CompletableFuture<Outcome> decide(Tablet home, JobName job, long token, SavedJob next, long digest) {
        return context.log()
                .submit(
                        new LogRecord.Decide(
                                home.ref(), job.transactionName(), token, next.commit(), next.encode(), digest),
                        ShardLog.Pace.NOW);
    }

    public CompletableFuture<Reply> endHolder(Call.EndJobHolder call) {
        return context.log()
                .submit(
                        new LogRecord.Hold(refOf(call), call.job().transactionName(), 0, call.token()),
                        ShardLog.Pace.GATHER)
                .thenCompose(_ -> {
                    Tablet home = context.state().find(refOf(call));
                    return home == null
                            ? Futures.done()
                            : finisher.finish(home, call.job()).done();
                })
                .thenApply(_ -> new Reply.Done());
    }

    /** The outputs forget first, so that the same command completes one that was cut short. */
    public CompletableFuture<Reply> forget(Call.ForgetJob call) {
        JobName job = call.job();
        TableName only = call.only();
        return lookup.confirmed(refOf(call)).thenCompose(home -> {
            if (entryOf(home, job).equals(SavedTransaction.unused(job.transactionName()))) {
                return Futures.completed(new Reply.Done());
            }
            return hold(call, call.token(), call.replaces()).thenCompose(held -> {
                if (held.token() != call.token()) {
                    throw openedMeanwhile(job);
                }
                var saved = SavedJob.parse(held.cursor());
                return Futures.all(saved.outputs().stream()
                                .map(SavedJob.Output::table)
                                .filter(table -> only == null || only.equals(table))
                                .map(table -> forgetAt(table, call))
                                .toList())
                        .thenCompose(_ -> only == null ? delete(home, call) : forgetTable(home, call, saved, only));
            });
        });
    }

    private CompletableFuture<Reply> delete(Tablet home, Call.ForgetJob call) {
        return transactions
                .delete(new Call.DeleteTransaction(
                        call.table(), home.definition().id(), call.job().transactionName(), call.token()))
                .whenComplete((_, _) -> finisher.forget(home, call.job()));
    }

    private CompletableFuture<Reply> forgetTable(Tablet home, Call.ForgetJob call, SavedJob saved, TableName table) {
        SavedJob next = saved.without(table);
        return next.tables() == saved.tables()
                ? Futures.completed(new Reply.Done())
                : decide(home, call.job(), call.token(), next, 0).thenApply(Replies::of);
    }

    private CompletableFuture<Void> forgetAt(TableName output, Call.ForgetJob call) {
        String name = call.job().transactionName();
        return context.call(new Call.ListTransactions(output))
                .thenCompose(listed -> listed.transactions().stream()
                        .filter(entry -> entry.name().equals(name))
                        .findFirst()
                        .map(entry -> confirmHolder(call, call.token())
                                .thenCompose(_ -> context.call(
                                        new Call.DeleteTransaction(output, listed.tableId(), name, entry.token())))
                                .thenRun(() -> {}))
                        .orElseGet(Futures::done))
                .exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_TABLE, Futures::done));
    }

    private static TidewaterException openedMeanwhile(JobName job) {
        return new TidewaterException(ErrorCode.TRANSACTION_FENCED, "job " + job + " has been opened again meanwhile");
    }

    private static SavedTransaction entryOf(Tablet home, JobName job) {
        return home.transactions().named(job.transactionName());
    }

    private static TabletRef refOf(Call.ToJobs<?> call) {
        return new TabletRef(call.table(), null, 0);
    }
}
