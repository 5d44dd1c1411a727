package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a store shows, outside the logs, of how far they had come. For commands: its methods block. */
public final class LogEvidence {
    private LogEvidence() {}

    /** Every bucket's copies, since one bucket may have been wound back alone. Like a node, it passes over a damaged one. */
    static List<NodeStatus> heartbeats(ObjectStore store) {
        return IntStream.range(0, store.buckets().first())
                .mapToObj(bucket -> await(store.list(Keys.heartbeatsIn(bucket))))
                .flatMap(List::stream)
                .flatMap(key -> await(store.find(key))
                        .filter(bytes -> !Envelope.isDamaged(bytes))
                        .map(bytes -> Envelope.HEARTBEAT.read(key, bytes, Heartbeat.class))
                        .stream())
                .map(beat -> beat.status().restore())
                .toList();
    }

    /** The positions in heartbeats, marks and the names of trash lists. */
    public static HighWaterMarks positions(ObjectStore store, List<ShardId> roots) {
        var highWater = new HighWaterMarks(store);
        for (NodeStatus status : heartbeats(store)) {
            highWater.saw(status);
            // A child shows its parent's split even before it has a position of its own.
            status.shards().stream()
                    .map(NodeStatus.ShardStatus::id)
                    .filter(id -> roots.stream().noneMatch(root -> root.name().equals(id)))
                    .forEach(child -> highWater.saw(child, 1));
        }
        roots.forEach(root -> await(highWater.readMarks(root)));
        await(store.list(Keys.TRASH)).stream()
                .flatMap(key -> TrashKey.of(key).stream())
                .forEach(filing -> highWater.saw(filing.shard(), filing.position()));
        return highWater;
    }

    /** By shard, the last epoch that has uploaded anything. */
    static Map<String, Long> uploadEpochs(ObjectStore store, List<ShardId> roots) {
        var epochs = new ConcurrentHashMap<String, Long>();
        await(Futures.allOf(Stream.concat(
                        roots.stream().map(root -> Keys.UPLOADS + root),
                        IntStream.range(0, 16).mapToObj(digit -> TableFolders.ALL + Integer.toHexString(digit)))
                .map(prefix -> store.list(prefix)
                        .thenAccept(keys -> keys.stream()
                                .flatMap(key -> UploadKey.of(key).stream())
                                .forEach(origin -> epochs.merge(origin.shard(), origin.epoch(), Math::max))))
                .toArray(CompletableFuture[]::new)));
        return epochs;
    }
}
