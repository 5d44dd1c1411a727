package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Copies;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt to become a shard's owner: replay, claim, and make sure that the claim is real (rules R3 and R4). */
public final class Takeover<S extends LogState> {
    public static final String AFTER_A_LOSS =
            "If the bucket was wound back, or is a copy, make a new cluster from it with `tidewater restore`. Otherwise put"
                    + " the missing objects back, or stop every node and run `tidewater accept-loss`";

    private static final Duration SECOND_THOUGHT = Duration.ofMillis(100);

    /** A replay that takes longer may be waiting for a bucket that is down. */
    private static final Duration STUCK = Duration.ofSeconds(2);

    /** What to do about the claim that a shard already has. It decides who tries, never who owns. */
    public enum Verdict {
        DISPLACE,
        YIELD,
        /** Ask again shortly. */
        UNSURE
    }

    /** Gives the verdict on the shard's last claim, if it has one, which this attempt has been looking at for {@code waited}. */
    public interface Judge {
        Verdict judge(LogRecord.@Nullable Claim claim, Duration waited);
    }

    /** How the attempt ended. */
    public sealed interface Outcome<S> {}

    /** The state's last claim names this node, and has not been served under before. */
    public record Won<S extends LogState>(S state, long snapshotPosition) implements Outcome<S> {
        public long objectsReplayed() {
            return state.position() - snapshotPosition;
        }
    }

    public record Yielded<S>() implements Outcome<S> {}

    public record FoundSplit<S>() implements Outcome<S> {}

    /** The shard does not exist, since this ancestor has not split. A loss may have undone that. */
    public record FoundNoSplit<S>(ShardId ancestor) implements Outcome<S> {}

    private final Environment env;
    private final Replay<S> replay;
    private final ShardId shard;
    private final LogRecord.Claim mine;
    private final long servedEpoch;
    private final Judge judge;
    private final HighWaterMarks highWater;
    private final CompletableFuture<Void> marksRead;
    private long judgedEpoch = -1;
    private long judgedSinceNanos;

    /** How far the log was known to have reached before the present replay began, once a replay has fallen short. */
    private long owed;

    /** @param servedEpoch the last epoch at which this run of the node served the shard, or 0 */
    public Takeover(
            Environment env,
            Replay<S> replay,
            HighWaterMarks highWater,
            ShardId shard,
            LogRecord.Claim mine,
            long servedEpoch,
            Judge judge) {
        this.env = env;
        this.replay = replay;
        this.shard = shard;
        this.mine = mine;
        this.servedEpoch = servedEpoch;
        this.judge = judge;
        this.highWater = highWater;
        this.marksRead = highWater.readMarks(shard);
    }

    /** Completes on the loop. If it fails, a claim may still land, and a later attempt will find it. */
    public CompletableFuture<Outcome<S>> run() {
        return runFrom(replay.load(shard));
    }

    /** For the node that has just split the parent, and need not read back what it holds. */
    public CompletableFuture<Outcome<S>> runAfterSplit(Snapshot parent) {
        return runFrom(replay.inherit(shard, parent));
    }

    /** Goes on from a replay that was begun elsewhere. */
    public CompletableFuture<Outcome<S>> runFrom(CompletableFuture<Replay.Result<S>> loaded) {
        CompletableFuture<Replay.Result<S>> replayed = marksRead.thenCompose(_ -> unlessOutlived(loaded));
        CompletableFuture<Outcome<S>> outcome = Futures.pending();
        Scheduler.Timer stuck = env.loop().schedule(STUCK, () -> {
            if (!replayed.isDone()) {
                hasDescendant().thenAccept(split -> {
                    if (split && !replayed.isDone()) {
                        outcome.complete(new FoundSplit<S>());
                    }
                });
            }
        });
        env.loop().resume(replayed).whenComplete((result, failure) -> {
            stuck.cancel();
            if (!outcome.isDone()) {
                (failure == null ? goOnFrom(result) : unlessSplit(failure)).whenComplete((value, thrown) -> {
                    if (thrown == null) {
                        outcome.complete(value);
                    } else {
                        outcome.completeExceptionally(thrown);
                    }
                });
            }
        });
        return outcome;
    }

    /** A child's snapshot may have landed after a loss undid its split. An ancestor has then gone further than it has. */
    private CompletableFuture<Replay.Result<S>> unlessOutlived(CompletableFuture<Replay.Result<S>> loaded) {
        return loaded.handle((replayed, failure) -> {
                    if (failure != null && TidewaterException.from(failure).code() != ErrorCode.CORRUPT) {
                        return loaded;
                    }
                    long position = failure == null ? replayed.state().position() : highWater.reached(shard);
                    return replay.ancestorsOf(shard).stream()
                            .filter(ancestor -> highWater.seen(ancestor.name()) > position)
                            .findFirst()
                            .map(ancestor -> replay.checkDescent(shard, position, ancestor, loaded))
                            .orElse(loaded);
                })
                .thenCompose(checked -> checked);
    }

