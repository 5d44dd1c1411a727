package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.OwnCheckpoints;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.JobRecords;
import io.tidewater.core.shard.state.Tablet;
import java.util.concurrent.CompletableFuture;

/** An output's side of a job's commit: it reserves the parts before the decision, and commits them after it. Runs on the loop. */
public final class JobOutputCalls {
    private final ShardContext context;
    private final Lookup lookup;
    private final Publisher publisher;
    private final Demands demands;
    private final OwnCheckpoints checkpoints;
    private final CallsUnderWay underWay = new CallsUnderWay();

    public JobOutputCalls(
            ShardContext context, Lookup lookup, Publisher publisher, Demands demands, OwnCheckpoints checkpoints) {
        this.checkpoints = checkpoints;
        this.demands = demands;
        this.context = context;
        this.lookup = lookup;
        this.publisher = publisher;
    }

    public CompletableFuture<Reply> reserve(Call.ReserveParts call) {
        var ref = new TabletRef(call.table(), null, 0);
        var record = new LogRecord.Reserve(
                ref,
                call.job().transactionName(),
                call.token(),
                call.replaces(),
                call.commits(),
                call.committer(),
                call.parts().stream()
                        .map(part -> new LogRecord.ReservedPart(part.id(), part.batches()))
                        .toList());
        return context.log().submit(record, ShardLog.Pace.NOW).thenApply(outcome -> {
            if (outcome instanceof Outcome.Held held) {
                long holder = held.transaction().token();
                return new Reply.Reserved(holder, rowsReservedFor(holder, lookup.existing(ref)));
            }
            return Replies.of(outcome);
        });
    }

    public CompletableFuture<Reply> commit(Call.CommitReserved call) {
        var ref = new TabletRef(call.table(), null, 0);
        return underWay.joinOrStart(
                call,
                () -> lookup.expected(ref, home -> isStored(call, home) || isReserved(call, home))
                        .thenCompose(home -> isStored(call, home) ? Futures.done() : publish(call, home))
                        .thenApply(_ -> new Reply.Done()));
    }

    private CompletableFuture<Void> publish(Call.CommitReserved call, Tablet home) {
        if (!isReserved(call, home)) {
            throw new TidewaterException(
                    ErrorCode.OUTPUT_CHANGED, call.table() + " no longer has the rows that it had reserved");
        }
        var commit = new StagedCommit(
                call.job().transactionName(),
                call.token(),
                call.number(),
                call.cursor(),
                JobRecords.reservedFor(call.token(), home),
                null);
        // A version that somebody waits for is logged at once, and the job's outputs are apart until then.
        CompletableFuture<Void> waiting = demands.until(home, () -> isStored(call, home));
        // With a primary key, the commit must come after every row that was acknowledged before it.
        CompletableFuture<Void> earlierRows =
                home.definition().primaryKey() == null ? Futures.done() : checkpoints.fromTablet(0, home);
        return earlierRows
                .thenCompose(_ -> publisher.publish(home, commit, null, () -> {}))
                .whenComplete((_, _) -> waiting.cancel(false))
                .thenRun(() -> context.counters().add(Counters.Count.ROWS, commit.rows()));
    }

    /** A commit that is stored stays so, and so even a stale owner may say it. */
    private static boolean isStored(Call.CommitReserved call, Tablet home) {
        return home.transactions().named(call.job().transactionName()).commits() >= call.number();
    }

    private static boolean isReserved(Call.CommitReserved call, Tablet home) {
        return home.transactions().named(call.job().transactionName()).token() == call.token()
                && rowsReservedFor(call.token(), home) == call.rows();
    }

    private static long rowsReservedFor(long holder, Tablet home) {
        return JobRecords.reservedFor(holder, home).stream()
                .mapToLong(StagedBatch::rows)
                .sum();
    }
}
