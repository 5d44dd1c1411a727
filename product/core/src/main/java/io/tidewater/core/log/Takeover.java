package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.Segment;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt to become a shard's owner: replay, link, and make sure that the link is real (rules R3 and R4). */
public final class Takeover<S extends LogState> {
    public static final String AFTER_A_LOSS =
            "If the bucket was wound back, or is a copy, make a new cluster from it with `tidewater restore`. Otherwise put"
                    + " the missing objects back, or stop every node and run `tidewater accept-loss`";

    private static final Duration SECOND_THOUGHT = Duration.ofMillis(100);

    /** A replay that takes longer may be waiting for a bucket that is down. */
    private static final Duration STUCK = Duration.ofSeconds(2);

    /** A dead owner's last write may take one position. An owner that takes this many is alive. */
    private static final int MOST_RACES = 2;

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
    private final CompletableFuture<Boolean> marksRead;

    /** The same, but without the bucket in which the log began, if that is down. */
    private final CompletableFuture<Boolean> marksSettled;

    private long judgedEpoch = -1;
    private long judgedSinceNanos;

    /** How many positions of the present segment this attempt has lost to its owner. */
    private int racesLost;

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
        HighWaterMarks.Reading marks = highWater.findMarks(shard);
        this.marksRead = marks.await(true);
        this.marksSettled = marks.await(false);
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
        CompletableFuture<Replay.Result<S>> replayed = loaded.handle(
                        (result, failure) -> failure != null || needsFirstBucket(result) ? marksRead : marksSettled)
                .thenCompose(read -> read)
                .thenCompose(_ -> unlessOutlived(loaded));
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

    private boolean needsFirstBucket(Replay.Result<S> replayed) {
        return replayed.state().foldersAfter(replayed.snapshotPosition()).contains(LogFolder.firstOf(shard));
    }

