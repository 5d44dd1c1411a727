package io.tidewater.core.log;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.snapshot.Snapshot;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replay of another node's shard that follows its log, so that a takeover has only the last moment of it to read. A
 * takeover that goes on from here is only a slow replay, which rule R4 allows for. Runs on the loop.
 */
public final class LogFollower<S extends LogState> {
    private final Replay<S> replay;
    private final ShardId shard;
    private @Nullable CompletableFuture<Replay.Result<S>> read;
    private List<Snapshot.Pack> packs = List.of();
    private long heldBytes;
    private long begunAtSnapshot = -1;

    public LogFollower(Replay<S> replay, ShardId shard) {
        this.replay = replay;
        this.shard = shard;
    }

    /** The shard's packs as last seen, oldest first. */
    public List<Snapshot.Pack> packs() {
        return packs;
    }

    /** Whether there is a state to go on from. Without one, any reading starts with the snapshot and the whole log. */
    public boolean hasBegun() {
        return read != null && !read.isCompletedExceptionally();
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
        if (read != null && !read.isDone()) {
            return;
        }
        if (read == null || read.isCompletedExceptionally()) {
            if (snapshotPosition > begunAtSnapshot) {
                begunAtSnapshot = snapshotPosition;
                read = replay.load(shard);
            }
            return;
        }
        S state = read.resultNow().state();
        packs = state.packs();
        heldBytes = state.loggedBytes();
        if (snapshotPosition > state.position()) {
            forget(begunAtSnapshot);
        } else {
            read = replay.advance(read.resultNow(), position, snapshotPosition);
        }
    }

    /** Lets go of what has been read, until there is a snapshot after this one. */
    public void forget(long snapshotPosition) {
        read = null;
        heldBytes = 0;
        begunAtSnapshot = snapshotPosition;
    }

    /** Goes on to the log's present end, which its owner may no longer be able to tell. */
    public void readLog() {
        read = read == null ? replay.load(shard) : replay.resume(shard, read);
    }

    /** What has been read, for one takeover. Nothing else may be called afterwards. */
    public CompletableFuture<Replay.Result<S>> finish(boolean logWasRead) {
        if (read == null || !logWasRead || read.isCompletedExceptionally()) {
            readLog();
        }
        return Objects.requireNonNull(read);
    }
}
