package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.SavedJob;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a job's outputs make the commit that was decided last, whether or not the job still runs. No record says that they have, so a
 * shard's new owner asks each output again, which costs no write. Runs on the loop.
 */
final class JobFinisher {
    /** A new owner asks for ten thousand jobs a second. */
    private static final Duration START_GAP = Duration.ofNanos(100_000);

    private final ShardContext context;
    private final Map<Tablet, Map<JobName, Finishing>> known = new WeakHashMap<>();

    /** How far the outputs have come with one commit. */
    final class Finishing {
        private final JobName job;
        private final SavedJob saved;
        private final Set<TableName> waiting = new LinkedHashSet<>();
        private CompletableFuture<Void> attempt = Futures.done();
        private Stalls.@Nullable Work stall;
        private int failures;
        private @Nullable String failure;
        private @Nullable String loss;

        private Finishing(JobName job, SavedJob saved) {
            this.job = job;
            this.saved = saved;
            saved.lastOutputs().forEach(output -> waiting.add(output.table()));
        }

        /** Completes once each output has the commit or never can. If it fails, the node goes on trying. */
        CompletableFuture<Void> done() {
            return attempt.copy();
        }

        SavedJob saved() {
            return saved;
        }

        boolean waitsFor(TableName table) {
            return waiting.contains(table);
        }

        /** Why an output never can have the commit, if that is so. The job's next commit to it is refused. */
        @Nullable
        String loss() {
            return loss;
        }

        @Nullable
        String problem() {
            return failure == null ? loss : failure;
        }

        private void start() {
            if (stall == null && !waiting.isEmpty()) {
                stall = context.stalls().begin("finishing job " + job);
            }
            attempt = Futures.allOf(saved.lastOutputs().stream()
                    .filter(output -> waiting.contains(output.table()))
                    .map(this::finish)
                    .toArray(CompletableFuture[]::new));
            attempt.whenComplete((_, thrown) -> {
                if (thrown == null) {
                    failure = null;
                    endStall();
                } else if (stall != null && context.log().isOpen()) {
                    failure = context.failures().report("finishing job " + job, thrown);
                    stall.blame(failure);
                    context.chores().retry(failures++, this::start);
                }
            });
        }

        private CompletableFuture<Void> finish(SavedJob.Output output) {
            var call = new Call.CommitReserved(
                    output.table(),
                    job,
                    output.token(),
                    output.commits(),
                    output.lastRows(),
                    saved.cursorFor(output),
                    context.state().incarnation());
            return context.call(call).handle((_, thrown) -> {
                if (thrown != null) {
                    TidewaterException cause = TidewaterException.from(thrown);
                    String why = "commit %d of job %s is stored, but is not in %s: %s"
                            .formatted(saved.commit(), job, output.table(), cause.getMessage());
                    if (cause.code() != ErrorCode.NO_SUCH_TABLE && cause.code() != ErrorCode.OUTPUT_CHANGED) {
                        throw new TidewaterException(cause.code(), why + ". The cluster goes on trying", cause);
                    }
                    loss = why;
                }
                waiting.remove(output.table());
                return null;
            });
        }

        private void endStall() {
            if (stall != null) {
                stall.end();
                stall = null;
            }
        }
    }

    JobFinisher(ShardContext context) {
        this.context = context;
    }

    void start() {
        context.log().onClose(() -> known.values().forEach(jobs -> jobs.values().forEach(Finishing::endStall)));
        long started = 0;
        for (Tablet home : context.state().tablets()) {
            if (home.ref().table().namespace().equals(JobName.RECORDS) && !home.isDropped()) {
                for (JobName job : jobsOf(home)) {
                    context.chores().after(START_GAP.multipliedBy(started++), () -> finish(home, job));
                }
            }
        }
    }

    static List<JobName> jobsOf(Tablet home) {
        return home.transactions().ofJobs().stream()
                .flatMap(entry -> JobName.ofTransaction(entry.name()).stream())
                .filter(job ->
                        JobName.recordsOf(job.namespace()).equals(home.ref().table()))
                .toList();
    }

    /** Begins to finish the job's last commit, unless that has begun. */
    Finishing finish(Tablet home, JobName job) {
        var saved =
                SavedJob.parse(home.transactions().named(job.transactionName()).cursor());
        Map<JobName, Finishing> jobs = known.computeIfAbsent(home, _ -> new HashMap<>());
        Finishing finishing = jobs.get(job);
        if (finishing == null || !finishing.saved.equals(saved)) {
            finishing = new Finishing(job, saved);
            jobs.put(job, finishing);
            finishing.start();
        }
        return finishing;
    }

    void forget(Tablet home, JobName job) {
        Optional.ofNullable(known.get(home)).ifPresent(jobs -> jobs.remove(job));
    }
}
