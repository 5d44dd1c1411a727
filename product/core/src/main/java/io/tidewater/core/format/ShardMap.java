package io.tidewater.core.format;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The shards that are known to exist. Only a restore undoes a split, so otherwise the map only gets finer. Several threads
 * may read a map that none changes.
 */
public final class ShardMap {
    private final int roots;
    private final TreeMap<Long, ShardId> byStart = new TreeMap<>();
    private final Set<String> known = new HashSet<>();

    /** Shards that were said to have split and had not. Others may go on saying so, and are not believed. */
    private final Set<String> whole = new HashSet<>();

    /** A copy of byStart for every append's look-up. It is null after a change. */
    private volatile @Nullable Index index;

    private static final class Index {
        private final ShardId[] inOrder;
        private final long[] starts;

        Index(List<ShardId> shards) {
            inOrder = shards.toArray(ShardId[]::new);
            starts = Arrays.stream(inOrder).mapToLong(ShardId::start).toArray();
        }

        ShardId shardAt(long position) {
            int found = Arrays.binarySearch(starts, position);
            return inOrder[found >= 0 ? found : -found - 2];
        }
    }

    public ShardMap(int roots) {
        this.roots = roots;
        for (int root = 0; root < roots; root++) {
            add(ShardId.root(root, roots));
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
        Index current = index;
        if (current == null) {
            current = new Index(shards());
            index = current;
        }
        return current.shardAt(position);
    }

    public boolean isSplit(ShardId shard) {
        return !shardAt(shard.start()).equals(shard);
    }

    /** Notes that a shard exists, and so that all its ancestors have split. */
    public void learn(String name) {
        if (!known.contains(name) && whole.stream().noneMatch(name::startsWith)) {
            ShardId.parse(name, roots).parent(roots).ifPresent(this::markSplit);
        }
    }

    /** For a split that the store shows. */
    public void markSplit(ShardId shard) {
        whole.removeIf(shard.name()::startsWith);
        learn(shard.name());
        if (!isSplit(shard)) {
            shard.children().forEach(this::add);
        }
    }

    /** For a shard whose log shows no split, although its children have been heard of. */
    public void undoSplit(ShardId shard) {
        if (known.contains(shard.name())) {
            byStart.subMap(shard.start(), shard.end()).clear();
            known.removeIf(name -> name.startsWith(shard.name()));
            add(shard);
            whole.add(shard.name());
        }
    }

    private void add(ShardId shard) {
        byStart.put(shard.start(), shard);
        index = null;
        known.add(shard.name());
    }
}
