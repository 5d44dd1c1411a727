package io.tidewater.core.shard.deletion;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.JobRecords;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Lets go of the staged parts that nobody will commit: those of a holder that has been fenced, and those that have waited too
 * long. Parts that a job has reserved go only once the job's home has ruled out their commit. The clock only chooses when. A record makes the garbage, and a commit that comes after it fails (rule R12). Runs on the loop.
 */
public final class PartCollector {
    private static final int AT_ONCE = 16;

    private final ShardContext context;
    private final Set<Tablet> homes = new LinkedHashSet<>();
    private final Ages ages;
    private boolean running;

    public PartCollector(ShardContext context) {
        this.context = context;
        this.ages = new Ages(context.env().loop());
    }

    public void start() {
        context.state().tablets().forEach(this::watch);
    }

    /** Must be told of each home that has taken a batch. A shard that never has any runs no timer. */
    public void watch(Tablet home) {
        if (!home.staged().isEmpty() && homes.add(home) && !running) {
            running = true;
            context.chores().repeatInSteps(context.settings().sweepInterval(), this::round);
        }
    }

    private CompletableFuture<Void> round(Runnable stepped) {
        homes.removeIf(home -> home.isDropped() || home.staged().isEmpty());
        Predicate<StagedBatch> expired = expiry();
        CompletableFuture<Void> all = Futures.done();
        for (Tablet home : List.copyOf(homes)) {
            // A table whose bucket is down holds up no other, and still fails the round.
            CompletableFuture<Void> before = all;
            all = before.exceptionally(_ -> null)
                    .thenComposeAsync(
                            _ -> collect(home, expired, stepped), context.env().loop())
                    .thenCompose(_ -> before);
        }
        return all;
    }

    /** Either clock may be wrong, so a batch has expired only if both say so, or if this owner has itself seen it wait that long. */
    private Predicate<StagedBatch> expiry() {
        Duration kept = context.settings().partRetention();
        long own = context.env().loop().wallMillis();
        long oldest = context.env()
                .store()
                .storeTime(context.state().folder().log())
                .map(time -> Math.min(own, time.earliestMillis()) - kept.toMillis())
                .orElse(Long.MIN_VALUE);
        Set<String> watched = Set.copyOf(ages.olderThan(
                kept,
                homes.stream()
                        .flatMap(home -> home.staged().batches().stream())
                        .map(StagedBatch::listKey)
                        .toList()));
        return batch -> batch.stagedAtMillis() < oldest || watched.contains(batch.listKey());
    }

    private CompletableFuture<Void> collect(Tablet home, Predicate<StagedBatch> expired, Runnable stepped) {
        List<StagedBatch> spent = spentIn(home, expired).toList();
        Map<Long, JobName> jobs = JobRecords.holdersAmong(home.transactions().ofJobs());
        CompletableFuture<Void> done = unstageAll(
                home,
                spent.stream().filter(batch -> !jobs.containsKey(batch.token())).toList(),
                stepped);
        for (var holder : jobs.entrySet()) {
            List<StagedBatch> reserved = spent.stream()
                    .filter(batch -> batch.token() == holder.getKey())
                    .toList();
            if (!reserved.isEmpty()) {
                // Without an answer they wait for the next round. The job's own shard reports what holds it up.
                var end = new Call.EndJobHolder(
                        holder.getValue(), holder.getKey(), context.state().incarnation());
                done = done.thenCompose(_ -> context.call(end, Deadlines.CALL).handle((_, failure) -> failure == null))
                        .thenCompose(ended -> ended
                                ? unstageAll(
                                        home,
                                        reserved.stream()
                                                .filter(home.staged()::has)
                                                .toList(),
                                        stepped)
                                : Futures.done());
            }
        }
        return done;
    }

    private CompletableFuture<Void> unstageAll(Tablet home, List<StagedBatch> spent, Runnable stepped) {
        CompletableFuture<Void> done = Futures.done();
        for (List<StagedBatch> some :
                spent.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
            done = done.thenCompose(_ -> Futures.all(
                            some.stream().map(batch -> unstage(home, batch)).toList()))
                    .thenRun(stepped);
        }
        return done;
    }

    private Stream<StagedBatch> spentIn(Tablet home, Predicate<StagedBatch> expired) {
        List<StagedBatch> batches = home.staged().batches();
        Set<String> fresh =
                batches.stream().filter(expired.negate()).map(StagedBatch::part).collect(Collectors.toSet());
        Set<Long> holders = home.transactions().entries().stream()
                .map(SavedTransaction::token)
                .collect(Collectors.toSet());
        return batches.stream()
                .filter(batch ->
                        !fresh.contains(batch.part()) || (batch.token() != 0 && !holders.contains(batch.token())));
    }

    /** If the list is damaged its files stay, since nothing else names them. */
    private CompletableFuture<Outcome> unstage(Tablet home, StagedBatch batch) {
        Environment env = context.env();
        return context.resume(FileList.fetch(env.store(), batch.listKey(), env.background()))
                .exceptionally(failure -> {
                    TidewaterException cause = TidewaterException.from(failure);
                    if (cause.code() != ErrorCode.CORRUPT) {
                        throw cause;
                    }
                    return List.of();
                })
                .thenCompose(files -> context.log()
                        .submit(
                                new LogRecord.Unstaged(
                                        home.ref(),
                                        batch,
                                        files.stream().map(DataFile::key).toList()),
                                ShardLog.Pace.GATHER));
    }
}
