package io.tidewater.core.loss;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.runtime.Copies;
import io.tidewater.store.Due;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each shard's log is known to have reached, from sources outside it. A log that has lost its newest objects
 * still replays, so only this can show the loss. What must outlive the process is kept in the store as marks.
 * Thread-safe.
 */
public final class HighWaterMarks {
    private static final int SPARE_BUCKETS = 2;

    private final ObjectStore store;
    private final @Nullable Supplier<CompletableFuture<?>> grace;
    private final Map<String, Long> seen = new HashMap<>();

    /** Those of the marks that were put ahead of a log. */
    private final Map<String, Long> ahead = new HashMap<>();

    /** The shards that have a mark outside their own folder. */
    private final Set<String> spared = new HashSet<>();

    /** One that needs every bucket to answer. */
    public HighWaterMarks(ObjectStore store) {
        this(store, null);
    }

    /** One that carries on without a bucket that has not answered by the end of a {@code grace} after another did. */
    public HighWaterMarks(ObjectStore store, @Nullable Supplier<CompletableFuture<?>> grace) {
        this.grace = grace;
        this.store = store;
    }

    public void saw(NodeStatus status) {
        status.shards().forEach(shard -> saw(shard.id(), shard.position()));
    }

    public synchronized void saw(String shard, long position) {
        seen.merge(shard, position, Math::max);
    }

