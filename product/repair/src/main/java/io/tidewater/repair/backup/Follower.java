package io.tidewater.repair.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Cursors;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a backup close behind its cluster. Each {@link Round} adds one change to the last run, and a restore applies those, so the backup
 * is whole at every moment. Now and then the follower makes a run of what the backup holds by then, while rounds go on. That run
 * deletes what is no longer needed, and is one of the {@link KeptRuns} later. Runs on the loop.
 *
 * <p>A follower begins a run as it starts, and stops once the newest entry of the {@link Runs} is not its own. Its copies are tagged with
 * a number above its last run's, so neither that run nor any earlier one deletes them.
 */
public final class Follower {
    private static final int MOST_SHARDS = 1000;

    /** Only the ids that a follower gives have it. */
    private static final String ID_MARK = ".";

    /** A run lists every copy, so it waits until there is a changed table or a new pack for every so many. */
    private static final int RUN_COSTS_LESS_BY = 20;

    /** A restore must read each change, so one counts as so many tables' entries. */
    private static final int WEIGHT_OF_A_CHANGE = 50;

    /** Only a run lets earlier runs and dropped tables expire, so even an idle cluster gets one. */
    private static final Duration LONGEST_BETWEEN_RUNS = Duration.ofDays(1);

    /**
     * How often a follower acts.
     *
     * @param rounds from the start of one reading of the cluster to that of the next
     * @param runs the least time between runs
     */
    public record Pace(Duration rounds, Duration runs) {}

    /** Told on the loop. */
    public interface Listener {
        /** The backup has every row that was acknowledged before this time. */
        void reached(long asOfMillis, int tablesChanged);

        void madeRun(Runs.Run run);

        /** Something has failed that the follower will try again. */
        void failed(TidewaterException why);

        /** The same for a run. Rounds go on, but nothing is deleted until one finishes. */
        void runFailed(TidewaterException why);
    }

    private final ClusterSource origin;
    private final ObjectStore cluster;
    private final ObjectStore backup;
    private final Backup.Policy policy;
    private final Pace pace;
    private final Supplier<Workshop> shops;
    private final Listener listener;
    private final Scheduler loop;
    private final Runs runs;
    private final String id;
    private final CompletableFuture<Void> ended = Futures.pending();
    private long idsGiven;

    /**
     * Starts nothing.
     *
     * @param origin a source that has not been read
     * @param shops gives a new workshop for each attempt, all on one loop
     */
    public Follower(
            ClusterSource origin,
            ObjectStore cluster,
            ObjectStore backup,
            Backup.Policy policy,
            Pace pace,
            Supplier<Workshop> shops,
            Scheduler loop,
            Listener listener) {
        this.origin = origin;
        this.cluster = cluster;
        this.backup = backup;
        this.policy = policy;
        this.pace = pace;
        this.shops = shops;
        this.loop = loop;
        this.listener = listener;
        this.runs = new Runs(backup, Backup.RUNS);
        this.id = Long.toHexString(loop.random().nextLong()) + ID_MARK;
    }

    static boolean isAuthorOf(RunEntry entry) {
        return entry.id().contains(ID_MARK);
    }

    /** It ends only by failing: another has taken over, or the cluster is damaged. The backup then stays as it was. */
    public CompletableFuture<Void> follow() {
        loop.execute(this::start);
        return ended;
    }

    private void start() {
        Workshop shop = shops.get();
        attempt(() -> Backup.reserve(backup, origin.provenance())
                        .thenCompose(_ -> Backup.begin(runs, entryAt(loop.wallMillis(), origin.provenance()), backup))
                        .thenCompose(begun -> loop.resume(Index.lastFinished(backup, runs))
                                .thenCompose(last -> last.isEmpty() ? copyAll() : resume(last.get(), begun, shop))))
                .whenComplete((following, failure) -> {
                    if (failure != null) {
                        retry(failure, this::start);
                    } else {
                        following.ifPresentOrElse(Following::round, this::start);
                    }
                });
    }

    /** A follower needs a whole run to start from. */
    private CompletableFuture<Optional<Following>> copyAll() {
        Workshop shop = shops.get();
        return loop.resume(Backup.run(origin.again(shop, ClusterSource.Earlier.NOTHING), cluster, backup, policy, shop))
                .whenComplete((_, failure) -> Optional.ofNullable(failure).ifPresent(shop::stop))
                .thenApply(run -> {
                    listener.madeRun(run);
                    return Optional.empty();
                });
    }

