package io.tidewater.core.layout;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** The shards that are known to exist. Splits are never undone, so the map only gets finer. */
public final class ShardMap {
    private final int roots;
    private final TreeMap<Long, ShardId> byStart = new TreeMap<>();
    private final Set<String> known = new HashSet<>();

    public ShardMap(int roots) {
        this.roots = roots;
        for (int index = 0; index < roots; index++) {
            add(ShardId.root(index, roots));
        }
    }

    public int roots() {
        return roots;
    }

    /** The unsplit shards, in the order of their ranges. */
    public List<ShardId> shards() {
        return List.copyOf(byStart.values());
    }

    public ShardId shardAt(long position) {
        if (position < 0 || position >= HashSpace.SIZE) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "position " + position + " is outside the hash space");
        }
        return byStart.floorEntry(position).getValue();
    }

    public boolean isSplit(ShardId shard) {
        return !shardAt(shard.start()).equals(shard);
    }

    /** Notes that a shard exists, and so that all its ancestors have split. */
    public void learn(String name) {
        if (!known.contains(name)) {
            ShardId.parse(name, roots).parent(roots).ifPresent(this::markSplit);
        }
    }

    public void markSplit(ShardId shard) {
        learn(shard.name());
        if (!isSplit(shard)) {
            shard.children().forEach(this::add);
        }
    }

    private void add(ShardId shard) {
        byStart.put(shard.start(), shard);
        known.add(shard.name());
    }
}
