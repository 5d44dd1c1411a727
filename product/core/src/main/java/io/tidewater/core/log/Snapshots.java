package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.runtime.Copies;
import io.tidewater.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds a shard's snapshots, which lie wherever its log was when each was taken. Thread-safe. */
final class Snapshots {
    /**
     * What some folders offer to start from.
     *
     * @param position that of their newest snapshot, or 0
     * @param marked the highest position that any of their snapshots or markers has
     */
    record Newest(LogFolder folder, long position, long marked) {
        /** Whether a marker shows that another folder has a newer one. */
        boolean isElsewhere() {
            return marked > position;
        }
    }

    private final ObjectStore store;
    private final Supplier<CompletableFuture<?>> grace;

    Snapshots(ObjectStore store, Supplier<CompletableFuture<?>> grace) {
        this.store = store;
        this.grace = grace;
    }

    /**
     * Asks every bucket. Any snapshot is a safe start, so a silent bucket has only its grace once another has offered one,
     * unless its folder is {@code needed}.
     */
    CompletableFuture<Newest> find(ShardId shard, List<LogFolder> needed) {
        int known = store.buckets().known();
        return askKnownBuckets(shard, needed)
                .thenCompose(newest -> newest.isElsewhere()
                        ? AddedBucket.learnAll(store)
                                .thenCompose(_ -> store.buckets().known() > known
                                        ? find(shard, needed)
                                        : Futures.completed(newest))
                        : Futures.completed(newest));
    }

    private CompletableFuture<Newest> askKnownBuckets(ShardId shard, List<LogFolder> needed) {
        List<CompletableFuture<Newest>> asked = Stream.concat(
                        LogFolder.firstOf(shard).inEach(store.buckets()).stream(), needed.stream())
                .distinct()
                .map(this::in)
                .toList();
        CompletableFuture<List<Newest>> heard = Futures.pending();
        Runnable makeDo = () -> {
            List<Newest> answers = Copies.answers(asked);
            if (suffice(answers, shard, needed)) {
                heard.complete(answers);
            }
        };
        Futures.all(asked).whenComplete((all, failure) -> {
            if (failure == null) {
                heard.complete(all);
            } else {
                makeDo.run();
                heard.completeExceptionally(failure);
            }
        });
        var graceIsOver = new AtomicBoolean();
        asked.forEach(answer -> answer.thenRun(() -> {
            if (graceIsOver.get()) {
                makeDo.run();
            }
        }));
        if (asked.size() > 1) {
            Copies.any(asked).thenCompose(_ -> grace.get()).thenRun(() -> {
                graceIsOver.set(true);
                makeDo.run();
            });
        }
        return heard.thenApply(answers -> best(answers, shard));
    }

    CompletableFuture<Newest> in(LogFolder folder) {
        return store.list(folder.snapshots())
                .thenApply(keys -> new Newest(
                        folder,
                        highest(keys.stream().filter(key -> !LogFolder.isMarker(key))),
                        highest(keys.stream())));
    }

    /** Rule R4: nothing after a position is deleted from a folder until it has a snapshot or a marker beyond that. */
    CompletableFuture<Boolean> anyAfter(long position, List<LogFolder> folders) {
        return Futures.all(folders.stream()
                        .map(folder -> store.list(folder.snapshots(), folder.snapshotsAfter(position), 1))
                        .toList())
                .thenApply(listings -> listings.stream().anyMatch(newer -> !newer.isEmpty()));
    }

    private static boolean suffice(List<Newest> answers, ShardId shard, List<LogFolder> needed) {
        Newest best = best(answers, shard);
        List<LogFolder> answered = answers.stream().map(Newest::folder).toList();
        return !best.isElsewhere() && answered.contains(best.folder()) && answered.containsAll(needed);
    }

    private static Newest best(List<Newest> answers, ShardId shard) {
        long marked = answers.stream().mapToLong(Newest::marked).max().orElse(0);
        return answers.stream()
                .filter(answer -> answer.position() > 0)
                .max(Comparator.comparingLong(Newest::position))
                .map(newest -> new Newest(newest.folder(), newest.position(), marked))
                .orElseGet(() -> new Newest(LogFolder.firstOf(shard), 0, marked));
    }

    private static long highest(Stream<String> keys) {
        return keys.mapToLong(Keys::numberIn).max().orElse(0);
    }
}
