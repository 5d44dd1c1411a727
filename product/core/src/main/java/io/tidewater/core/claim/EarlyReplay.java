package io.tidewater.core.claim;

import io.tidewater.core.Environment;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.manifest.Holdings;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Snapshot;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replay of another node's shard that has been begun and left waiting: the last snapshot, and the log after it if the
 * owner has been late with a ping. A takeover that goes on from here is only a slow replay, which rule R4 allows for.
 * Runs on the loop.
 */
public final class EarlyReplay {
    private final Environment env;
    private final Replay replay;
    private final ShardId shard;
    private @Nullable CompletableFuture<Replay.Result> state;
    private List<Holdings.Pack> packs = List.of();
    private long snapshotPosition;

    public EarlyReplay(Environment env, Replay replay, ShardId shard) {
        this.env = env;
        this.replay = replay;
        this.shard = shard;
    }

    /** The packs of the last snapshot that was read, oldest first. */
    public List<Holdings.Pack> packs() {
        return packs;
    }

    /** Starts again from this snapshot, if it is newer and nothing is being read. If it fails, the next one is awaited. */
    public void readSnapshot(long position) {
        if (position <= snapshotPosition || (state != null && !state.isDone())) {
            return;
        }
        snapshotPosition = position;
        String key = Keys.snapshot(shard, position);
        state = env.store()
                .get(key)
                .thenApplyAsync(
                        bytes -> {
                            Snapshot snapshot = Snapshot.decode(key, bytes);
                            env.loop().execute(() -> packs = snapshot.packs());
                            return new Replay.Result(new Manifest(snapshot), position, null);
                        },
                        env.background());
    }

    /** Goes on to the log's present end. */
    public void readLog() {
        state = state == null ? replay.load(shard) : replay.resume(shard, state);
    }

    /** What has been read, for one takeover. Nothing else may be called afterwards. */
    public CompletableFuture<Replay.Result> finish(boolean logWasRead) {
        if (state == null || !logWasRead || state.isCompletedExceptionally()) {
            readLog();
        }
        return Objects.requireNonNull(state);
    }
}