    /** An empty change comes first. It keeps an earlier follower from adding any, and shows later runs that copies are in use. */
    private CompletableFuture<Optional<Following>> resume(Runs.Run last, Runs.Run begun, Workshop shop) {
        return loop.resume(
                        Changes.newest(backup, last).thenCompose(newest -> Contents.load(backup, last, newest, shop)))
                .thenCompose(held -> loop.resume(requireOwnRun()).thenCompose(_ -> {
                    if (!held.losses().isEmpty()) {
                        listener.failed(new TidewaterException(
                                ErrorCode.CORRUPT,
                                "the backup is damaged, and gets a new run: "
                                        + held.losses().getFirst()));
                        return copyAll();
                    }
                    listener.reached(held.asOfMillis(), 0);
                    var fence = Changes.Whole.of(
                            held.place().next(),
                            nextId(),
                            held.asOfMillis(),
                            List.of(),
                            List.of(),
                            List.of(),
                            held.logEnds());
                    return loop.resume(backup.create(fence.place().key(), fence.encodeHead()))
                            .thenCompose(rival -> rival.isPresent()
                                    ? resume(last, begun, shop)
                                    : loop.resume(requireOwnRun()).thenApply(_ -> {
                                        held.apply(fence);
                                        return Optional.of(
                                                new Following(held, last, begun.number() + 1, shop.memoryBytes()));
                                    }));
                }));
    }

    private String nextId() {
        return id + ++idsGiven;
    }

    private RunEntry entryAt(long asOfMillis, Provenance source) {
        return new RunEntry(nextId(), asOfMillis, cluster.locationOf(""), source.asOf(asOfMillis), null);
    }

    /** Gives the newest entry. */
    private CompletableFuture<Runs.Run> requireOwnRun() {
        return runs.last()
                .thenApply(last ->
                        last.filter(run -> run.entry().id().startsWith(id)).orElseThrow(runs::superseded));
    }

