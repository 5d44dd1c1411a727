package io.tidewater.core.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.RepairFences;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.ClaimHistory;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.port.WrittenPositions.Recalled;
import io.tidewater.core.port.WrittenPositions.WrittenPosition;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.state.Reconciler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks, when a node starts, that each log still includes the last write that the node's disk remembers. A store that was wound
 * back shows no sign of that by itself. If a write is missing, its position is stored as a high-water mark, by which every node and
 * command then knows that the log is too short. Runs on the loop.
 */
public final class StartupLogCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StartupLogCheck.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private enum Finding {
        PASSED,
        SHORT,
        /** A loss has been accepted since, and the claims do not show that the log lacks it. */
        REPAIRED,
        /** The log lacks it, and a loss has been accepted since. */
        REPAIRED_WITHOUT,
        /** The log has gone on without the written position, so putting objects back cannot repair it. */
        FORKED
    }

    private final Environment env;
    private final HighWaterMarks highWater;
    private final int roots;
    private final CompletableFuture<String> objection;

    /** Snapshots are large, so they are read one at a time. */
    private CompletableFuture<?> lastReading = Futures.done();

    /** @param objection is completed with the reason if the node must not go on */
    public StartupLogCheck(Environment env, HighWaterMarks highWater, int roots, CompletableFuture<String> objection) {
        this.roots = roots;
        this.objection = objection;
        this.env = env;
        this.highWater = highWater;
    }

    /** Waits only for written positions from other endpoints. Those may be of a copy, so they can stop this node, but never mark the store. */
    public CompletableFuture<Void> begin() {
        var awaited = new ArrayList<CompletableFuture<Void>>();
        for (Recalled recalled : env.writtenPositions().recalled()) {
            WrittenPosition written = recalled.written();
            CompletableFuture<Void> heard = testify(ShardId.parse(written.shard(), roots), recalled);
            if (recalled.elsewhere()) {
                awaited.add(heard);
            } else {
                highWater.saw(written.shard(), written.position());
            }
        }
        if (awaited.isEmpty()) {
            return Futures.done();
        }
        return Futures.anyOf(Futures.all(awaited), env.loop().sleep(PATIENCE)).thenRun(() -> {
            if (objection.isDone()) {
                throw new TidewaterException(ErrorCode.CORRUPT, objection.join());
            }
        });
    }

    /** Listings are not of one instant, so a fault counts only if it is found twice. */
    private CompletableFuture<Void> testify(ShardId shard, Recalled recalled) {
        WrittenPosition written = recalled.written();
        return env.loop()
                .resume(examine(shard, written)
                        .thenCompose(
                                found -> found == Finding.PASSED ? Futures.completed(found) : examine(shard, written))
                        .thenCompose(found -> unlessAccepted(found, shard, written))
                        .thenCompose(found -> judgeRepair(found, shard, written)))
                .thenCompose(
                        found -> found == Finding.PASSED ? Futures.completed(true) : report(shard, recalled, found))
                .exceptionally(failure -> {
                    LOG.debug("cannot look for {} yet", written.key(), failure);
                    return false;
                })
                .thenComposeAsync(
                        settled -> settled
                                ? Futures.done()
                                : env.loop().sleep(PATIENCE).thenCompose(_ -> testify(shard, recalled)),
                        env.loop());
    }

    /** Gives whether that settles it. A short log may yet be put back, or turn out to have another owner. */
    private CompletableFuture<Boolean> report(ShardId shard, Recalled recalled, Finding found) {
        WrittenPosition written = recalled.written();
        String lack = "the store lacks " + written.key() + ", which this node's disk shows to have been stored";
        if (recalled.elsewhere()) {
            objection.complete(
                    lack + " at other endpoints. One of the two stores is a copy, and the other has writes that this"
                            + " one lacks. Check the endpoints. To do without those writes, delete \"landmarks\" in the node's dir");
            return Futures.completed(true);
        }
        if (found == Finding.SHORT) {
            LOG.error("{}. {}", lack, LossGuard.ADVICE);
            return highWater.keep(shard.name(), written.position()).thenApply(_ -> false);
        }
        return markAhead(shard, written).thenApply(_ -> {
            objection.complete(
                    lack + ", and the log has gone on without it. Acknowledged rows may be missing. Stop every"
                            + " node, and make a new cluster with `tidewater restore`, or run `tidewater accept-loss`");
            return true;
        });
    }

    /** The log has filled the position again, or soon will, so the mark goes where that does not reach it. A split passes it on. */
    private CompletableFuture<Void> markAhead(ShardId shard, WrittenPosition written) {
        return newest(shard.children().stream(), LogFolder::snapshots, Long.MAX_VALUE)
                .thenCompose(split -> split.isPresent()
                        ? Futures.all(shard.children().stream()
                                        .map(child -> markAhead(child, written))
                                        .toList())
                                .thenRun(() -> {})
                        : endOf(shard)
                                .thenCompose(end -> highWater.keepAhead(
                                        shard.name(), Math.max(written.position(), end) + Reconciler.LEAP)));
    }

    /** A repaired shard's snapshot is far beyond its log until it is claimed. It is an ancestor's if the split was lost too. */
    private CompletableFuture<Long> endOf(ShardId shard) {
        List<ShardId> line = Stream.concat(Stream.of(shard), ancestorsOf(shard)).toList();
        return newest(line.stream(), LogFolder::log, Long.MAX_VALUE)
                .thenCombine(
                        newest(line.stream(), LogFolder::snapshots, Long.MAX_VALUE),
                        (log, snapshot) -> Stream.concat(log.stream(), snapshot.stream())
                                .mapToLong(Keys::numberIn)
                                .max()
                                .orElse(0));
    }

    /** An accepted loss gives a split shard no new snapshot. */
    private CompletableFuture<Finding> unlessAccepted(Finding found, ShardId shard, WrittenPosition written) {
        return found != Finding.FORKED
                ? Futures.completed(found)
                : env.store()
                        .find(Keys.ended(0, shard, written.incarnation()))
                        .thenApply(ended -> ended.isPresent() ? Finding.REPAIRED_WITHOUT : found);
    }

    /** The operator has not accepted the loss of a log that the repair took for whole. It may have lost a split too. */
    private CompletableFuture<Finding> judgeRepair(Finding found, ShardId shard, WrittenPosition written) {
        if (found != Finding.REPAIRED && found != Finding.REPAIRED_WITHOUT) {
            return Futures.completed(found);
        }
        return env.store()
                .list(Keys.foundWholeIn(shard))
                .thenApply(keys -> keys.stream()
                                .filter(key -> !key.endsWith("/") && Keys.isFoundWholeFor(key, shard))
                                .filter(key ->
                                        Keys.numberIn(key.substring(0, key.lastIndexOf('/'))) == written.incarnation())
                                .anyMatch(key ->
                                        found == Finding.REPAIRED_WITHOUT || Keys.numberIn(key) < written.position())
                        ? Finding.FORKED
                        : Finding.PASSED);
    }

    /** In this order, since an object is trimmed only once a snapshot covers it. */
    private CompletableFuture<Finding> examine(ShardId shard, WrittenPosition written) {
        return env.store().peek(written.key(), 0, LogObject.FENCE_BYTES).thenCompose(found -> {
            if (found.isPresent() && !isAnothers(written, found.get())) {
                return Futures.completed(Finding.PASSED);
            }
            return snapshotPast(written, Stream.of(shard))
                    .thenCompose(
                            own -> own.isPresent() ? Futures.completed(own) : snapshotPast(written, relativesOf(shard)))
                    .thenComposeAsync(
                            key -> key.isPresent() ? judgeBy(key.get(), written) : judgeEnd(shard, written),
                            env.loop());
        });
    }

    /** Only a link can take a position in another's segment, and one is small enough to have been read whole. */
    private static boolean isAnothers(WrittenPosition written, byte[] start) {
        return !Envelope.isDamaged(start)
                && LogObject.decode(written.key(), start).writtenAtMillis() != written.writtenAtMillis();
    }

    /** The marker of a split shard names no claims, so a child's snapshot, which has its ancestors' claims too, is read instead. */
    private CompletableFuture<Finding> judgeBy(String key, WrittenPosition written) {
        CompletableFuture<Snapshot> read = lastReading
                .thenCompose(_ -> env.store().get(key))
                .thenApplyAsync(bytes -> Snapshot.decode(key, bytes), env.chores());
        lastReading = read.handle((_, _) -> true);
        return read.thenComposeAsync(
                state -> !state.split() || state.canPassOn()
                        ? Futures.completed(findingIn(state, written))
                        : snapshotPast(written, state.shard().children().stream())
                                .thenComposeAsync(
                                        child -> child.isPresent()
                                                ? judgeBy(child.get(), written)
                                                : Futures.completed(findingIn(state, written)),
                                        env.loop()),
                env.loop());
    }

    private static Finding findingIn(Snapshot state, WrittenPosition written) {
        boolean passed = new ClaimHistory(state.lineage()).includes(written.origin(), state.position());
        if (state.incarnation() > written.incarnation()) {
            return passed ? Finding.REPAIRED : Finding.REPAIRED_WITHOUT;
        }
        return passed ? Finding.PASSED : Finding.FORKED;
    }

    /** A wrong clock only changes how the loss is reported. */
    private CompletableFuture<Finding> judgeEnd(ShardId shard, WrittenPosition written) {
        return newest(Stream.of(shard), LogFolder::log, written.position())
                .thenCompose(key -> key.isEmpty()
                        ? Futures.completed(Finding.SHORT)
                        : env.store()
                                .get(key.get())
                                .thenApplyAsync(
                                        bytes -> !Envelope.isDamaged(bytes)
                                                        && isOfALaterOwner(LogObject.decode(key.get(), bytes), written)
                                                ? Finding.FORKED
                                                : Finding.SHORT,
                                        env.chores()));
    }

    private static boolean isOfALaterOwner(LogObject object, WrittenPosition written) {
        return object.writtenAtMillis() > written.writtenAtMillis() && !RepairFences.isFence(object);
    }

    private CompletableFuture<Optional<String>> snapshotPast(WrittenPosition written, Stream<ShardId> shards) {
        return newest(shards, LogFolder::snapshots, Long.MAX_VALUE)
                .thenApply(key -> key.filter(found -> Keys.numberIn(found) >= written.position()));
    }

    /** The shard may have split since, or an accepted loss may have undone the split that made it. */
    private Stream<ShardId> relativesOf(ShardId shard) {
        return Stream.concat(shard.children().stream(), ancestorsOf(shard));
    }

    private Stream<ShardId> ancestorsOf(ShardId shard) {
        return Stream.iterate(
                        shard.parent(roots),
                        Optional::isPresent,
                        last -> last.orElseThrow().parent(roots))
                .map(Optional::orElseThrow);
    }

    private CompletableFuture<Optional<String>> newest(
            Stream<ShardId> shards, Function<LogFolder, String> prefix, long through) {
        return AddedBucket.learnAll(env.store())
                .thenCompose(_ -> Futures.all(shards.flatMap(shard ->
                                LogFolder.firstOf(shard).inEach(env.store().buckets()).stream())
                        .map(folder -> env.store().list(prefix.apply(folder)))
                        .toList()))
                .thenApply(folders -> folders.stream()
                        .flatMap(List::stream)
                        .filter(key -> !LogFolder.isMarker(key) && Keys.numberIn(key) <= through)
                        .max(Comparator.comparingLong(Keys::numberIn)));
    }
}
