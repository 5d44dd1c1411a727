package io.tidewater.repair.copy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.backup.LogEnd;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.Replay;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.store.ObjectStore;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads shards' logs to their ends, as a standby does, and claims nothing. Thread-safe. */
public final class ShardReader {
    /** A reader that has had to start again this often is too slow for its shard, and might never end. */
    private static final int MOST_STARTS = 100;

    /** What is left of a shard whose log may have lost objects, and how far that log is known to have come. */
    public record Remains(ShardState state, long reached, Set<TableName> tablesBeyond) {}

    /** Reads a shard that does not replay whole. */
    public interface Salvager {
        /** Gives what is left of the unsplit shards in this one's range, or fails. */
        CompletableFuture<List<Remains>> salvage(ShardId shard, TidewaterException damage);
    }

    /**
     * Where a log ended when all its tables were looked at.
     *
     * @param lastKey absent if the state came from a snapshot alone
     */
    private record Rest(
            LogEnd end, LogFolder folder, @Nullable String lastKey) {}

    /** One shard's states, from one reading to the next. One reading at a time. */
    final class Tail {
        private final ShardId shard;
        private final Replay<ShardState> replay;
        private final Consumer<ShardState> watcher;
        private final Consumer<Loss> losses;
        private @Nullable ShardState building;
        private Replay.@Nullable Result<ShardState> last;
        private @Nullable List<ShardState> salvaged;
        private int starts;

        /** @param watcher sees each state, and may forget tablets */
        Tail(ShardId shard, Consumer<ShardState> watcher, Consumer<Loss> losses) {
            this.shard = shard;
            this.watcher = watcher;
            this.losses = losses;
            this.replay = new Replay<>(this::begin, store, shop.background(), roots, new Replay.Pacer() {
                @Override
                public void holds(ShardId replayed, long bytes) {
                    watcher.accept(Objects.requireNonNull(building));
                }
            });
        }

        private ShardState begin(Snapshot snapshot) {
            countStart();
            var state = new ShardState(snapshot);
            watcher.accept(state);
            building = state;
            return state;
        }

        /**
         * A state that holds all that was logged before this call. It may be that of a split. A damaged shard gives
         * what is left of it or of its descendants.
         */
        CompletableFuture<List<ShardState>> read() {
            if (salvaged != null) {
                return Futures.completed(salvaged);
            }
            return outlastTrims(0)
                    .thenApply(result -> List.of(requireWhole(result.state())))
                    .exceptionallyCompose(this::salvage);
        }

        /** The same for a caller that looks at every table, so that a later reader can pass over the shard unless its log moves. */
        CompletableFuture<List<ShardState>> readAll() {
            return read().thenApply(states -> {
                if (last != null) {
                    noteRest(last.state(), last.snapshotPosition());
                }
                return states;
            });
        }

        /** A replay gives up on a log that is trimmed under it time after time. That is only a busy shard, so this goes on for longer. */
        private CompletableFuture<Replay.Result<ShardState>> outlastTrims(long snapshotBefore) {
            return readToEnd().exceptionallyCompose(failure -> {
                if (!TidewaterException.from(failure).code().retryable()) {
                    return Futures.failed(failure);
                }
                countStart();
                return replay.newestSnapshot(shard)
                        .thenCompose(now -> now == snapshotBefore ? Futures.failed(failure) : outlastTrims(now));
            });
        }

