package io.tidewater.core.format;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.PoolStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.cluster.NodeStatus.Stall;
import io.tidewater.api.cluster.NodeStatus.Stalled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NodeStatus} as a heartbeat stores it.
 *
 * @param stalled absent in format 1
 */
public record SavedStatus(
        String address,
        String run,
        long startedAtMillis,
        long beat,
        boolean steady,
        boolean failedLately,
        boolean lagging,
        boolean draining,
        boolean storeReachable,
        @Nullable Long capacity,
        List<SavedShard> shards,
        SavedPool pool,
        @Nullable SavedStalls stalled,
        int format) {
    /** A {@link ShardStatus}. */
    public record SavedShard(
            String id,
            long epoch,
            boolean serving,
            long position,
            long snapshotPosition,
            int tablets,
            long load,
            long rowsPerSecond,
            long unmergedBytes,
            long oldestUnmergedMillis,
            @Nullable String problem) {
        static SavedShard of(ShardStatus shard) {
            return new SavedShard(
                    shard.id(),
                    shard.epoch(),
                    shard.serving(),
                    shard.position(),
                    shard.snapshotPosition(),
                    shard.tablets(),
                    shard.load(),
                    shard.rowsPerSecond(),
                    shard.unmergedBytes(),
                    shard.oldestUnmergedMillis(),
                    shard.problem());
        }

        ShardStatus restore() {
            return new ShardStatus(
                    id,
                    epoch,
                    serving,
                    position,
                    snapshotPosition,
                    tablets,
                    load,
                    rowsPerSecond,
                    unmergedBytes,
                    oldestUnmergedMillis,
                    problem);
        }
    }

    record SavedPool(int workers, int running, int committing, int triggered, int background, int failing) {
        static SavedPool of(PoolStatus pool) {
            return new SavedPool(
                    pool.workers(),
                    pool.running(),
                    pool.committing(),
                    pool.triggered(),
                    pool.background(),
                    pool.failing());
        }

        PoolStatus restore() {
            return new PoolStatus(workers, running, committing, triggered, background, failing);
        }
    }

    record SavedStall(String what, long sinceMillis, String cause) {}

    record SavedStalls(int count, List<SavedStall> oldest) {
        static SavedStalls of(Stalled stalled) {
            return new SavedStalls(
                    stalled.count(),
                    stalled.oldest().stream()
                            .map(stall -> new SavedStall(stall.what(), stall.sinceMillis(), stall.cause()))
                            .toList());
        }

        Stalled restore() {
            return new Stalled(
                    count,
                    oldest.stream()
                            .map(stall -> new Stall(stall.what(), stall.sinceMillis(), stall.cause()))
                            .toList());
        }
    }

    public static SavedStatus of(NodeStatus node) {
        return new SavedStatus(
                node.address(),
                node.run(),
                node.startedAtMillis(),
                node.beat(),
                node.steady(),
                node.failedLately(),
                node.lagging(),
                node.draining(),
                node.storeReachable(),
                node.capacity(),
                node.shards().stream().map(SavedShard::of).toList(),
                SavedPool.of(node.pool()),
                SavedStalls.of(node.stalled()),
                node.format());
    }

    public NodeStatus restore() {
        return new NodeStatus(
                address,
                run,
                startedAtMillis,
                beat,
                steady,
                failedLately,
                lagging,
                draining,
                storeReachable,
                capacity,
                shards.stream().map(SavedShard::restore).toList(),
                pool.restore(),
                stalled == null ? Stalled.NOTHING : stalled.restore(),
                format,
                null,
                null);
    }
}
