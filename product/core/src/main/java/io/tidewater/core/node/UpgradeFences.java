package io.tidewater.core.node;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.log.PhaseClock;
import io.tidewater.core.log.Replay;
import io.tidewater.core.log.ReplayMemory;
import io.tidewater.core.log.Takeover;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.Shard;
import io.tidewater.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Claims every shard for nobody, by an ordinary {@link Takeover}. An old owner then finds its next position taken (rule R3), and
 * an old claimant cannot read past the claim. Runs on the loop.
 */
final class UpgradeFences {
    /** Every upgrading node writes the same one, so each takes another's for its own, and none displaces another's. */
    static final LogRecord.Claim NOBODYS = new LogRecord.Claim("upgrade", "format-3");

    private static final int SHARDS_AT_ONCE = 8;

    private final Environment env;
    private final int roots;
    private final LossGuard guard;
    private final ReplayMemory memory;
    private final Replay<?> replay;
    private final Queue<ShardId> waiting = new ArrayDeque<>();
    private final Set<ShardId> met = new HashSet<>();

    UpgradeFences(Environment env, Settings settings, int roots, HighWaterMarks highWater) {
        this.env = env;
        this.roots = roots;
        this.guard = new LossChecks(env, highWater);
        this.memory = new ReplayMemory(env.loop(), MemoryPool.of(settings.memoryBytes()));
        this.replay = Shard.replay(env, settings, roots, memory);
    }

    /** The old nodes' heartbeats name the shards that lie behind a damaged ancestor. */
    CompletableFuture<?> build(Collection<Heartbeat> old) {
        var shards = new ArrayList<>(new ShardMap(roots).shards());
        old.forEach(beat -> beat.status().shards().forEach(shard -> shards.add(ShardId.parse(shard.id(), roots))));
        // Nodes that start together then share the work.
        Collections.shuffle(shards, env.loop().random());
        meet(shards);
        return Futures.all(
                IntStream.range(0, SHARDS_AT_ONCE).mapToObj(_ -> next()).toList());
    }

    private void meet(Collection<ShardId> shards) {
        shards.stream().filter(met::add).forEach(waiting::add);
    }

    private CompletableFuture<Void> next() {
        ShardId shard = waiting.poll();
        return shard == null
                ? Futures.done()
                : env.loop()
                        .resume(isFenced(shard))
                        .thenCompose(fenced -> fenced ? Futures.done() : fence(shard))
                        .thenCompose(_ -> next());
    }

    /** Whether the log ends in the new format. It takes no replay, and spares a new owner from being displaced. */
    private CompletableFuture<Boolean> isFenced(ShardId shard) {
        ObjectStore store = env.store();
        return store.list(Keys.snapshotsOf(shard))
                .thenCompose(snapshots -> snapshots.stream().anyMatch(LogFolder::isMarker)
                        ? Futures.completed(true)
                        : endsInNewFormat(shard, snapshots.isEmpty() ? 0 : Keys.numberIn(snapshots.getLast()) - 1));
    }

    private CompletableFuture<Boolean> endsInNewFormat(ShardId shard, long after) {
        ObjectStore store = env.store();
        return store.list(Keys.logOf(shard), Keys.log(shard, after), Integer.MAX_VALUE)
                .thenCompose(log -> log.isEmpty()
                        ? Futures.completed(false)
                        : store.peek(log.getLast(), 0, Envelope.OVERHEAD_BYTES)
                                .thenApply(found -> found.filter(
                                                header -> Envelope.versionAt(ByteBuffer.wrap(header)) >= Levels.FIRST)
                                        .isPresent()));
    }

    /** A damaged shard must not keep the others down. No node can take it, and a claim would hide where its log ends. */
    private CompletableFuture<Void> fence(ShardId shard) {
        memory.begin(shard);
        return new Takeover<>(
                        env,
                        replay,
                        guard,
                        new PhaseClock(env.loop(), new Counters()),
                        shard,
                        NOBODYS,
                        0,
                        (_, _) -> Takeover.Verdict.DISPLACE)
                .run()
                .handle((outcome, failure) -> {
                    memory.end(shard);
                    if (outcome instanceof Takeover.FoundSplit) {
                        meet(shard.children());
                    } else if (failure != null) {
                        TidewaterException cause = TidewaterException.from(failure);
                        if (cause.code() != ErrorCode.CORRUPT) {
                            throw cause;
                        }
                        LoggerFactory.getLogger(UpgradeFences.class)
                                .warn("the upgrade leaves shard {} as it is: {}", shard, cause.getMessage());
                    }
                    return null;
                });
    }
}