    private <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> work) {
        return loop.resume(Futures.done().thenCompose(_ -> work.get()));
    }

    private void retry(Throwable failure, Runnable again) {
        TidewaterException why = TidewaterException.from(failure);
        if (why.code().retryable() && !(why instanceof Runs.Superseded)) {
            listener.failed(why);
            loop.schedule(pace.rounds.dividedBy(3), again);
        } else {
            ended.completeExceptionally(why);
        }
    }

    /** The follower, once it knows what the backup holds. */
    private final class Following {
        private final Contents held;
        private final long listingBytes;
        private FollowersShelf shelf;
        private ClusterSource lastReading = origin;

        /** Absent after a round that failed, since that has changed them. */
        private @Nullable Cursors cursors;

        private Set<Copy> missing = Set.of();
        private long reachedMillis;
        private long lastRunMillis;
        private long workSinceRun;

        /** The run that is being made. Its end is taken in between two rounds. */
        private @Nullable CompletableFuture<Runs.Run> making;

        Following(Contents held, Runs.Run last, long tag, long memoryBytes) {
            this.held = held;
            this.listingBytes = memoryBytes / 8;
            this.shelf = new FollowersShelf(backup, tag, held.freeze().live(), missing, listingBytes);
            this.lastRunMillis = last.entry().beganAtMillis();
            this.workSinceRun = WEIGHT_OF_A_CHANGE
                    * (held.place().number() - Changes.placeOf(last).number());
        }

        void round() {
            if (ended.isDone()) {
                return;
            }
            long asOfMillis = loop.wallMillis();
            long dueNanos = loop.nanoTime() + pace.rounds.toNanos();
            Workshop shop = shops.get();
            Cursors known = Objects.requireNonNullElseGet(cursors, this::cursorsHeld);
            cursors = null;
            var round = new Round(held, known, shelf.in(shop), missing, shop);
            ClusterSource reading = lastReading.again(shop, round);
            attempt(() -> round.read(reading, nextId(), asOfMillis)
                            .thenCompose(
                                    change -> change.isEmpty() ? Futures.done() : commit(change.get(), round, shop))
                            .thenCompose(_ -> requireOwnRun()))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            shop.stop(failure);
                            retry(failure, this::round);
                            return;
                        }
                        cursors = known;
                        lastReading = reading;
                        missing = Set.of();
                        reachedMillis = asOfMillis;
                        listener.reached(asOfMillis, round.changedTables().size());
                        attempt(this::seeToRuns).whenComplete((_, thrown) -> {
                            if (thrown != null) {
                                retry(thrown, this::round);
                            } else {
                                loop.schedule(Duration.ofNanos(Math.max(0, dueNanos - loop.nanoTime())), this::round);
                            }
                        });
                    });
        }

        private Cursors cursorsHeld() {
            var all = new Cursors();
            held.tables().forEach(table -> all.addAsRestored(Index.imageOf(table)));
            return all;
        }

        private CompletableFuture<Void> commit(Changes.Whole change, Round round, Workshop shop) {
            return Changes.storeParts(backup, change, shop)
                    .thenApplyAsync(_ -> change.encodeHead(), shop.background())
                    .thenCompose(head -> settle(change.place().key(), head))
                    .thenRunAsync(
                            () -> {
                                round.changedTables()
                                        .forEach(table -> shelf.noteBase(
                                                held.find(table.definition().name()), table));
                                held.apply(change);
                                workSinceRun += WEIGHT_OF_A_CHANGE
                                        + round.changedTables().size()
                                        + change.parts().stream()
                                                .mapToInt(part -> part.packs().size())
                                                .sum();
                            },
                            shop.background());
        }

        /** A write whose outcome is unknown may land yet, so the same bytes go to the same key until the store has answered. */
        private CompletableFuture<Void> settle(String key, byte[] head) {
            CompletableFuture<Void> stored = Futures.pending();
            settle(key, head, stored);
            return stored;
        }

        private void settle(String key, byte[] head, CompletableFuture<Void> stored) {
            loop.resume(backup.create(key, head)).whenComplete((rival, failure) -> {
                if (failure != null) {
                    retry(failure, () -> settle(key, head, stored));
                } else if (rival.isPresent()) {
                    stored.completeExceptionally(runs.superseded());
                } else {
                    stored.complete(null);
                }
            });
        }

        /** Between two rounds. */
        private CompletableFuture<Void> seeToRuns() {
            if (making != null) {
                if (making.isDone()) {
                    takeIn(making);
                    making = null;
                }
                return Futures.done();
            }
            long age = reachedMillis - lastRunMillis;
            boolean isWorthIt = workSinceRun > 0
                    && workSinceRun * RUN_COSTS_LESS_BY
                            >= shelf.size() + held.tables().size();
            return age >= pace.runs.toMillis() && (isWorthIt || age >= LONGEST_BETWEEN_RUNS.toMillis())
                    ? beginRun()
                    : Futures.done();
        }

        private CompletableFuture<Void> beginRun() {
            Provenance first = origin.provenance();
            var source = new Provenance(
                    first.clusterId(),
                    first.buckets(),
                    Math.clamp(held.logEnds().size(), 1, MOST_SHARDS),
                    null);
            RunEntry entry = entryAt(reachedMillis, source);
            return loop.resume(requireOwnRun().thenCompose(own -> runs.begin(Optional.of(own), entry)))
                    .thenCompose(begun -> {
                        // A run takes stock only of the copies that are tagged below it.
                        if (begun.isEmpty() || begun.get().number() <= shelf.tag()) {
                            return beginRun();
                        }
                        Workshop shop = shops.get();
                        Contents.Frozen frozen = held.freeze();
                        shelf = new FollowersShelf(
                                backup, begun.get().number() + 1, frozen.live(), missing, listingBytes);
                        lastRunMillis = reachedMillis;
                        workSinceRun = 0;
                        making = attempt(() -> Backup.record(
                                        frozen,
                                        begun.get(),
                                        origin.again(shop, ClusterSource.Earlier.NOTHING),
                                        backup,
                                        policy,
                                        shop))
                                .whenComplete((run, failure) -> {
                                    if (failure == null) {
                                        listener.madeRun(run);
                                    } else {
                                        shop.stop(failure);
                                        listener.runFailed(TidewaterException.from(failure));
                                    }
                                });
                        return Futures.done();
                    });
        }

        /** A run that has failed leaves the backup whole, so the rounds go on. */
        private void takeIn(CompletableFuture<Runs.Run> made) {
            if (!made.isCompletedExceptionally()) {
                held.forgetDropsThrough(Changes.placeOf(made.resultNow()));
                return;
            }
            lastRunMillis -= pace.runs.toMillis() * 3 / 4;
            workSinceRun += shelf.size() + held.tables().size() + 1;
            if (TidewaterException.from(made.exceptionNow()) instanceof Backup.Incomplete incomplete) {
                missing = incomplete.missing;
                lastReading = origin;
                shelf = new FollowersShelf(backup, shelf.tag(), held.freeze().live(), missing, listingBytes);
            }
        }
    }
}
