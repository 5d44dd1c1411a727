package io.tidewater.core.shard.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The removals that a shard's tables are waiting for: whose round comes next, and what that round does. Runs on the loop. */
final class Remover {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

    /** A round that waits holds up the shard's other rounds, and a node may be in a burst for good. */
    private static final Duration LONGEST_WAY_GIVEN = Duration.ofSeconds(15);

    /** A small delete takes two rounds, the second to find nothing, and should seldom wait for a rewrite between them. */
    private static final int ROUNDS_BEFORE_UPKEEP = 4;

    private final ShardContext context;
    private final Workers pool;
    private final Publisher publisher;
    private final Map<Tablet, List<RemovalJob>> jobs = new LinkedHashMap<>();

    /** How many rounds in a row have passed over each table's upkeep. */
    private final Map<Tablet, Integer> passedOver = new HashMap<>();

    Remover(ShardContext context, Workers pool, Publisher publisher) {
        this.context = context;
        this.pool = pool;
        this.publisher = publisher;
        context.log()
                .onClose(() -> jobs.values().stream()
                        .flatMap(List::stream)
                        .toList()
                        .forEach(job ->
                                job.outcome.completeExceptionally(context.log().moved())));
    }

    /** @param ended runs once the job has left the queue */
    void add(Tablet home, RemovalJob job, Runnable ended) {
        List<RemovalJob> queue = jobs.computeIfAbsent(home, _ -> new ArrayList<>());
        queue.add(job);
        job.outcome.whenComplete((_, _) -> {
            queue.remove(job);
            if (queue.isEmpty()) {
                jobs.remove(home);
            }
            ended.run();
        });
    }

    List<Tablet> homesWithJobs() {
        return List.copyOf(jobs.keySet());
    }

    boolean hasJobsOn(Tablet home) {
        return !queueOf(home).isEmpty();
    }

    boolean hasCallerOn(Tablet home) {
        return hasJobsOn(home) && queueOf(home).stream().anyMatch(RemovalJob::hasCaller);
    }

    /** Whether a transaction is waiting for its rounds. */
    boolean isAwaited(Tablet home) {
        return hasJobsOn(home) && queueOf(home).stream().anyMatch(job -> !job.drops());
    }

    /** Whether the table may have no round now. */
    boolean holds(Tablet home) {
        return hasJobsOn(home) && queueOf(home).getFirst().committing;
    }

    void endThoseOfDropped(Tablet home) {
        if (home.isDropped()) {
            passedOver.remove(home);
            List.copyOf(queueOf(home))
                    .forEach(job -> job.outcome.completeExceptionally(
                            ShardState.noSuchTable(home.ref()).toException()));
        }
    }

    private List<RemovalJob> queueOf(Tablet home) {
        return jobs.getOrDefault(home, List.of());
    }

    /** The job that gets the round which is beginning, if one does. Jobs take turns with each other, and with the table's upkeep. */
    @Nullable
    RemovalJob take(Tablet home, boolean wantsUpkeep) {
        queueOf(home).stream()
                .filter(job -> !job.wanted.getAsBoolean())
                .toList()
                .forEach(job -> job.outcome.cancel(false));
        List<RemovalJob> queue = queueOf(home);
        int inARow = Objects.requireNonNullElse(passedOver.remove(home), 0);
        if (queue.isEmpty()) {
            return null;
        }
        RemovalJob first = queue.getFirst();
        if ((first.drops() || !first.begun) && wantsUpkeep && inARow >= ROUNDS_BEFORE_UPKEEP) {
            return null;
        }
        if (wantsUpkeep) {
            passedOver.put(home, inARow + 1);
        }
        first.begun = true;
        if (first.drops()) {
            queue.add(queue.removeFirst());
        }
        return first;
    }

