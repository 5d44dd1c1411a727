package io.tidewater.core.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.LogState;
import io.tidewater.core.log.Replay;
import io.tidewater.core.runtime.Copies;
import io.tidewater.core.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks that the splits which made a shard still stand. A loss can take a split out of the parent's log while the child's objects
 * remain, or land late. The parent then serves again, and a node that served the child too would give one table two owners.
 */
final class Ancestry<S extends LogState> {
    private final Environment env;
    private final HighWaterMarks highWater;
    private final Replay<S> replay;
    private final ShardId shard;

    Ancestry(Environment env, HighWaterMarks highWater, Replay<S> replay, ShardId shard) {
        this.env = env;
        this.highWater = highWater;
        this.replay = replay;
        this.shard = shard;
    }

    /** Whether the replay has passed through the bucket in which the log began. If it has not, that bucket may be down. */
    boolean needsFirstBucket(Replay.Result<S> replayed) {
        return replayed.state().foldersAfter(replayed.snapshotPosition()).contains(LogFolder.firstOf(shard));
    }

    /** A child's snapshot may have landed after a loss undid its split. An ancestor has then gone further than it has. */
    CompletableFuture<Replay.Result<S>> unlessOutlived(CompletableFuture<Replay.Result<S>> loaded) {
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

    /**
     * Gives what was loaded, unless the ancestor's log has passed the position that the shard had reached. Then the shard starts
     * afresh if the ancestor has split since, and fails as {@link Replay.Unsplit} if not. An unreadable ancestor shows nothing.
     */
    private CompletableFuture<Replay.Result<S>> checkDescent(
            long position, ShardId ancestor, CompletableFuture<Replay.Result<S>> loaded) {
        long mark = highWater.inheritedFrom(ancestor);
        return replay.load(ancestor)
                .handle((result, failure) -> {
                    if (failure != null) {
                        return loaded;
                    }
                    S end = result.state();
                    if (end.isSplit() && end.position() < mark) {
                        // The ancestor has split short of a mark that was put ahead of it, so the shard takes that mark
                        // over.
                        highWater.saw(shard.name(), mark);
                    }
                    if (end.position() <= position) {
                        return loaded;
                    }
                    if (!end.isSplit()) {
                        throw new Replay.Unsplit(ancestor);
                    }
                    boolean isParent = replay.ancestorsOf(shard).getFirst().equals(ancestor);
                    Snapshot last = end.snapshot();
                    return isParent && last.canPassOn() ? replay.inherit(shard, last) : loaded;
                })
                .thenCompose(checked -> checked);
    }

    /**
     * Fails unless each ancestor's own log shows its split, as none does from the moment that a loss has undone it. An
     * ancestor whose bucket is down is passed over, but the parent only if the shard has been served before. A loss that
     * undid an earlier split took the parent's log too.
     */
    CompletableFuture<Void> requireSplits(Replay.Result<S> replayed) {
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
        return split.thenCompose(found -> found.map(Futures::completed).orElseGet(() -> requireSplit(ancestor)));
    }

    /** Where a split shard's history ends, by a replay. Fails as {@link Replay.Unsplit} if it has not split. */
    private CompletableFuture<Long> requireSplit(ShardId ancestor) {
        return replay.load(ancestor).thenApply(result -> {
            if (!result.state().isSplit()) {
                throw new Replay.Unsplit(ancestor);
            }
            return result.state().position();
        });
    }

    /**
     * A shard whose bucket is down may have split long ago, into shards that lie in other buckets. A descendant's snapshot
     * proves it. Completes on the loop, and never fails.
     */
    CompletableFuture<Boolean> hasDescendant() {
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
}
