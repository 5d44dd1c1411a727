package io.tidewater.repair.loss;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.repair.copy.ShardReader;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads what is left of shards whose logs have lost objects, for a restore. It blocks, and changes nothing. */
public final class DamagedShards {
    private final ObjectStore store;
    private final List<ShardId> roots;
    private @Nullable HighWaterMarks marks;
    private Map<String, Long> uploadEpochs = Map.of();

    public DamagedShards(ObjectStore store, List<ShardId> roots) {
        this.store = store;
        this.roots = roots;
    }

    /** The unsplit shards in this one's range. */
    public List<ShardReader.Remains> read(ShardId shard) {
        List<ShardId> root =
                roots.stream().filter(first -> first.contains(shard.start())).toList();
        return new DamageScan(store, root, evidence(), uploadEpochs)
                .unsplit().stream()
                        .filter(left -> shard.contains(left.shard().start()))
                        .map(left -> new ShardReader.Remains(
                                left.state(),
                                left.reached(),
                                left.tablesBeyond().collect(Collectors.toSet())))
                        .toList();
    }

    private synchronized HighWaterMarks evidence() {
        if (marks == null) {
            marks = LogEvidence.positions(store, roots);
            uploadEpochs = LogEvidence.uploadEpochs(store, roots);
        }
        return marks;
    }
}