    /** Fails only if the round is worth trying again. Any other failure is the job's. */
    CompletableFuture<Void> run(Tablet home, RemovalJob job, Workers.Worker worker, Runnable uploaded) {
        return context.uploads()
                .withUploadId(home.definition(), uploadId -> {
                    Removal removal = job.removal.get();
                    removal.requireColumnsOf(home.definition());
                    return context.resume(context.env()
                                    .lake()
                                    .sift(
                                            home.definition(),
                                            home.home().base(),
                                            removal,
                                            job.drops(),
                                            uploadId.keyPrefix(),
                                            context.commitTimeMillis(),
                                            new Yielding(worker, job)))
                            .thenCompose(sifted -> {
                                worker.encoded();
                                return context.upload(sifted.uploads(), worker.due())
                                        .thenRun(uploaded)
                                        .thenCompose(_ -> sifted.changesFiles()
                                                ? publisher.publish(
                                                        home,
                                                        new TableChange.Remove(sifted, job.cut),
                                                        uploadId.number(),
                                                        job.wanted)
                                                : Futures.completed(0L))
                                        .thenAccept(rows -> advance(job, sifted, rows));
                            });
                })
                .exceptionally(failure -> {
                    if (!job.wanted.getAsBoolean()) {
                        job.outcome.cancel(false);
                        return null;
                    }
                    TidewaterException cause = TidewaterException.from(failure);
                    // A version can be replaced and deleted while it is read, so damage counts only if the next round
                    // meets it too.
                    boolean mayPass =
                            cause.code() == ErrorCode.CORRUPT && !Objects.equals(job.cause, cause.getMessage());
                    if (cause.code().retryable() || mayPass) {
                        job.cause = cause.getMessage();
                        throw cause;
                    }
                    job.outcome.completeExceptionally(cause);
                    return null;
                });
    }

    /** A published round may have been given up, so only one that finds nothing proves the rows gone. */
    private static void advance(RemovalJob job, Lake.Sifted sifted, long rows) {
        job.cause = null;
        job.rows += rows;
        if (sifted.more()) {
            return;
        }
        if (job.commit != null) {
            job.committing = true;
            job.commit.get().whenComplete((_, failure) -> {
                if (failure == null) {
                    job.outcome.complete(job.rows);
                } else {
                    job.outcome.completeExceptionally(failure);
                }
            });
        } else if (!sifted.changesFiles()) {
            job.outcome.complete(job.rows);
        }
    }

    /** Low priority on its threads is not enough, since a round's reads and uploads share the store's with a burst. */
    private final class Yielding implements Lake.Sink {
        private final Workers.Worker worker;
        private final RemovalJob job;
        private final Due due;
        private long looksLeft;
        private CompletableFuture<Void> calm = Futures.done();

        Yielding(Workers.Worker worker, RemovalJob job) {
            this.worker = worker;
            this.job = job;
            this.due = worker.due();
            this.looksLeft = job.drops() ? LONGEST_WAY_GIVEN.dividedBy(LOOK_AGAIN) : 0;
        }

        @Override
        public CompletableFuture<Void> store(List<Lake.Upload> objects) {
            return giveWay().thenCompose(_ -> context.upload(objects, due));
        }

        @Override
        public CompletableFuture<Void> giveWay() {
            return Futures.done()
                    .thenComposeAsync(
                            _ -> {
                                if (!job.wanted.getAsBoolean()) {
                                    throw new TidewaterException(
                                            ErrorCode.UNAVAILABLE, "the removal is no longer wanted");
                                }
                                calm = calm.isDone() ? untilCalm() : calm;
                                if (!calm.isDone()) {
                                    worker.lendUntil(calm);
                                }
                                return calm;
                            },
                            context.env().loop());
        }

        private CompletableFuture<Void> untilCalm() {
            return pool.isInBurst() && looksLeft-- > 0
                    ? context.resume(context.env().loop().sleep(LOOK_AGAIN)).thenCompose(_ -> untilCalm())
                    : Futures.done();
        }
    }
}
