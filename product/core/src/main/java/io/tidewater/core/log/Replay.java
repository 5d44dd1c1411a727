package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a shard's state from its newest snapshot and the log after it. It only reads. The result may end at a
 * trimmed hole or at a link that landed in one, so it counts only if {@link #isOvertaken} then says no (rule R4).
 */
public final class Replay<S extends LogState> {
    /** How long a node waits for a bucket that its log may never have been in. */
    public static final Duration GRACE = Duration.ofMillis(300);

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

    /** The log of one of the shard's ancestors ends without the split that would make it. */
    public static final class Unsplit extends TidewaterException {
        private static final long serialVersionUID = 1;

        public final transient ShardId ancestor;

        public Unsplit(ShardId ancestor) {
            super(ErrorCode.UNAVAILABLE, "the log of shard " + ancestor + " holds no split");
            this.ancestor = ancestor;
        }
    }

    private final Function<Snapshot, S> restore;
    private final ObjectStore store;
    private final Executor background;
    private final int roots;
    private final Snapshots snapshots;
    private final ChainReader reader;

    /** The state is built on {@code background}, by one task at a time. */
    public Replay(Function<Snapshot, S> restore, ObjectStore store, Executor background, int roots) {
        this(restore, store, background, roots, new Pacer() {});
    }

    public Replay(Function<Snapshot, S> restore, ObjectStore store, Executor background, int roots, Pacer pacer) {
        this(restore, store, background, roots, pacer, Futures::pending);
    }

    /** One that does without a bucket which has not answered by the end of a {@code grace}, if the log is elsewhere. */
    public Replay(
            Function<Snapshot, S> restore,
            ObjectStore store,
            Executor background,
            int roots,
            Pacer pacer,
            Supplier<CompletableFuture<?>> grace) {
        this.restore = restore;
        this.store = store;
        this.background = background;
        this.roots = roots;
        this.snapshots = new Snapshots(store, grace);
        this.reader = new ChainReader(store, background, pacer);
    }

    public CompletableFuture<Result<S>> load(ShardId shard) {
        return load(shard, List.of(), 1);
    }

    /** Starts afresh, and waits for every folder that the earlier replay passed through. */
    CompletableFuture<Result<S>> reload(Result<S> earlier) {
        return load(earlier.state().shard(), foldersOf(earlier), 1);
    }

    /** Carries an earlier replay on to the log's end, or starts afresh if it failed or a snapshot has been stored beyond it. */
    public CompletableFuture<Result<S>> resume(ShardId shard, CompletableFuture<Result<S>> earlier) {
        return earlier.thenCompose(this::catchUp)
                .exceptionally(_ -> Optional.empty())
                .thenCompose(current -> current.map(Futures::completed).orElseGet(() -> load(shard)));
    }

    /** Carries a replay on through a position that is known to be written, with no listing. */
    CompletableFuture<Result<S>> advance(Result<S> result, long last, long snapshotPosition) {
        Result<S> moved = asIfBegunAt(snapshotPosition, result);
        return reader.readThrough(result.state(), last).thenApply(_ -> moved);
    }

    /**
     * Moves a replay's start up to a snapshot that it has passed. A state whose last object is not a fence cannot have come
     * through a trimmed hole, so it is as good as one that began at any snapshot below it.
     */
    private Result<S> asIfBegunAt(long snapshotPosition, Result<S> result) {
        S state = result.state();
        boolean passed = snapshotPosition > result.snapshotPosition()
                && snapshotPosition <= state.position()
                && !state.endsWithFence();
        return passed ? new Result<>(state, snapshotPosition, null) : result;
    }

    /**
     * Gives nothing, having fetched nothing, if a newer snapshot makes the rest of this log needless, or if the store no
     * longer has all that the replay has read. A claim that went on from memory would serve a log with a hole.
     */
    private CompletableFuture<Optional<Result<S>>> catchUp(Result<S> earlier) {
        S state = earlier.state();
        ShardId shard = state.shard();
        LogFolder folder = state.folder();
        return Futures.all(foldersOf(earlier).stream().map(snapshots::in).toList())
                .thenCombine(listSinceStart(earlier), (offered, keys) -> {
                    long newest = offered.stream()
                            .mapToLong(Snapshots.Newest::marked)
                            .max()
                            .orElseThrow();
                    // Only a listed object after the snapshot shows that it is of the history that has been read.
                    Result<S> result = newest < state.position() ? asIfBegunAt(newest, earlier) : earlier;
                    boolean sameStart =
                            newest == result.snapshotPosition() || (newest == 0 && result.inherited() != null);
                    if (!sameStart || !isAllListed(result, keys)) {
                        return Futures.completed(Optional.<Result<S>>empty());
                    }
                    List<String> rest = keys.stream()
                            .filter(key -> key.startsWith(folder.log()) && Keys.numberIn(key) > state.position())
                            .toList();
                    return reader.readToEnd(shard, Futures.completed(state), folder, rest)
                            .thenApply(_ -> Optional.of(result));
                })
                .thenCompose(current -> current);
    }

    private List<LogFolder> foldersOf(Result<S> result) {
        return result.state().foldersAfter(result.snapshotPosition());
    }

    private CompletableFuture<List<String>> listSinceStart(Result<S> result) {
        return Futures.all(foldersOf(result).stream()
                        .map(folder -> reader.list(folder, result.snapshotPosition()))
                        .toList())
                .thenApply(listings -> listings.stream().flatMap(List::stream).toList());
    }

    private boolean isAllListed(Result<S> result, List<String> keys) {
        return LongStream.rangeClosed(
                        result.snapshotPosition() + 1, result.state().position())
                .mapToObj(result.state()::keyAt)
                .allMatch(Set.copyOf(keys)::contains);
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
        return snapshots.anyAfter(result.snapshotPosition(), foldersOf(result));
    }

    /** Whether a snapshot beyond the state has been stored. If none has, no trim can have cut its replay short. */
    public CompletableFuture<Boolean> isOutrun(S state) {
        return snapshots.anyAfter(state.position(), state.foldersAfter(state.position() - 1));
    }

    /** The position of the shard's newest snapshot, or 0. */
    public CompletableFuture<Long> newestSnapshot(ShardId shard) {
        return snapshots.find(shard, List.of()).thenApply(Snapshots.Newest::marked);
    }

    /** Whether the store still has what the link at the replay's end was built on. A restore frees its position too. */
    public CompletableFuture<Boolean> isFounded(Result<S> claimed) {
        S state = claimed.state();
        long start = claimed.snapshotPosition();
        LogPlace link = state.chain().placeOf(state.position());
        long epoch = state.epoch();
        CompletableFuture<Boolean> follows;
        if (link.position() - 1 > start) {
            String key = state.keyAt(link.position() - 1);
            follows = peek(key)
                    .thenApply(found -> found.isPresent()
                            && fenceIn(key, found).stream()
                                    .allMatch(before -> before.epoch() == epoch - 1
                                            && before.placeAfter().equals(link)));
        } else {
            follows = start == 0
                    ? Futures.completed(true)
                    : store.peek(foldersOf(claimed).getFirst().snapshot(start), 0, 1)
                            .thenApply(Optional::isPresent);
        }
        return listSinceStart(claimed)
                .thenApply(keys -> isAllListed(claimed, keys))
                .thenCombine(follows, Boolean::logicalAnd);
    }

    /** The position of the split that the shard's log ends with, if that can be seen without a replay. */
    public CompletableFuture<Optional<Long>> findSplit(ShardId shard) {
        // The last snapshot of a split shard lies one position past the split.
        return snapshots
                .in(LogFolder.firstOf(shard))
                .thenCompose(first -> first.isElsewhere() ? snapshots.find(shard, List.of()) : Futures.completed(first))
                .thenCompose(newest -> reader.list(newest.folder(), Math.max(0, newest.position() - 2)))
                .thenCompose(keys -> {
                    if (keys.isEmpty()) {
                        return Futures.completed(Optional.empty());
                    }
                    return peek(keys.getLast())
                            .thenApply(found -> fenceIn(keys.getLast(), found)
                                    .filter(object -> object.records().contains(new LogRecord.Split()))
                                    .map(LogObject::position));
                });
    }

    /** Whether the shard's newest snapshot lies in another bucket than the one in which its log began. */
    public CompletableFuture<Boolean> hasMoved(ShardId shard) {
        return snapshots.in(LogFolder.firstOf(shard)).thenApply(Snapshots.Newest::isElsewhere);
    }

    private CompletableFuture<Optional<byte[]>> peek(String key) {
        return store.peek(key, 0, LogObject.FENCE_BYTES);
    }

    /** Anything that is too long to be a fence has been cut off, and does not decode. */
    private static Optional<LogObject> fenceIn(String key, Optional<byte[]> peeked) {
        return peeked.filter(bytes -> !Envelope.isDamaged(bytes)).map(bytes -> LogObject.decode(key, bytes));
    }

    private CompletableFuture<Result<S>> load(ShardId shard, List<LogFolder> needed, int attempt) {
        return snapshots.find(shard, needed).thenCompose(newest -> load(shard, newest, attempt));
    }

    private CompletableFuture<Result<S>> load(ShardId shard, Snapshots.Newest newest, int attempt) {
        return loadFrom(shard, newest)
                .thenApply(result -> result == null ? null : requireAllRows(result))
                .exceptionallyCompose(failure -> {
                    if (!(TidewaterException.from(failure) instanceof Torn torn)) {
                        return Futures.failed(failure);
                    }
                    return snapshots.find(shard, torn.folders).thenCompose(now -> {
                        if (now.position() <= newest.position() && now.marked() <= newest.marked()) {
                            throw new TidewaterException(
                                    ErrorCode.CORRUPT,
                                    torn.getMessage() + ", and no snapshot in "
                                            + torn.folders.getLast().snapshots() + " covers it. "
                                            + LossGuard.ADVICE);
                        }
                        return retry(shard, now, attempt);
                    });
                })
                .thenCompose(result -> result == null ? awaitSplit(shard, attempt) : Futures.completed(result));
    }

    private CompletableFuture<Result<S>> awaitSplit(ShardId child, int attempt) {
        if (attempt == MOST_ATTEMPTS) {
            throw new Unsplit(child.parent(roots).orElseThrow());
        }
        return load(child, List.of(), attempt + 1);
    }

    /** The shards from which this one has split, nearest first. */
    public List<ShardId> ancestorsOf(ShardId shard) {
        return Stream.iterate(
                        shard.parent(roots),
                        Optional::isPresent,
                        last -> last.orElseThrow().parent(roots))
                .map(Optional::orElseThrow)
                .toList();
    }

    private CompletableFuture<Result<S>> retry(ShardId shard, Snapshots.Newest newest, int attempt) {
        if (attempt == MOST_ATTEMPTS) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "shard " + shard + " kept changing while it was replayed");
        }
        return load(shard, newest, attempt + 1);
    }

    /** Gives null if a parent had to be read and was not yet seen to its end. */
    private CompletableFuture<Result<S>> loadFrom(ShardId shard, Snapshots.Newest newest) {
        LogFolder folder = newest.folder();
        if (newest.isElsewhere()) {
            return Futures.failed(new Torn(folder, folder.snapshot(newest.marked()), "is missing from every bucket"));
        }
        Optional<ShardId> parent = shard.parent(roots);
        if (newest.position() > 0) {
            String key = folder.snapshot(newest.position());
            CompletableFuture<S> restored = store.find(key)
                    .thenApply(found -> found.orElseThrow(() -> new Torn(folder, key, "is missing")))
                    .thenApplyAsync(bytes -> restore.apply(Snapshot.decode(key, bytes)), background);
            return follow(shard, folder, newest.position(), restored, null);
        }
        if (parent.isEmpty()) {
            return follow(shard, folder, 0, Futures.completed(restore.apply(Snapshot.empty(shard))), null);
        }
        return load(parent.get())
                .thenComposeAsync(
                        result -> {
                            Snapshot last = result.state().snapshot();
                            if (last.split() && !last.canPassOn()) {
                                throw new Torn(
                                        folder,
                                        last.key(),
                                        "shows that the parent of shard " + shard + " is cleared away");
                            }
                            if (!last.canPassOn()) {
                                return CompletableFuture.completedFuture(null);
                            }
                            Snapshot first = last.childState(shard);
                            return follow(
                                    shard, folder, first.position(), Futures.completed(restore.apply(first)), first);
                        },
                        background);
    }

    /** A snapshot is stored only once the log after it has packed or merged the rows that it leaves out. */
    private Result<S> requireAllRows(Result<S> result) {
        S state = result.state();
        if (state.lacksRows()) {
            throw new Torn(state, "is missing");
        }
        return result;
    }

    /** The log is listed and fetched while the snapshot is still on its way. */
    private CompletableFuture<Result<S>> follow(
            ShardId shard, LogFolder folder, long position, CompletableFuture<S> start, @Nullable Snapshot inherited) {
        return reader.list(folder, position)
                .thenCompose(keys -> reader.readToEnd(shard, start, folder, keys))
                .thenApply(state -> new Result<>(state, position, inherited));
    }
}
