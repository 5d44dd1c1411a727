package io.tidewater.repair.restore;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Gives some tables' unmerged rows packs in their new shards. A pack belongs to one shard, which deletes it, so each of
 * the source's becomes one for every shard that its rows now lie in. Rows that have been merged since are left out.
 */
final class Repacker {
    /** Where a range has gone, and the size of that pack. */
    record Moved(Generation.PackRange range, int packBytes) {}

    private final Source.Batch batch;
    private final NewCluster cluster;
    private final Workshop shop;
    private final Map<Generation.PackRange, CompletableFuture<Moved>> moves = new HashMap<>();

    /** Begins the work. */
    Repacker(Source.Batch batch, NewCluster cluster, Workshop shop) {
        this.batch = batch;
        this.cluster = cluster;
        this.shop = shop;
        var packs = new LinkedHashMap<String, Map<ShardId, List<Generation.PackRange>>>();
        for (TableImage table : batch.tables()) {
            for (TabletImage tablet : table.tablets()) {
                ShardId shard = cluster.shardOf(table.name(), tablet.index());
                for (Generation.PackRange range : GenerationReader.rangesOf(tablet.generations())) {
                    moves.put(range, Futures.pending());
                    packs.computeIfAbsent(range.key(), _ -> new LinkedHashMap<>())
                            .computeIfAbsent(shard, _ -> new ArrayList<>())
                            .add(range);
                }
            }
        }
        packs.forEach(this::repack);
    }

    /** Fails as {@link Unreadable} if the range is missing or damaged. */
    CompletableFuture<Moved> moveOf(Generation.PackRange range) {
        return Objects.requireNonNull(moves.get(range));
    }

    /** Once nothing more is being stored. */
    CompletableFuture<Void> ended() {
        return Futures.allOf(moves.values().toArray(CompletableFuture[]::new)).exceptionally(_ -> null);
    }

    private void repack(String key, Map<ShardId, List<Generation.PackRange>> byShard) {
        if (byShard.entrySet().stream().allMatch(part -> cluster.has(keyOf(part.getKey(), part.getValue())))) {
            byShard.forEach(this::noteStored);
            return;
        }
        List<Generation.PackRange> all =
                byShard.values().stream().flatMap(List::stream).toList();
        long start = all.stream().mapToLong(Generation.PackRange::offset).min().orElseThrow();
        long end = all.stream()
                .mapToLong(range -> range.offset() + range.length())
                .max()
                .orElseThrow();
        shop.transfer(
                        2 * (end - start),
                        () -> Unreadable.ifDamaged(key, batch.fetchRange(key, start, (int) (end - start)))
                                .thenComposeAsync(
                                        bytes -> Futures.all(byShard.entrySet().stream()
                                                .map(part -> store(part.getKey(), part.getValue(), bytes, start))
                                                .toList()),
                                        shop.background()))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        all.forEach(range -> moveOf(range).completeExceptionally(failure));
                    }
                });
    }

    private CompletableFuture<Void> store(ShardId shard, List<Generation.PackRange> ranges, byte[] span, long start) {
        var sound = new ArrayList<Generation.PackRange>();
        var pack = new ByteArrayOutputStream(sizeOf(ranges));
        for (Generation.PackRange range : ranges) {
            int from = (int) (range.offset() - start);
            byte[] bytes = Arrays.copyOfRange(span, from, from + range.length());
            try {
                var _ = new CheckedRange(range.key(), bytes);
                sound.add(range);
                pack.writeBytes(bytes);
            } catch (TidewaterException damage) {
                moveOf(range).completeExceptionally(new Unreadable(range.key(), String.valueOf(damage.getMessage())));
            }
        }
        return sound.isEmpty()
                ? Futures.done()
                : cluster.put(keyOf(shard, sound), pack.toByteArray()).thenRun(() -> noteStored(shard, sound));
    }

    private void noteStored(ShardId shard, List<Generation.PackRange> ranges) {
        String key = keyOf(shard, ranges);
        int size = sizeOf(ranges);
        long offset = 0;
        for (Generation.PackRange range : ranges) {
            moveOf(range).complete(new Moved(new Generation.PackRange(key, offset, range.length()), size));
            offset += range.length();
        }
    }

    private static String keyOf(ShardId shard, List<Generation.PackRange> ranges) {
        return NewCluster.packKey(
                shard,
                ranges.stream()
                        .map(range -> range.offset() + "+" + range.length())
                        .collect(Collectors.joining(",", ranges.getFirst().key() + ":", "")));
    }

    private static int sizeOf(List<Generation.PackRange> ranges) {
        return ranges.stream().mapToInt(Generation.PackRange::length).sum();
    }
}