    private CompletableFuture<Outcome<S>> goOnFrom(Replay.Result<S> replayed) {
        S state = replayed.state();
        boolean seemsNew = state.position() == replayed.snapshotPosition()
                && (state.position() == 0 || replayed.inherited() != null);
        CompletableFuture<Void> tracesRead =
                seemsNew ? highWater.readTraces(shard, state.position(), state.epoch()) : Futures.done();
        return env.loop()
                .resume(tracesRead.thenCompose(_ -> saveInherited(replayed)))
                .thenCompose(this::decide);
    }

    private CompletableFuture<Outcome<S>> unlessSplit(Throwable failure) {
        if (TidewaterException.from(failure) instanceof Replay.Unsplit unsplit) {
            return CompletableFuture.completedFuture(new FoundNoSplit<S>(unsplit.ancestor));
        }
        CompletableFuture<Boolean> split =
                TidewaterException.from(failure).code().retryable() ? hasDescendant() : Futures.completed(false);
        return split.thenCompose(found -> found ? Futures.completed(new FoundSplit<S>()) : Futures.failed(failure));
    }

    /**
     * A shard whose bucket is down may have split long ago, into shards that lie in other buckets. A descendant's snapshot
     * proves it. Completes on the loop, and never fails.
     */
    private CompletableFuture<Boolean> hasDescendant() {
        List<CompletableFuture<Void>> found = highWater.descendantsOf(shard).stream()
                .map(name -> env.store().list(Keys.snapshotsOf(name), "", 1).thenAccept(keys -> {
                    if (keys.isEmpty()) {
                        throw new TidewaterException(ErrorCode.UNAVAILABLE, "shard " + name + " has no snapshot");
                    }
                }))
                .toList();
        return found.isEmpty()
                ? Futures.completed(false)
                : Copies.any(found).handleAsync((_, failure) -> failure == null, env.loop());
    }

    /** A child's log is meaningless without its first state, so that is stored before any claim. */
    private CompletableFuture<Replay.Result<S>> saveInherited(Replay.Result<S> replayed) {
        Snapshot first = replayed.inherited();
        if (first == null) {
            return Futures.completed(replayed);
        }
        return Futures.supplyAsync(() -> first.encode(env.level().current()), env.background())
                .thenCompose(bytes -> env.store().upload(first.key(), bytes))
                .thenApply(_ -> replayed);
    }

    private CompletableFuture<Outcome<S>> decide(Replay.Result<S> replayed) {
        S state = replayed.state();
        LogRecord.Claim last = state.claim();
        if (state.isSplit()) {
            return Futures.completed(new FoundSplit<S>());
        }
        if (owed == 0 && state.position() < highWater.reached(shard)) {
            // Usually the replay is only older than the news.
            owed = highWater.reached(shard);
            return run();
        }
        if (state.position() < owed) {
            return unlessOvertaken(replayed, () -> refuse(state));
        }
        if (mine.equals(last) && state.epoch() > servedEpoch) {
            return confirm(replayed);
        }
        if (state.epoch() != judgedEpoch) {
            judgedEpoch = state.epoch();
            judgedSinceNanos = env.loop().nanoTime();
        }
        return switch (judge.judge(last, Duration.ofNanos(env.loop().nanoTime() - judgedSinceNanos))) {
            case YIELD -> Futures.completed(new Yielded<S>());
            case UNSURE -> env.loop().sleep(SECOND_THOUGHT).thenCompose(_ -> decide(replayed));
            // A claim at the end may have landed in a trimmed hole. One built on it could take the log's true next
            // position with an epoch that does not follow, and no replay would get past that.
            case DISPLACE -> state.endsWithFence() ? unlessOvertaken(replayed, () -> claim(replayed)) : claim(replayed);
        };
    }

    /**
     * A claim also lands in a log that has just been wound back, and in the empty folder of a child whose split that has
     * undone, where no snapshot overtakes it. So the log and a child's descent are judged again, by what is read after the claim.
     */
    private CompletableFuture<Outcome<S>> confirm(Replay.Result<S> claimed) {
        CompletableFuture<Boolean> founded = replay.isFounded(claimed);
        CompletableFuture<Void> ancestry = readAncestry(claimed.state());
        return unlessOvertaken(
                claimed,
                () -> env.loop()
                        .resume(founded)
                        .thenCompose(stands -> stands ? winByDescent(claimed, ancestry) : run()));
    }

    private CompletableFuture<Outcome<S>> winByDescent(Replay.Result<S> claimed, CompletableFuture<Void> ancestry) {
        return env.loop()
                .resume(ancestry.thenCompose(_ -> unlessOutlived(Futures.completed(claimed))))
                .handle((checked, failure) -> {
                    if (failure != null) {
                        return unlessSplit(failure);
                    }
                    return checked.equals(claimed) ? win(claimed) : goOnFrom(checked);
                })
                .thenCompose(outcome -> outcome);
    }