    /** Positions carry on through a split, so a descendant's bears witness against an ancestor that seems unsplit. */
    public synchronized long reached(ShardId shard) {
        return seen.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(shard.name()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
    }

    /** The same for a shard whose ancestors have split. */
    public synchronized long owedBy(ShardId shard) {
        return Math.max(reached(shard), inheritedFrom(shard));
    }

    /**
     * The furthest mark that was put ahead of the shard or an ancestor, which a split passes on. No other is: one beyond a split
     * shows only how far some descendant had come.
     */
    synchronized long inheritedFrom(ShardId shard) {
        return ahead.entrySet().stream()
                .filter(entry -> shard.name().startsWith(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .reduce(0, Math::max);
    }

    /** The descendants of the shard that anything has named. A stranger may have named one that never was. */
    synchronized List<String> descendantsOf(ShardId shard) {
        return seen.keySet().stream()
                .filter(name -> name.startsWith(shard.name()) && !name.equals(shard.name()))
                .sorted()
                .toList();
    }

    /** A reading of the marks of a shard and its relatives. */
    interface Reading {
        /**
         * Gives whether it found one of the shard's own.
         *
         * @param needsFirstBucket whether to wait for the bucket in which the log began, however long it takes
         */
        CompletableFuture<Boolean> await(boolean needsFirstBucket);
    }

    /** Takes in the marks of the shard and its relatives. */
    public CompletableFuture<Void> readMarks(ShardId shard) {
        return findMarks(shard).await(true).thenRun(() -> {});
    }

    Reading findMarks(ShardId shard) {
        var found = new AtomicBoolean();
        Optional<Integer> own = store.buckets().numberOf(Keys.logOf(shard));
        var needed = new ArrayList<CompletableFuture<Void>>();
        var all = new ArrayList<CompletableFuture<Void>>();
        for (String folder : foldersOf(shard.name())) {
            CompletableFuture<Void> read = store.list(folder).thenAccept(keys -> {
                keys.forEach(this::sawMark);
                if (keys.stream().map(Keys::shardOfMark).anyMatch(shard.name()::equals)) {
                    found.set(true);
                }
            });
            all.add(read);
            if (store.buckets().numberOf(folder).equals(own)) {
                needed.add(read);
            }
        }
        return needsFirstBucket -> Futures.all(needsFirstBucket ? needed : List.<CompletableFuture<Void>>of())
                .thenCompose(_ -> settle(all))
                .thenApply(_ -> found.get());
    }

    private synchronized void sawMark(String key) {
        saw(Keys.shardOfMark(key), Keys.numberIn(key));
        if (key.endsWith(Keys.AHEAD)) {
            ahead.merge(Keys.shardOfMark(key), Keys.numberIn(key), Math::max);
        }
        if (!Keys.isMark(key)) {
            spared.add(Keys.shardOfMark(key));
        }
    }

    /**
     * For a shard whose log holds nothing after {@code position}, where it began: takes in what else shows that it has been
     * served. That is an upload of an epoch after {@code epoch}, or a child.
     */
    public CompletableFuture<Void> readTraces(ShardId shard, long position, long epoch) {
        return store.list(Keys.uploadsOf(shard))
                .thenAcceptBoth(store.list(Keys.snapshotsOf(shard.children().getFirst())), (uploads, snapshots) -> {
                    // Each epoch begins with a claim, which takes a position.
                    uploads.stream()
                            .flatMap(key -> UploadKey.of(key).stream())
                            .filter(upload -> upload.epoch() > epoch)
                            .forEach(upload -> saw(shard.name(), position + upload.epoch() - epoch));
                    snapshots.forEach(key -> saw(shard.name(), Keys.numberIn(key)));
                });
    }

    /** Makes sure, without waiting, that something outside a shard's folder shows that it has been served. */
    synchronized void vouchFor(ShardId shard, long position) {
        if (spared.add(shard.name())) {
            keep(shard.name(), position);
        }
    }

    /** Stores what a heartbeat shows, before it is overwritten or deleted. */
    public CompletableFuture<Void> keep(NodeStatus status) {
        saw(status);
        return Futures.all(status.shards().stream()
                        .map(ShardStatus::id)
                        .filter(shard -> seen(shard) > 0)
                        .map(shard -> keep(shard, seen(shard)))
                        .toList())
                .thenRun(() -> {});
    }

    /** How far this very shard is known to have come. */
    synchronized long seen(String shard) {
        return seen.getOrDefault(shard, 0L);
    }

    /** Stores a mark, and deletes the shard's lower ones. */
    public CompletableFuture<Void> keep(String shard, long position) {
        return keep(shard, position, "");
    }

    /** The same for a position that the log is not to reach. */
    public CompletableFuture<Void> keepAhead(String shard, long position) {
        return keep(shard, position, Keys.AHEAD);
    }

    private CompletableFuture<Void> keep(String shard, long position, String kind) {
        saw(shard, position);
        return settle(foldersOf(shard).stream()
                .map(folder -> store.upload(Keys.mark(folder, shard, position) + kind, new byte[0])
                        .thenCompose(_ -> deleteLower(folder, shard, position)))
                .toList());
    }

    /** The same in one of the {@link #foldersOf} the shard, for work that waits. It ends before the lower ones are deleted. */
    public CompletableFuture<Void> keepIn(String folder, String shard, long position, Due due) {
        return store.upload(Keys.mark(folder, shard, position), new byte[0], due)
                .thenRun(() -> deleteLower(folder, shard, position));
    }

    private CompletableFuture<Void> deleteLower(String folder, String shard, long position) {
        return store.list(Keys.marksOf(folder, shard))
                .thenCompose(keys -> store.delete(keys.stream()
                        .filter(key -> Keys.numberIn(key) < position)
                        .toList()));
    }

    /** The first is lost with the shard's folder and down with its first bucket. */
    public List<String> foldersOf(String shard) {
        return Stream.concat(
                        Stream.of(Keys.marksOfRoot(shard)),
                        IntStream.range(
                                        0,
                                        Math.min(SPARE_BUCKETS, store.buckets().first()))
                                .mapToObj(bucket -> Keys.spareMarksOfRoot(bucket, shard)))
                .toList();
    }

    /** The answer of a bucket that can be done without, or {@code otherwise} if it fails or outlasts the grace. */
    <T> CompletableFuture<T> unlessDown(CompletableFuture<T> request, T otherwise) {
        if (grace == null || store.buckets().known() == 1) {
            return request;
        }
        return Copies.settle(List.of(Futures.done(), request), grace)
                .thenApply(
                        _ -> Copies.answers(List.of(request)).stream().findAny().orElse(otherwise));
    }

    private CompletableFuture<Void> settle(List<CompletableFuture<Void>> requests) {
        return grace == null || store.buckets().first() == 1
                ? Futures.all(requests).thenRun(() -> {})
                : Copies.settle(requests, grace);
    }
}
