package io.tidewater.core.shard;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Reply.Progress.State;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.merge.Erasures;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The steps of a delete that a checkpoint lacks (rule R13). It goes on only while its client keeps asking. */
final class DeleteCalls {
    private final Tenure tenure;
    private final Lookup lookup;
    private final Erasures erasures;

    DeleteCalls(Tenure tenure, Lookup lookup, Erasures erasures) {
        this.tenure = tenure;
        this.lookup = lookup;
        this.erasures = erasures;
    }

    CompletableFuture<Reply> cut(Call.Cut call) {
        return tenure.log()
                .submit(
                        new LogRecord.Cut(new TabletRef(call.table(), call.tableId(), call.tablet())),
                        ShardLog.Pace.NOW)
                .thenCompose(outcome -> outcome instanceof Reply.Sealed sealed
                        ? lookup.expected(
                                        new TabletRef(call.table(), sealed.tableId(), call.tablet()),
                                        tablet -> !tablet.hasIntent())
                                .thenApply(_ -> outcome)
                        : CompletableFuture.completedFuture(outcome));
    }

    /**
     * That a version holds all of the cut and none of its matching rows stays true of every later one, so the answer
     * needs no write of its own.
     *
     * @param abandoned completes, on any thread, if the caller goes away
     */
    CompletableFuture<Reply> delete(Call.DeleteRows call, CompletableFuture<?> abandoned) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return lookup.expected(ref, home -> holdsAllOf(home, call))
                .thenCompose(home -> {
                    if (!holdsAllOf(home, call)) {
                        throw new TidewaterException(
                                ErrorCode.BAD_TICKET,
                                call.table() + " does not hold generations " + call.generations() + " in schema "
                                        + call.schemaId() + ": finish the delete's ticket first");
                    }
                    return jobOf(home, call);
                })
                .thenCompose(job -> await(job, ref, call.waitMillis(), abandoned))
                .thenApply(job -> new Reply.Deleted(job.erasedRows(), job.isDone(), job.cause()));
    }

    /** Gathering a table's files is a delete that matches no row. */
    CompletableFuture<Reply> gather(Call.Gather call, CompletableFuture<?> abandoned) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return lookup.expected(ref, _ -> true)
                .thenApply(home -> erasures.add(home, call.id(), Erasure.gathering(call.id()), () -> true))
                .thenCompose(job -> await(job, ref, call.waitMillis(), abandoned))
                .thenApply(job -> new Reply.Progress(
                        job.isDone() ? State.DONE : job.cause() == null ? State.RUNNING : State.FAILING,
                        0,
                        job.cause(),
                        null));
    }

    private CompletableFuture<Erasures.Job> await(
            Erasures.Job job, TabletRef home, long waitMillis, CompletableFuture<?> abandoned) {
        Scheduler loop = tenure.env().loop();
        CompletableFuture<Void> woken = job.await(() -> false);
        Scheduler.Timer expiry = loop.schedule(Duration.ofMillis(waitMillis), () -> woken.complete(null));
        abandoned.whenCompleteAsync((_, _) -> woken.cancel(false), loop);
        return woken.whenComplete((_, _) -> expiry.cancel()).thenApply(_ -> {
            lookup.existing(home);
            job.requireViable();
            return job;
        });
    }

    private CompletableFuture<Erasures.Job> jobOf(Tablet home, Call.DeleteRows call) {
        var key = List.of(call.id(), call.generations(), call.schemaId(), call.where());
        Erasures.Job known = erasures.find(home, key);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        Schema schema = home.definition().schemas().get(call.schemaId());
        return tenure.resume(tenure.env().offload(() -> Filter.parse(call.where(), schema)))
                .thenApply(filter -> erasures.add(
                        home, key, new Erasure(call.id(), filter, filter, call.generations()), () -> true));
    }

    private static boolean holdsAllOf(Tablet home, Call.DeleteRows call) {
        return Receipt.reaches(home.home().published(), call.generations())
                && call.schemaId() <= home.definition().schemaId();
    }
}
