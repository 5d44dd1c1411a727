package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/**
 * Applies a log's objects to a state, in order and from link to link. It passes over <i>strays</i>: writes that were in flight
 * beyond a link or the log's end. Fails as {@link Torn} at a hole that any object shows to have been filled once.
 */
final class ChainReader {
    /**
     * How many log objects are fetched ahead of the one being applied. A node that starts cold replays all its shards at
     * once, and hundreds of reads that share its link would each need a connection, and time out together.
     */
    private static final int WINDOW = 24;

    /** Accepting a loss leaves a hole of billions of positions. The first few show it, and no more are asked for. */
    private static final int MOST_UNLISTED = 10_000;

    private final ObjectStore store;
    private final Executor background;
    private final Replay.Pacer pacer;

    ChainReader(ObjectStore store, Executor background, Replay.Pacer pacer) {
        this.store = store;
        this.background = background;
        this.pacer = pacer;
    }

    CompletableFuture<List<String>> list(LogFolder folder, long after) {
        return AddedBucket.learnFor(folder.log(), store)
                .thenCompose(_ -> store.list(folder.log(), folder.logAfter(after), Integer.MAX_VALUE));
    }

    /** @param listed what lies after the state in the folder of its last segment */
    <S extends LogState> CompletableFuture<S> readToEnd(
            ShardId shard, CompletableFuture<S> start, LogFolder folder, List<String> listed) {
        var pass = new Pass(shard, folder);
        return pass.read(start, listed).thenCompose(state -> {
            if (!pass.hasLeft && pass.vouched <= state.position()) {
                return Futures.completed(state);
            }
            // A listing takes time, and may show an object without an earlier one that landed meanwhile.
            return readThrough(state, pass.hasLeft ? 0 : pass.vouched)
                    .thenCompose(_ -> list(state.folder(), state.position()))
                    .thenCompose(rest -> readToEnd(shard, Futures.completed(state), state.folder(), rest));
        });
    }

    /** Reads through a position that is known to have counted, with no listing. */
    <S extends LogState> CompletableFuture<S> readThrough(S state, long last) {
        long from = state.position();
        if (from >= last) {
            return Futures.completed(state);
        }
        if (state.isSplit()) {
            return Futures.failed(new Torn(state, "does not follow from the object before it"));
        }
        List<String> keys = LongStream.rangeClosed(from + 1, Math.min(last, from + MOST_UNLISTED))
                .mapToObj(state::keyAt)
                .toList();
        return AddedBucket.learnFor(state.folder().log(), store)
                .thenCompose(_ -> new Pass(state.shard(), state.folder()).read(Futures.completed(state), keys))
                .thenCompose(_ -> readThrough(state, last));
    }

    /** One reading of some of a folder's keys. */
    private final class Pass {
        private final ShardId shard;
        private final LogFolder folder;
        private volatile boolean hasLeft;
        private long vouched;

        Pass(ShardId shard, LogFolder folder) {
            this.shard = shard;
            this.folder = folder;
        }

        <S extends LogState> CompletableFuture<S> read(CompletableFuture<S> start, List<String> keys) {
            Deque<CompletableFuture<?>> turns = new ArrayDeque<>(Collections.nCopies(WINDOW, Futures.done()));
            CompletableFuture<S> applied = start;
            for (String key : keys) {
                CompletableFuture<Optional<LogObject>> fetched = turns.remove()
                        .thenCompose(_ -> pacer.turnOf(shard))
                        .thenCompose(_ -> hasLeft ? Futures.completed(Optional.<byte[]>empty()) : store.find(key))
                        .thenApplyAsync(found -> found.map(bytes -> LogObject.decode(key, bytes)), background);
                // On whichever thread brings the later of the two, since a change of thread would wait for a core.
                applied = applied.thenCombine(fetched, (state, found) -> {
                    take(state, key, found);
                    return state;
                });
                turns.add(applied);
            }
            return applied;
        }

        private void take(LogState state, String key, Optional<LogObject> found) {
            if (state.isSplit() || !key.equals(state.keyAt(state.position() + 1))) {
                found.ifPresent(stray -> vouched = Math.max(vouched, stray.vouchesFor()));
                return;
            }
            LogObject object = found.orElseThrow(() -> new Torn(state, "is missing"));
            if (!state.isContinuedBy(object)) {
                throw new Torn(state, "does not follow from the object before it");
            }
            state.apply(object);
            hasLeft = !state.folder().equals(folder);
            pacer.holds(shard, state.loggedBytes());
        }
    }
}
