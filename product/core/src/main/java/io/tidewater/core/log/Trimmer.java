package io.tidewater.core.log;

import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.manifest.Snapshot;
import io.tidewater.store.ObjectStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stores snapshots and deletes what they make needless, in the order that rule R4 requires. */
public final class Trimmer {
    /**
     * A repeated write may land in the trimmed part of the log well after the trim, so each listing starts this many
     * positions (ten busy minutes) below the last. Lower ones are found by each new owner's first listing.
     */
    private static final int LOOK_BACK = 6000;

    private final Environment env;
    private final Counters counters;
    private long trimmedThrough;

    public Trimmer(Environment env, Counters counters) {
        this.env = env;
        this.counters = counters;
    }

    /**
     * Safe even for a node that has lost its claim, since a snapshot is true of its position for ever. The object at that
     * position stays, so that if the snapshot is ever lost, a replay meets a hole and not what looks like a short log.
     */
    public CompletableFuture<Void> saveAndTrim(Snapshot snapshot) {
        ObjectStore store = env.store();
        ShardId shard = snapshot.shard();
        String listFrom = Keys.log(shard, Math.max(0, trimmedThrough - LOOK_BACK));
        Set<Long> fences = Set.copyOf(snapshot.fences());
        CompletableFuture<Void> done = CompletableFuture.supplyAsync(snapshot::encode, env.chores())
                .thenCompose(bytes -> store.upload(snapshot.key(), bytes))
                .thenCompose(_ -> store.list(Keys.logOf(shard), listFrom, Integer.MAX_VALUE)
                        .thenCombine(
                                store.list(Keys.snapshotsOf(shard)),
                                (log, snapshots) -> Stream.concat(
                                                log.stream()
                                                        .filter(key -> Keys.numberIn(key) < snapshot.position()
                                                                && !fences.contains(Keys.numberIn(key))),
                                                snapshots.stream()
                                                        .filter(key -> Keys.numberIn(key) < snapshot.position()))
                                        .toList()))
                .thenCompose(spent ->
                        store.delete(spent).thenRun(() -> counters.add(Counters.Count.DELETED_OBJECTS, spent.size())));
        return env.loop().resume(done).thenRun(() -> {
            counters.increment(Counters.Count.SNAPSHOTS);
            trimmedThrough = snapshot.position();
        });
    }
}
