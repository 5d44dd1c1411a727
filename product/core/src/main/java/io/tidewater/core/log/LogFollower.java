package io.tidewater.core.log;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.shard.state.Manifest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replay of another node's shard that follows its log, so that a takeover has only the last moment of it to read. A
 * takeover that goes on from here is only a slow replay, which rule R4 allows for. Runs on the loop.
 */
public final class LogFollower {
    private final Replay replay;
    private final ShardId shard;
    private @Nullable CompletableFuture<Replay.Result> state;
    private List<Snapshot.Pack> packs = List.of();
    private long heldBytes;
    private long begunAtSnapshot = -1;

    public LogFollower(Replay replay, ShardId shard) {
        this.replay = replay;
        this.shard = shard;
    }

    /** The shard's packs as last seen, oldest first. */
    public List<Snapshot.Pack> packs() {
        return packs;
    }

    /** Whether there is a state to go on from. Without one, any reading starts with the snapshot and the whole log. */
    public boolean hasBegun() {
        return state != null && !state.isCompletedExceptionally();
    }

    /** The memory taken by rows that are not packed yet. */
    public long heldBytes() {
        return heldBytes;
    }

    /**
     * Reads on to where the owner says that its log and its snapshot are, unless something is being read. After a
     * failure, or after {@link #forget}, it begins again at the next snapshot.
     */
    public void follow(long position, long snapshotPosition) {
        if (state != null && !state.isDone()) {
            return;
        }
        if (state == null || state.isCompletedExceptionally()) {
            if (snapshotPosition > begunAtSnapshot) {
                begunAtSnapshot = snapshotPosition;
                state = replay.load(shard);
            }
            return;
        }
        Manifest manifest = state.resultNow().manifest();
        packs = manifest.holdings().packs();
        heldBytes = manifest.holdings().loggedBytes();
        if (snapshotPosition > manifest.position()) {
            forget(begunAtSnapshot);
        } else {
            state = replay.advance(state.resultNow(), position, snapshotPosition);
        }
    }

    /** Lets go of what has been read, until there is a snapshot after this one. */
    public void forget(long snapshotPosition) {
        state = null;
        heldBytes = 0;
        begunAtSnapshot = snapshotPosition;
    }

    /** Goes on to the log's present end, which its owner may no longer be able to tell. */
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
