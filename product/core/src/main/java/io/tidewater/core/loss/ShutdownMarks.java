package io.tidewater.core.loss;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.time.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Stores a mark for each shard that a stopping node lets go of. The node that is to take it may be stopping too, and then
 * no heartbeat would show how long its log is. Runs on the loop.
 */
public final class ShutdownMarks {
    private final HighWaterMarks highWater;
    private final Map<String, Long> held = new TreeMap<>();
    private final List<CompletableFuture<Void>> marks = new ArrayList<>();

    public ShutdownMarks(HighWaterMarks highWater) {
        this.highWater = highWater;
    }

    /** Takes in all the shards that the node has now. One without a position is not served. */
    public void note(List<ShardStatus> shards) {
        var gone = new TreeMap<>(held);
        for (ShardStatus shard : shards) {
            if (shard.position() > 0) {
                gone.remove(shard.id());
                held.merge(shard.id(), shard.position(), Math::max);
            }
        }
        held.keySet().removeAll(gone.keySet());
        gone.forEach((shard, position) -> marks.add(highWater.keep(shard, position)));
    }

    /** Completes when the marks that have been begun are stored. */
    public CompletableFuture<?> kept() {
        return Futures.all(marks);
    }
}