        private void countStart() {
            if (++starts > MOST_STARTS) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "the log of shard " + shard + " is trimmed faster than it can be read from here."
                                + " Run this nearer the store, or give the nodes a longer pack-interval");
            }
        }

        /** Rule R4. The log after a state is trimmed only once a snapshot beyond that state is stored. */
        private CompletableFuture<Replay.Result<ShardState>> readToEnd() {
            return (last == null ? replay.load(shard) : replay.resume(shard, Futures.completed(last)))
                    .thenCompose(result -> {
                        last = result;
                        return replay.isOutrun(result.state())
                                .thenCompose(outrun -> outrun ? readToEnd() : Futures.completed(result));
                    });
        }

        /** A log that has lost its end still replays. */
        private ShardState requireWhole(ShardState state) {
            if (!state.isSplit() && state.position() < marks.owedBy(shard)) {
                throw new TidewaterException(ErrorCode.CORRUPT, shortfall(state, marks.owedBy(shard)));
            }
            if (!state.isSplit()) {
                noteEnd(state);
            }
            return state;
        }

        private CompletableFuture<List<ShardState>> salvage(Throwable failure) {
            TidewaterException cause = TidewaterException.from(failure);
            if (cause.code() != ErrorCode.CORRUPT) {
                throw cause;
            }
            last = null;
            return salvager.salvage(shard, cause).thenApply(shards -> {
                shards.stream()
                        .filter(left -> left.state.position() < left.reached)
                        .forEach(left -> {
                            shortLogs.add(left.state.shard().name());
                            losses.accept(lossOf(left));
                        });
                salvaged = shards.stream().map(Remains::state).toList();
                salvaged.forEach(ShardReader.this::noteEnd);
                salvaged.forEach(watcher);
                return salvaged;
            });
        }
    }

    private final ObjectStore store;
    private final Workshop shop;
    private final int roots;
    private final HighWaterMarks marks;
    private final Salvager salvager;
    private final Map<String, LogEnd> ends = new ConcurrentSkipListMap<>();
    private final Map<String, LogEnd> firstEnds = new ConcurrentSkipListMap<>();
    private final Set<String> shortLogs = ConcurrentHashMap.newKeySet();
    private final Set<ShardId> split = ConcurrentHashMap.newKeySet();
    private final Map<ShardId, Rest> rests = new ConcurrentHashMap<>();
    private final Map<ShardId, Rest> earlierRests = new ConcurrentHashMap<>();
    private volatile List<LogEnd> passed = List.of();

    /** The {@code marks} must be older than any reading, or a log that has only grown would look short. */
    public ShardReader(ObjectStore store, Workshop shop, int roots, HighWaterMarks marks, Salvager salvager) {
        this.store = store;
        this.shop = shop;
        this.roots = roots;
        this.marks = marks;
        this.salvager = salvager;
    }

    /** A reader for a later reading, which knows where this one found each log. */
    ShardReader again(Workshop later) {
        var next = new ShardReader(store, later, roots, marks, salvager);
        next.split.addAll(split);
        next.earlierRests.putAll(rests);
        return next;
    }

    boolean isKnownSplit(ShardId shard) {
        return split.contains(shard);
    }

    /**
     * Whether the log still ends where the reader before this one looked at its tables. A later write leaves an object after that end for
     * good: a trim keeps the one at its snapshot, and a link to another folder is never deleted.
     */
    CompletableFuture<Boolean> isAtRest(ShardId shard) {
        Rest rest = earlierRests.get(shard);
        if (rest == null) {
            return Futures.completed(false);
        }
        CompletableFuture<Boolean> stands = rest.lastKey == null
                ? Futures.completed(true)
                : store.peek(rest.lastKey, 0, 1).thenApply(Optional::isPresent);
        return store.list(rest.folder.log(), rest.folder.logAfter(rest.end.position()), 1)
                .thenCombine(stands, (later, whole) -> {
                    if (whole && later.isEmpty()) {
                        rests.put(shard, rest);
                        ends.putIfAbsent(shard.name(), rest.end);
                    }
                    return whole && later.isEmpty();
                });
    }

    private void noteRest(ShardState state, long snapshotPosition) {
        long position = state.position();
        if (state.isSplit()) {
            split.add(state.shard());
        } else {
            rests.put(
                    state.shard(),
                    new Rest(
                            new LogEnd(state.shard().name(), position, state.origin()),
                            state.folder(),
                            position > snapshotPosition ? state.keyAt(position) : null));
        }
    }

    List<ShardId> roots() {
        return new ShardMap(roots).shards();
    }

    void requirePassed(List<LogEnd> earlier) {
        passed = earlier;
    }

    List<LogEnd> logEnds() {
        return List.copyOf(ends.values());
    }

    List<LogEnd> firstEnds() {
        return List.copyOf(firstEnds.values());
    }

    boolean foundShort(ShardId shard) {
        return shortLogs.contains(shard.name());
    }

    boolean foundEveryLogShort() {
        return shortLogs.containsAll(firstEnds.keySet());
    }

    /** Positions and origins carry on through a split. */
    private void noteEnd(ShardState state) {
        String shard = state.shard().name();
        for (LogEnd then : passed) {
            boolean undone = shard.startsWith(then.shard())
                    ? state.position() < then.position()
                            || (then.origin() != null && !state.descendsFrom(then.origin()))
                    : then.shard().startsWith(shard);
            if (undone) {
                throw new TidewaterException(
                        ErrorCode.CORRUPT,
                        "shard " + shard + " has been wound back, and has lost what that backup read at position "
                                + then.position()
                                + ". Restore the backup to have its rows again, or back up to another prefix");
            }
            // Positions that came after the backup can take older rows with them.
            if (shard.startsWith(then.shard()) && state.wasRepairedAfter(then.position())) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "the cluster has accepted a loss since the last backup, which may hold the only copy of the lost rows,"
                                + " and stays as it was. Back up to a new prefix from now on");
            }
        }
        var end = new LogEnd(shard, state.position(), state.origin());
        firstEnds.putIfAbsent(shard, end);
        ends.merge(shard, end, BinaryOperator.maxBy(Comparator.comparingLong(LogEnd::position)));
    }

    Tail follow(ShardId shard, Consumer<ShardState> watcher, Consumer<Loss> losses) {
        return new Tail(shard, watcher, losses);
    }

    private static Loss lossOf(Remains left) {
        var tables = new TreeSet<>(left.tablesBeyond);
        left.state.tablets().stream()
                .filter(tablet -> !tablet.isDropped())
                .forEach(tablet -> tables.add(tablet.ref().table()));
        long keptMillis = left.state.writtenAtMillis();
        return new Loss(
                List.copyOf(tables),
                shortfall(left.state, left.reached) + ". "
                        + (keptMillis == 0
                                ? "Nothing is left of it, so the tables that it held are gone, and cannot all be named"
                                : "What it was sent after " + Instant.ofEpochMilli(keptMillis)
                                        + " is gone, new tables too, and its streams resume from before that"));
    }

    private static String shortfall(ShardState state, long reached) {
        return "the log of shard " + state.shard() + " ends at position " + state.position() + ", but had reached "
                + reached;
    }
}
