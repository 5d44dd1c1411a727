package io.tidewater.core.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.LogState;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.log.Replay;
import io.tidewater.core.port.WrittenPositions;
import io.tidewater.core.runtime.Environment;
import java.util.concurrent.CompletableFuture;

/** One node's {@link LossGuard}. */
public final class LossChecks implements LossGuard {
    private final Environment env;
    private final HighWaterMarks highWater;
    private final long startedAtMillis;

    public LossChecks(Environment env, HighWaterMarks highWater) {
        this.env = env;
        this.highWater = highWater;
        this.startedAtMillis = env.loop().wallMillis();
    }

    /** For a process that hears from no peers, and so knows only the marks in the store. */
    public LossChecks(Environment env) {
        this(env, new HighWaterMarks(env.store()));
    }

    @Override
    public <S extends LogState> OfTakeover<S> beginTakeover(ShardId shard, Replay<S> replay) {
        return new TakeoverChecks<>(env, highWater, replay, shard);
    }

    @Override
    public OfSegment beginSegment(LogState state) {
        return new RollbackDetector(env, state);
    }

    /** If another owner has filled a lost position since, the snapshot would replace that owner's rows too. So the object is compared. */
    @Override
    public CompletableFuture<?> beforeSnapshot(Snapshot snapshot) {
        if (snapshot.split()) {
            return Futures.done();
        }
        LogPlace place = snapshot.chain().placeOf(snapshot.position());
        String key = place.keyIn(snapshot.shard().name());
        return env.store()
                .find(key)
                .thenApplyAsync(
                        found -> found.map(bytes -> LogObject.decode(key, bytes))
                                .filter(stored -> stored.epoch() == snapshot.epoch()
                                        && stored.writtenAtMillis() == snapshot.writtenAtMillis()),
                        env.chores())
                .thenCompose(own -> own.isPresent()
                        ? Futures.done()
                        : RollbackDetector.requireTrimmed(
                                env.store(), snapshot.shard().name(), place, snapshot.position()));
    }

    /** If the snapshot's bucket has been wound back, what the others hold is all that is left. */
    @Override
    public CompletableFuture<?> beforeTrimmingElsewhere(LogFolder folder, long position) {
        return env.store()
                .list(folder.snapshots(), folder.snapshotsAfter(position - 1), 1)
                .thenAccept(found -> {
                    if (found.isEmpty()) {
                        throw new TidewaterException(
                                ErrorCode.CORRUPT, "the store has lost " + folder.snapshot(position));
                    }
                });
    }

    /** A node whose disk remembers this store has a {@link StartupLogCheck} to tell it from a copy. */
    @Override
    public boolean mayBeCopied(long writtenAtMillis) {
        return writtenAtMillis < startedAtMillis
                && env.writtenPositions().recalled().stream().allMatch(WrittenPositions.Recalled::elsewhere);
    }
}