    /**
     * Fails unless each ancestor's own log shows its split, as none does from the moment that a loss has undone it. An
     * ancestor whose bucket is down is passed over, but the parent only if the shard has been served before. A loss that
     * undid an earlier split took the parent's log too.
     */
    private CompletableFuture<Void> readAncestry(S claimed) {
        long position = claimed.position();
        List<ShardId> ancestors = replay.ancestorsOf(shard);
        if (ancestors.isEmpty()) {
            return Futures.done();
        }
        CompletableFuture<Boolean> marked = highWater.findMark(shard);
        CompletableFuture<Void> read = marked.thenRun(() -> {});
        List<Long> claims = claimed.fences();
        for (ShardId ancestor : ancestors) {
            CompletableFuture<Long> end = endOf(
                    ancestor,
                    () -> ancestor.equals(ancestors.getFirst()) ? wasServed(claims, marked) : Futures.completed(true));
            // The failure of the furthest ancestor comes first, since it explains those of the others.
            CompletableFuture<Void> nearer = read;
            read = end.thenCompose(at -> {
                if (at > position) {
                    highWater.saw(ancestor.name(), at);
                }
                return nearer;
            });
        }
        return read;
    }

    /**
     * Whether the store shows that the shard was served before the last of its claims, which a loss that undid it would
     * hide. A node that wakes can store claims again if it had not yet won, and a mark or records if it had, but not both.
     */
    private CompletableFuture<Boolean> wasServed(List<Long> claims, CompletableFuture<Boolean> marked) {
        if (claims.size() < 2) {
            return Futures.completed(false);
        }
        boolean hasRecords = claims.getLast() - claims.getFirst() >= claims.size();
        return env.store()
                .peek(Keys.log(shard, claims.getFirst()), 0, 1)
                .thenCombine(marked, (first, hasMark) -> first.isPresent() && (hasRecords || hasMark));
    }

    /** Gives 0 if the ancestor lies in another bucket, which does not answer, and can be done without. */
    private CompletableFuture<Long> endOf(ShardId ancestor, Supplier<CompletableFuture<Boolean>> dispensable) {
        CompletableFuture<Optional<Long>> asked = replay.findSplit(ancestor);
        CompletableFuture<Optional<Long>> split = asked;
        var buckets = env.store().buckets();
        if (!buckets.numberOf(Keys.logOf(ancestor)).equals(buckets.numberOf(Keys.logOf(shard)))) {
            split = highWater
                    .unlessDown(asked.thenApply(_ -> true), false)
                    .thenCompose(answered -> answered ? Futures.completed(false) : dispensable.get())
                    .thenCompose(passOver -> passOver ? Futures.completed(Optional.of(0L)) : asked);
        }
        return split.thenCompose(found -> found.map(Futures::completed).orElseGet(() -> replay.requireSplit(ancestor)));
    }

    private CompletableFuture<Outcome<S>> win(Replay.Result<S> claimed) {
        highWater.vouchFor(shard, claimed.state().position());
        return Futures.completed(new Won<S>(claimed.state(), claimed.snapshotPosition()));
    }

    /** Serving it would pass the loss off as a shorter history, and overwrite the heartbeats that show otherwise. */
    private CompletableFuture<Outcome<S>> refuse(S state) {
        return env.loop().resume(highWater.keep(shard.name(), owed)).thenApply(_ -> {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the log in " + Keys.logOf(shard) + " ends at position " + state.position() + ", but had reached "
                            + owed + ". " + AFTER_A_LOSS);
        });
    }

    private CompletableFuture<Outcome<S>> unlessOvertaken(
            Replay.Result<S> replayed, Supplier<CompletableFuture<Outcome<S>>> next) {
        return env.loop().resume(replay.isOvertaken(replayed)).thenCompose(overtaken -> overtaken ? run() : next.get());
    }

    private CompletableFuture<Outcome<S>> claim(Replay.Result<S> replayed) {
        S state = replayed.state();
        var claim = new LogObject(
                shard.name(),
                state.position() + 1,
                state.epoch() + 1,
                env.loop().wallMillis(),
                List.of(mine));
        CompletableFuture<LogObject> there = env.store()
                .create(
                        Keys.log(shard, claim.position()),
                        claim.encode(env.level().current()))
                .thenApplyAsync(
                        rival -> rival.map(bytes -> LogObject.decode(shard, claim.position(), bytes))
                                .orElse(claim),
                        env.background());
        return env.loop().resume(there).thenCompose(object -> {
            if (!state.isContinuedBy(object)) {
                return run();
            }
            state.apply(object);
            boolean behindMyself = state.epoch() <= servedEpoch && object.holdsClaim();
            return behindMyself ? run() : decide(replayed);
        });
    }
}
