package io.tidewater.core.node;

import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.store.Buckets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Takeovers from nodes that are alive but get no answer from the store. In each bucket a node rescues the shards of one
 * such node at a time. A store that is slow for all silences nodes by turns, so whichever had just been answered would be
 * dealt every shard, and its reads would silence it and the rest for longer. A turn ends with its reads, since a
 * claim can be refused for long at little cost to the store. Runs on the loop.
 */
final class Rescues {
    private final Claims claims;
    private final Buckets buckets;
    private final Map<ShardId, String> holders = new HashMap<>();

    Rescues(Claims claims, Buckets buckets) {
        this.claims = claims;
        this.buckets = buckets;
    }

    /** Starts taking the shard from its holder, unless it must wait its turn. Ask again at the next review. */
    void take(ShardId shard, String holder) {
        holders.keySet().removeIf(begun -> !(claims.stateOf(begun) instanceof Claims.Taking));
        if (claims.stateOf(shard) == null && !mustWait(shard, holder)) {
            holders.put(shard, holder);
            claims.takeAndTell(shard, () -> holders.remove(shard, holder));
        }
    }

    private boolean mustWait(ShardId shard, String holder) {
        return holders.entrySet().stream()
                .anyMatch(begun -> !begun.getValue().equals(holder)
                        && bucketOf(begun.getKey()).equals(bucketOf(shard)));
    }

    private Optional<Integer> bucketOf(ShardId shard) {
        return buckets.numberOf(Keys.logOf(shard));
    }
}