    private CompletableFuture<Outcome<S>> startOver(Replay.Result<S> replayed) {
        return runFrom(replay.reload(replayed));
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
                            .map(ancestor -> checkDescent(position, ancestor, loaded))
                            .orElse(loaded);
                })
                .thenCompose(checked -> checked);
    }

    /** If instead the ancestor has split short of a mark that was put ahead of it, the shard takes that mark over. */
    private CompletableFuture<Replay.Result<S>> checkDescent(
            long position, ShardId ancestor, CompletableFuture<Replay.Result<S>> loaded) {
        long mark = highWater.inheritedFrom(ancestor);
        return replay.checkDescent(shard, position, ancestor, loaded, end -> {
            if (end < mark) {
                highWater.saw(shard.name(), mark);
            }
        });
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
        return Futures.supplyAsync(first::encode, env.background())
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
            return startOver(replayed);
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
            // A link at the end may have landed in a trimmed hole. Nothing may be written in the segment that it names,
            // since every object is evidence of how far the log has come.
            case DISPLACE -> state.endsWithFence() ? unlessOvertaken(replayed, () -> claim(replayed)) : claim(replayed);
        };
    }

    /**
     * A claim also lands in a log that has just been wound back, and in the empty folder of a child whose split that has
     * undone, where no snapshot overtakes it. So the log and a child's descent are judged again, by what is read after the claim.
     */
    private CompletableFuture<Outcome<S>> confirm(Replay.Result<S> claimed) {
        CompletableFuture<Boolean> founded = replay.isFounded(claimed);
        CompletableFuture<Void> ancestry = readAncestry(claimed);
        return unlessOvertaken(
                claimed,
                () -> env.loop()
                        .resume(founded)
                        .thenCompose(stands -> stands ? winByDescent(claimed, ancestry) : startOver(claimed)));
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
    private CompletableFuture<Void> readAncestry(Replay.Result<S> replayed) {
        S claimed = replayed.state();
        long position = claimed.position();
        List<ShardId> ancestors = replay.ancestorsOf(shard);
        if (ancestors.isEmpty()) {
            return Futures.done();
        }
        CompletableFuture<Boolean> marked = highWater.findMarks(shard).await(needsFirstBucket(replayed));
        CompletableFuture<Void> read = marked.thenRun(() -> {});
        List<Long> claims = claimed.fences();
        List<String> ends = Stream.of(claims.getFirst(), Math.max(claims.getFirst(), replayed.snapshotPosition()))
                .distinct()
                .map(claimed::keyAt)
                .toList();
        Optional<String> nearerProof = proofBesideSnapshot(replayed);
        for (ShardId ancestor : ancestors) {
            CompletableFuture<Long> end = endOf(
                    ancestor,
                    claimed.folder(),
                    () -> ancestor.equals(ancestors.getFirst())
                            ? isStored(nearerProof)
                                    .thenCompose(
                                            shown -> shown ? Futures.completed(true) : wasServed(claims, ends, marked))
                            : Futures.completed(true));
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
     *
     * @param ends the keys of the first and the last object that its snapshot stands for. No trim takes either, so without them
     *     that snapshot has only landed late
     */
    private CompletableFuture<Boolean> wasServed(
            List<Long> claims, List<String> ends, CompletableFuture<Boolean> marked) {
        if (claims.size() < 2) {
            return Futures.completed(false);
        }
        boolean hasRecords = claims.getLast() - claims.getFirst() >= claims.size();
        return Futures.all(ends.stream().map(key -> isStored(Optional.of(key))).toList())
                .thenCombine(marked, (stored, hasMark) -> !stored.contains(false) && (hasRecords || hasMark));
    }

    /**
     * What shows the same once the log has left the bucket of its first claim: the object at its snapshot's position, or the first
     * after the move. An owner that wakes cannot store it again, unless it had stored nothing since the move.
     */
    private Optional<String> proofBesideSnapshot(Replay.Result<S> replayed) {
        S state = replayed.state();
        String here = state.folder().log();
        long start = replayed.snapshotPosition();
        if (state.keyAt(state.fences().getFirst()).startsWith(here) || needsFirstBucket(replayed)) {
            return Optional.empty();
        }
        return Stream.of(start, start + 1)
                .filter(position -> position == start || !state.fences().contains(position))
                .map(state::keyAt)
                .filter(key -> key.startsWith(here))
                .findFirst();
    }

    private CompletableFuture<Boolean> isStored(Optional<String> key) {
        return key.isEmpty()
                ? Futures.completed(false)
                : env.store().peek(key.get(), 0, 1).thenApply(Optional::isPresent);
    }

    /** Gives 0 if the ancestor lies in another bucket, which does not answer, and can be done without. */
    private CompletableFuture<Long> endOf(
            ShardId ancestor, LogFolder own, Supplier<CompletableFuture<Boolean>> dispensable) {
        CompletableFuture<Optional<Long>> asked = replay.findSplit(ancestor);
        var buckets = env.store().buckets();
        boolean beganElsewhere = LogFolder.firstOf(ancestor).numberAmong(buckets) != own.numberAmong(buckets);
        Supplier<CompletableFuture<Boolean>> mayPassOver =
                () -> (beganElsewhere ? Futures.completed(true) : replay.hasMoved(ancestor))
                        .thenCompose(elsewhere -> elsewhere ? dispensable.get() : Futures.completed(false));
        CompletableFuture<Optional<Long>> split = highWater
                .unlessDown(asked.thenApply(_ -> true), false)
                .thenCompose(answered -> answered ? Futures.completed(false) : mayPassOver.get())
                .thenCompose(passOver -> passOver ? Futures.completed(Optional.of(0L)) : asked);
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
                    "the log in " + state.folder().log() + " ends at position " + state.position()
                            + ", but had reached " + owed + ". " + AFTER_A_LOSS);
        });
    }

    private CompletableFuture<Outcome<S>> unlessOvertaken(
            Replay.Result<S> replayed, Supplier<CompletableFuture<Outcome<S>>> next) {
        return env.loop()
                .resume(replay.isOvertaken(replayed))
                .thenCompose(overtaken -> overtaken ? startOver(replayed) : next.get());
    }

    private CompletableFuture<Outcome<S>> claim(Replay.Result<S> replayed) {
        S state = replayed.state();
        // The first segment's epoch may yet change, and a link with the wrong one would end the log for good.
        if (racesLost >= MOST_RACES && !state.chain().last().equals(Segment.FIRST)) {
            racesLost = 0;
            return headOff(state, 2L * ShardLog.MOST_IN_FLIGHT)
                    .thenCompose(_ -> runFrom(replay.resume(shard, Futures.completed(replayed))));
        }
        return env.loop().resume(link(state, state.position() + 1)).thenCompose(object -> {
            if (!state.isContinuedBy(object)) {
                return startOver(replayed);
            }
            state.apply(object);
            racesLost = object.holdsClaim() ? 0 : racesLost + 1;
            boolean behindMyself = state.epoch() <= servedEpoch && object.holdsClaim();
            return behindMyself ? startOver(replayed) : decide(replayed);
        });
    }

    /**
     * A busy owner always has the first free position in flight, and writes faster than lost races are read. So a link goes
     * ahead of it, four times as far each time, until one is stored. The owner cannot pass that, and whichever link comes first counts.
     */
    private CompletableFuture<Void> headOff(S state, long lead) {
        return env.loop()
                .resume(link(state, state.position() + lead))
                .thenCompose(there -> there.holdsClaim() ? Futures.done() : headOff(state, 4 * lead));
    }

    /** Gives what the position then holds. */
    private CompletableFuture<LogObject> link(S state, long position) {
        LogObject link = new LogObject(
                        shard.name(),
                        state.chain().placeOf(position),
                        state.position(),
                        state.epoch() + 1,
                        env.loop().wallMillis(),
                        null,
                        List.of(mine))
                .linkingTo(state.folder().bucket());
        return env.store()
                .create(link.key(), link.encode(env.level().current()))
                .thenApplyAsync(
                        rival -> rival.map(bytes -> LogObject.decode(link.key(), bytes))
                                .orElse(link),
                        env.background());
    }
}
