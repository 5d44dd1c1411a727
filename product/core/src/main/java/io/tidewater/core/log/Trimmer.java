package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores snapshots and deletes what they make needless, in the order that rule R4 requires. */
public final class Trimmer {
    /**
     * A repeated write may land in the trimmed part of the log well after the trim, so each listing starts this many
     * positions (ten busy minutes) below the last. It starts no lower, since a versioned bucket has a delete marker to skip
     * for every object that was ever trimmed.
     */
    private static final int LOOK_BACK = 6000;

    /** What a snapshot makes needless: every earlier object and snapshot but the log's fences. So strays go too. */
    private record Cut(LogFolder folder, long position, Set<String> kept) {
        static Cut of(ShardId shard, long position, Chain chain, List<Long> fences) {
            return new Cut(
                    chain.foldersAfter(position, shard).getFirst(),
                    position,
                    chain.kept(fences).stream()
                            .map(place -> place.keyIn(shard.name()))
                            .collect(Collectors.toSet()));
        }

        List<String> spent(List<String> log, List<String> snapshots) {
            return Stream.concat(log.stream().filter(key -> !kept.contains(key)), snapshots.stream())
                    .filter(key -> Keys.numberIn(key) < position)
                    .toList();
        }
    }

    private final Environment env;
    private final LossGuard guard;
    private final Counters counters;
    private @Nullable LogFolder trimmedFolder;
    private long trimmedThrough;
    private boolean searchedWhole;

    public Trimmer(Environment env, LossGuard guard, Counters counters) {
        this.env = env;
        this.guard = guard;
        this.counters = counters;
    }

    /**
     * Safe even for a node that has lost its claim, since a snapshot is true of its position for ever. The object at that
     * position stays, so that if the snapshot is ever lost, a replay meets a hole and not what looks like a short log.
     */
    public CompletableFuture<Void> saveAndTrim(Snapshot snapshot) {
        LogFolder folder = snapshot.folder();
        var cut = Cut.of(snapshot.shard(), snapshot.position(), snapshot.chain(), snapshot.fences());
        long recent = trimmedThrough - LOOK_BACK;
        boolean stayed = folder.equals(trimmedFolder);
        CompletableFuture<Void> done = guard.beforeSnapshot(snapshot)
                .thenApplyAsync(_ -> snapshot.encode(), env.chores())
                .thenCompose(bytes -> LevelGate.pass(env, bytes))
                .thenCompose(bytes -> env.store().upload(snapshot.key(), bytes))
                .thenCompose(_ -> findSpent(folder, cut, stayed ? recent : 0))
                .thenCompose(this::delete);
        return env.loop().resume(done).thenRun(() -> {
            counters.increment(Counters.Count.SNAPSHOTS);
            trimmedThrough = snapshot.position();
            trimmedFolder = folder;
            searchWholeLog(folder, cut);
        });
    }

    /** The same for the snapshot that closes a split shard's log, in every folder that the log has been in. */
    public CompletableFuture<Void> close(Snapshot last) {
        var cut = Cut.of(last.shard(), last.position(), last.chain(), last.fences());
        return saveAndTrim(last)
                .thenCompose(_ -> env.loop()
                        .resume(Futures.allOf(last.chain().foldersAfter(0, last.shard()).stream()
                                .filter(folder -> !folder.equals(last.folder()))
                                .map(folder -> trimElsewhere(folder, cut))
                                .toArray(CompletableFuture[]::new))));
    }

    /** Deletes what the stored snapshot at this position makes needless in a folder other than its own. */
    public CompletableFuture<Void> trimElsewhere(LogFolder folder, LogState state, long position) {
        return trimElsewhere(folder, Cut.of(state.shard(), position, state.chain(), state.fences()));
    }

    /** The marker goes first, so that whoever meets the hole finds the reason in the same bucket. */
    private CompletableFuture<Void> trimElsewhere(LogFolder folder, Cut cut) {
        ObjectStore store = env.store();
        return findSpent(folder, cut, 0)
                .thenCompose(spent -> spent.stream().allMatch(LogFolder::isMarker)
                        ? Futures.done()
                        : guard.beforeTrimmingElsewhere(cut.folder(), cut.position())
                                .thenCompose(_ -> store.upload(folder.marker(cut.position()), new byte[0]))
                                .thenCompose(_ -> delete(spent)));
    }

    /** Whether any of what the snapshot at this position makes needless is still stored in its folder. */
    public CompletableFuture<Boolean> isUnfinished(LogState state, long position) {
        var cut = Cut.of(state.shard(), position, state.chain(), state.fences());
        LogFolder folder = cut.folder();
        long from = Math.max(0, position - LOOK_BACK);
        return logAfter(folder, from)
                .thenCombine(
                        env.store().list(folder.snapshots(), folder.snapshot(from), 1),
                        (log, oldest) -> !cut.spent(log, oldest).isEmpty());
    }

    /** Once for each owner, for what landed later still. It may take minutes, so nothing waits for it. */
    private void searchWholeLog(LogFolder folder, Cut cut) {
        if (!searchedWhole && cut.position() > LOOK_BACK) {
            searchedWhole = true;
            env.loop()
                    .resume(logAfter(folder, 0).thenCompose(log -> delete(cut.spent(log, List.of()))))
                    .whenComplete((_, failure) -> searchedWhole = failure == null);
        }
    }

    /** Snapshots and markers are deleted last, so the oldest shows how far the folder was trimmed, by any owner. */
    private CompletableFuture<List<String>> findSpent(LogFolder folder, Cut cut, long snapshotsAfter) {
        return env.store()
                .list(folder.snapshots(), snapshotsAfter > 0 ? folder.snapshot(snapshotsAfter) : "", Integer.MAX_VALUE)
                .thenCompose(snapshots -> logAfter(
                                folder, snapshots.isEmpty() ? 0 : Keys.numberIn(snapshots.getFirst()) - LOOK_BACK)
                        .thenApply(log -> cut.spent(log, snapshots)));
    }

    private CompletableFuture<List<String>> logAfter(LogFolder folder, long position) {
        return env.store().list(folder.log(), folder.logAfter(Math.max(0, position)), Integer.MAX_VALUE);
    }

    private CompletableFuture<Void> delete(List<String> spent) {
        return env.store().delete(spent).thenRun(() -> counters.add(Counters.Count.DELETED_OBJECTS, spent.size()));
    }
}
