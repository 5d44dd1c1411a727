package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stores snapshots and deletes what they make needless, in the order that rule R4 requires. */
public final class Trimmer {
    /**
     * A repeated write may land in the trimmed part of the log well after the trim, so each listing starts this many
     * positions (ten busy minutes) below the last. It starts no lower, since a versioned bucket has a delete marker to skip
     * for every object that was ever trimmed.
     */
    private static final int LOOK_BACK = 6000;

    private final Environment env;
    private final Counters counters;
    private long trimmedThrough;
    private boolean searchedWhole;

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
        String recent = trimmedThrough > LOOK_BACK ? Keys.snapshot(shard, trimmedThrough - LOOK_BACK) : "";
        CompletableFuture<Void> done = requireLog(snapshot)
                .thenApplyAsync(_ -> snapshot.encode(env.level().current()), env.chores())
                .thenCompose(bytes -> store.upload(snapshot.key(), bytes))
                .thenCompose(_ -> store.list(Keys.snapshotsOf(shard), recent, Integer.MAX_VALUE))
                .thenCompose(snapshots -> {
                    // Snapshots are deleted last, so the oldest shows how far the log was trimmed, by any owner.
                    long oldest = snapshots.isEmpty() ? 0 : Keys.numberIn(snapshots.getFirst());
                    return trim(snapshot, oldest - LOOK_BACK, snapshots);
                });
        return env.loop().resume(done).thenRun(() -> {
            counters.increment(Counters.Count.SNAPSHOTS);
            trimmedThrough = snapshot.position();
            searchWholeLog(snapshot);
        });
    }

    /** Whether any of what the snapshot at this position makes needless is still stored. */
    public CompletableFuture<Boolean> isUnfinished(ShardId shard, long position, List<Long> fences) {
        long from = Math.max(0, position - LOOK_BACK);
        return env.store()
                .list(Keys.logOf(shard), Keys.log(shard, from), Integer.MAX_VALUE)
                .thenCombine(
                        env.store().list(Keys.snapshotsOf(shard), Keys.snapshot(shard, from), 1),
                        (log, oldest) -> Stream.concat(
                                        log.stream().filter(key -> !fences.contains(Keys.numberIn(key))),
                                        oldest.stream())
                                .anyMatch(key -> Keys.numberIn(key) < position));
    }

    /**
     * In a bucket that has been wound back, a snapshot would hide the loss, and name objects that are gone. If another owner
     * has filled the position since, it would replace that owner's rows too.
     */
    private CompletableFuture<?> requireLog(Snapshot snapshot) {
        if (snapshot.split()) {
            return Futures.done();
        }
        String key = Keys.log(snapshot.shard(), snapshot.position());
        return env.store()
                .find(key)
                .thenApplyAsync(
                        found -> found.map(bytes -> LogObject.decode(snapshot.shard(), snapshot.position(), bytes))
                                .filter(stored -> stored.epoch() == snapshot.epoch()
                                        && stored.writtenAtMillis() == snapshot.writtenAtMillis()),
                        env.chores())
                .thenCompose(own -> own.isPresent()
                        ? Futures.done()
                        : RollbackDetector.requireTrimmed(
                                env.store(), snapshot.shard(), snapshot.position(), snapshot.position()));
    }

    /** Once for each owner, for what landed later still. It may take minutes, so nothing waits for it. */
    private void searchWholeLog(Snapshot snapshot) {
        if (!searchedWhole && snapshot.position() > LOOK_BACK) {
            searchedWhole = true;
            env.loop()
                    .resume(trim(snapshot, 0, List.of()))
                    .whenComplete((_, failure) -> searchedWhole = failure == null);
        }
    }

    private CompletableFuture<Void> trim(Snapshot snapshot, long after, List<String> snapshots) {
        ShardId shard = snapshot.shard();
        Set<Long> fences = Set.copyOf(snapshot.fences());
        return env.store()
                .list(Keys.logOf(shard), Keys.log(shard, Math.max(0, after)), Integer.MAX_VALUE)
                .thenCompose(log -> {
                    List<String> spent = Stream.concat(
                                    log.stream().filter(key -> !fences.contains(Keys.numberIn(key))),
                                    snapshots.stream())
                            .filter(key -> Keys.numberIn(key) < snapshot.position())
                            .toList();
                    return env.store()
                            .delete(spent)
                            .thenRun(() -> counters.add(Counters.Count.DELETED_OBJECTS, spent.size()));
                });
    }
}
