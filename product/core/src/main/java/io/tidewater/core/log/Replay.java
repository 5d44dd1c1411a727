package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.Bars;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a shard's state from its newest snapshot and the log after it. It only reads. The result may end at a
 * trimmed hole or at a claim that landed in one, so it counts only if {@link #isOvertaken} then says no (rule R4).
 */
public final class Replay<S extends LogState> {
    /**
     * How many log objects are fetched ahead of the one being applied. A node that starts cold replays all its shards at
     * once, and hundreds of reads that share its link would each need a connection, and time out together.
     */
    private static final int WINDOW = 24;

    /** Accepting a loss leaves a hole of billions of positions. The first few show it, and no more are asked for. */
    private static final int MOST_UNLISTED = 10_000;

    /** Each new attempt follows a snapshot that was stored during the last, so many in a row mean a sick store. */
    private static final int MOST_ATTEMPTS = 8;

    /**
     * A state and where it came from.
     *
     * @param snapshotPosition where the replay began
     * @param inherited the first state of a split's child that has no snapshot of its own yet
     */
    public record Result<S>(
            S state, long snapshotPosition, @Nullable Snapshot inherited) {}

    /** Says when a replay may fetch more, by the rows that it holds. */
    public interface Pacer {
        default CompletableFuture<Void> turnOf(ShardId shard) {
            return Futures.done();
        }

        default void holds(ShardId shard, long bytes) {}
    }

    /** What was read does not fit together, which is harmless if a newer snapshot explains it. */
    private static final class Torn extends TidewaterException {
        private static final long serialVersionUID = 1;

        Torn(String key, String how) {
            super(ErrorCode.CORRUPT, "object " + key + " " + how);
        }
    }

    /** The log of one of the shard's ancestors ends without the split that would make it. */
    static final class Unsplit extends TidewaterException {
        private static final long serialVersionUID = 1;

        final transient ShardId ancestor;

        Unsplit(ShardId ancestor) {
            super(ErrorCode.UNAVAILABLE, "the log of shard " + ancestor + " holds no split");
            this.ancestor = ancestor;
        }
    }

    private final Function<Snapshot, S> restore;
    private final ObjectStore store;
    private final Executor background;
    private final int roots;
    private final Pacer pacer;

    /** The state is built on {@code background}, by one task at a time. */
    public Replay(Function<Snapshot, S> restore, ObjectStore store, Executor background, int roots) {
        this(restore, store, background, roots, new Pacer() {});
    }

    public Replay(Function<Snapshot, S> restore, ObjectStore store, Executor background, int roots, Pacer pacer) {
        this.restore = restore;
        this.store = store;
        this.background = background;
        this.roots = roots;
        this.pacer = pacer;
    }

    public CompletableFuture<Result<S>> load(ShardId shard) {
        return load(shard, 1);
    }

    /** Carries an earlier replay on to the log's end, or starts afresh if it failed or a newer snapshot has been stored. */
    public CompletableFuture<Result<S>> resume(ShardId shard, CompletableFuture<Result<S>> earlier) {
        return earlier.thenCompose(this::catchUp)
                .exceptionally(_ -> false)
                .thenCompose(current -> current ? earlier : load(shard));
    }

    /**
     * Carries a replay on through a position that is known to be written, with no listing. A state whose last object is
     * not a fence cannot have come through a trimmed hole, so it is as good as one that began at any snapshot below it.
     */
    CompletableFuture<Result<S>> advance(Result<S> result, long last, long snapshotPosition) {
        S state = result.state();
        boolean passed = snapshotPosition > result.snapshotPosition()
                && snapshotPosition <= state.position()
                && !state.endsWithFence();
        Result<S> moved = passed ? new Result<>(state, snapshotPosition, null) : result;
        return apply(state.shard(), Futures.completed(state), state.position() + 1, last)
                .thenApply(_ -> moved);
    }

    /**
     * Gives false, having fetched nothing, if a newer snapshot makes the rest of this log needless, or if the store no
     * longer has all that the replay has read. A claim that went on from memory would serve a log with a hole.
     */
    private CompletableFuture<Boolean> catchUp(Result<S> result) {
        S state = result.state();
        ShardId shard = state.shard();
        long start = result.snapshotPosition();
        return newestSnapshot(shard)
                .thenCombine(logAfter(shard, start), (newest, keys) -> {
                    boolean sameStart = newest == start || (newest == 0 && result.inherited() != null);
                    long last = lastOf(keys, start);
                    return sameStart && last >= state.position() && last - start == keys.size()
                            ? apply(shard, Futures.completed(state), state.position() + 1, last)
                                    .thenApply(_ -> true)
                            : Futures.completed(false);
                })
                .thenCompose(current -> current);
    }

    /** What {@link #load} would have given for a child at the moment of the split, from its parent's last state. */
    public CompletableFuture<Result<S>> inherit(ShardId child, Snapshot parent) {
        return Futures.supplyAsync(
                () -> {
                    Snapshot first = parent.childState(child);
                    return new Result<>(restore.apply(first), first.position(), first);
                },
                background);
    }

    /** Whether a snapshot newer than the one that the replay began from has been stored. */
    public CompletableFuture<Boolean> isOvertaken(Result<S> result) {
        ShardId shard = result.state().shard();
        return store.list(Keys.snapshotsOf(shard), Keys.snapshot(shard, result.snapshotPosition()), 1)
                .thenApply(newer -> !newer.isEmpty());
    }

    /** Whether the store still has what the claim at the replay's end was built on. A restore frees its position too. */
    CompletableFuture<Boolean> isFounded(Result<S> claimed) {
        ShardId shard = claimed.state().shard();
        long start = claimed.snapshotPosition();
        long claim = claimed.state().position();
        CompletableFuture<Boolean> follows;
        if (claim - 1 > start) {
            follows = peek(shard, claim - 1)
                    .thenApply(found -> found.isPresent()
                            && fenceIn(shard, claim - 1, found)
                                    .filter(Bars::isBar)
                                    .isEmpty());
        } else {
            follows = start == 0
                    ? Futures.completed(true)
                    : store.peek(Keys.snapshot(shard, start), 0, 1).thenApply(Optional::isPresent);
        }
        return logAfter(shard, start)
                .thenApply(keys ->
                        keys.stream().filter(key -> Keys.numberIn(key) <= claim).count() == claim - start)
                .thenCombine(follows, Boolean::logicalAnd);
    }

    /** The position of the split that the shard's log ends with, if it does. It takes no replay. */
    CompletableFuture<Optional<Long>> findSplit(ShardId shard) {
        // The last snapshot of a split shard lies one position past the split.
        return newestSnapshot(shard)
                .thenCompose(newest -> logAfter(shard, Math.max(0, newest - 2)))
                .thenCompose(keys -> {
                    if (keys.isEmpty()) {
                        return Futures.completed(Optional.empty());
                    }
                    long last = Keys.numberIn(keys.getLast());
                    return peek(shard, last)
                            .thenApply(found -> fenceIn(shard, last, found)
                                    .filter(object -> object.records().contains(new LogRecord.Split()))
                                    .map(LogObject::position));
                });
    }

    /** Where a split shard's history ends, by a replay. Fails as {@link Unsplit} if it has not split. */
    CompletableFuture<Long> requireSplit(ShardId shard) {
        return load(shard).thenApply(result -> {
            if (!result.state().isSplit()) {
                throw new Unsplit(shard);
            }
            return result.state().position();
        });
    }

    private CompletableFuture<Optional<byte[]>> peek(ShardId shard, long position) {
        return store.peek(Keys.log(shard, position), 0, LogObject.FENCE_BYTES);
    }

    /** Anything that is too long to be a fence has been cut off, and does not decode. */
    private static Optional<LogObject> fenceIn(ShardId shard, long position, Optional<byte[]> peeked) {
        return peeked.filter(bytes -> !Envelope.isDamaged(bytes))
                .map(bytes -> LogObject.decode(shard, position, bytes));
    }

    private CompletableFuture<Result<S>> load(ShardId shard, int attempt) {
        return newestSnapshot(shard)
                .thenCompose(newest -> loadFrom(shard, newest)
                        .thenApply(result -> result == null ? null : requireAllRows(result))
                        .exceptionallyCompose(failure -> {
                            if (!(TidewaterException.from(failure) instanceof Torn torn)) {
                                return Futures.failed(failure);
                            }
                            return newestSnapshot(shard).thenCompose(now -> {
                                if (now <= newest) {
                                    throw new TidewaterException(
                                            ErrorCode.CORRUPT,
                                            torn.getMessage() + ", and no snapshot in " + Keys.snapshotsOf(shard)
                                                    + " covers it. " + Takeover.AFTER_A_LOSS);
                                }
                                return retry(shard, attempt);
                            });
                        }))
                .thenCompose(result -> result == null ? awaitSplit(shard, attempt) : Futures.completed(result));
    }

    private CompletableFuture<Result<S>> awaitSplit(ShardId child, int attempt) {
        if (attempt == MOST_ATTEMPTS) {
            throw new Unsplit(child.parent(roots).orElseThrow());
        }
        return load(child, attempt + 1);
    }

    /**
     * Gives what was loaded, unless the ancestor's log has passed the position that the shard had reached. Then the shard
     * starts afresh if the ancestor has split since, and is {@link Unsplit} if not. An unreadable ancestor shows nothing.
     */
    CompletableFuture<Result<S>> checkDescent(
            ShardId shard, long position, ShardId ancestor, CompletableFuture<Result<S>> loaded) {
        return load(ancestor)
                .handle((result, failure) -> {
                    if (failure != null || result.state().position() <= position) {
                        return loaded;
                    }
                    if (!result.state().isSplit()) {
                        throw new Unsplit(ancestor);
                    }
                    boolean isParent = shard.parent(roots).orElseThrow().equals(ancestor);
                    Snapshot last = result.state().snapshot();
                    return isParent && last.canBequeath() ? inherit(shard, last) : loaded;
                })
                .thenCompose(checked -> checked);
    }

    /** Nearest first. */
    List<ShardId> ancestorsOf(ShardId shard) {
        return Stream.iterate(
                        shard.parent(roots),
                        Optional::isPresent,
                        last -> last.orElseThrow().parent(roots))
                .map(Optional::orElseThrow)
                .toList();
    }

    private CompletableFuture<Result<S>> retry(ShardId shard, int attempt) {
        if (attempt == MOST_ATTEMPTS) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "shard " + shard + " kept changing while it was replayed");
        }
        return load(shard, attempt + 1);
    }

    private CompletableFuture<Long> newestSnapshot(ShardId shard) {
        return store.list(Keys.snapshotsOf(shard))
                .thenApply(keys -> keys.isEmpty() ? 0 : Keys.numberIn(keys.getLast()));
    }

    /** Gives null if a parent had to be read and was not yet seen to its end. */
    private CompletableFuture<Result<S>> loadFrom(ShardId shard, long snapshotPosition) {
        Optional<ShardId> parent = shard.parent(roots);
        if (snapshotPosition > 0) {
            String key = Keys.snapshot(shard, snapshotPosition);
            return follow(
                    shard,
                    snapshotPosition,
                    fetch(key).thenApplyAsync(bytes -> restore.apply(Snapshot.decode(key, bytes)), background),
                    null);
        }
        if (parent.isEmpty()) {
            return follow(shard, 0, Futures.completed(restore.apply(Snapshot.empty(shard))), null);
        }
        return load(parent.get())
                .thenComposeAsync(
                        result -> {
                            Snapshot last = result.state().snapshot();
                            if (last.split() && !last.canBequeath()) {
                                throw new Torn(
                                        last.key(), "shows that the parent of shard " + shard + " is cleared away");
                            }
                            if (!last.canBequeath()) {
                                return CompletableFuture.completedFuture(null);
                            }
                            Snapshot first = last.childState(shard);
                            return follow(shard, first.position(), Futures.completed(restore.apply(first)), first);
                        },
                        background);
    }

    /** A snapshot is stored only once the log after it has packed or merged the rows that it leaves out. */
    private Result<S> requireAllRows(Result<S> result) {
        S state = result.state();
        if (state.lacksRows()) {
            throw new Torn(Keys.log(state.shard(), state.position() + 1), "is missing");
        }
        return result;
    }

    /** The log is listed and fetched while the snapshot is still on its way. */
    private CompletableFuture<Result<S>> follow(
            ShardId shard, long position, CompletableFuture<S> start, @Nullable Snapshot inherited) {
        return logAfter(shard, position)
                .thenCompose(keys -> apply(shard, start, position + 1, lastOf(keys, position)))
                .thenApply(state -> new Result<>(state, position, inherited));
    }

    private CompletableFuture<List<String>> logAfter(ShardId shard, long position) {
        return store.list(Keys.logOf(shard), Keys.log(shard, position), Integer.MAX_VALUE);
    }

    private static long lastOf(List<String> log, long after) {
        return log.isEmpty() ? after : Math.min(Keys.numberIn(log.getLast()), after + log.size() + MOST_UNLISTED);
    }

    private CompletableFuture<S> apply(ShardId shard, CompletableFuture<S> start, long from, long last) {
        Deque<CompletableFuture<?>> turns = new ArrayDeque<>(Collections.nCopies(WINDOW, Futures.done()));
        CompletableFuture<S> applied = start;
        for (long position = from; position <= last; position++) {
            long at = position;
            CompletableFuture<LogObject> fetched = turns.remove()
                    .thenCompose(_ -> pacer.turnOf(shard))
                    .thenCompose(_ -> fetch(Keys.log(shard, at)))
                    .thenApplyAsync(bytes -> LogObject.decode(shard, at, bytes), background);
            // On whichever thread brings the later of the two, since a change of thread for each would wait for a core.
            applied = applied.thenCombine(fetched, (state, object) -> {
                if (!state.isContinuedBy(object)) {
                    throw new Torn(Keys.log(shard, at), "does not follow from the object before it");
                }
                state.apply(object);
                pacer.holds(shard, state.loggedBytes());
                return state;
            });
            turns.add(applied);
        }
        return applied;
    }

    private CompletableFuture<byte[]> fetch(String key) {
        return store.find(key).thenApply(found -> found.orElseThrow(() -> new Torn(key, "is missing")));
    }
}
