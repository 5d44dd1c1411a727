package io.tidewater.core.node;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.ObjectStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takeovers from nodes that are alive but get no answer from the store. In each bucket a node rescues the shards of one
 * such node at a time. A store that is slow for all silences nodes by turns, so whichever had just been answered would be
 * dealt every shard, and its reads would silence it and the rest for longer. A turn ends with its reads, since a
 * claim can be refused for long at little cost to the store. It also ends if they hang in a
 * bucket that answers other requests promptly. Runs on the loop.
 */
final class Rescues {
    private record Turn(String holder, int bucket, long beganNanos) {}

    private final Claims claims;
    private final ObjectStore store;
    private final Scheduler loop;
    private final Timing timing;
    private final Map<ShardId, Turn> turns = new HashMap<>();
    private final Set<Integer> probed = new HashSet<>();

    Rescues(Claims claims, ObjectStore store, Scheduler loop, Timing timing) {
        this.claims = claims;
        this.store = store;
        this.loop = loop;
        this.timing = timing;
    }

    /** Starts taking the shard from its holder, unless it must wait its turn. Ask again at the next review. */
    void take(ShardId shard, String holder) {
        turns.keySet().removeIf(begun -> !(claims.stateOf(begun) instanceof Claims.Taking));
        if (claims.stateOf(shard) != null) {
            return;
        }
        var turn = new Turn(holder, store.buckets().numberOf(Keys.logOf(shard)).orElseThrow(), loop.nanoTime());
        List<Turn> ahead = turns.values().stream()
                .filter(begun -> begun.bucket == turn.bucket && !begun.holder.equals(holder))
                .toList();
        if (ahead.isEmpty()) {
            turns.put(shard, turn);
            claims.takeAndTell(shard, () -> turns.remove(shard, turn));
        } else if (ahead.stream()
                .allMatch(begun -> turn.beganNanos - begun.beganNanos
                        > timing.storeTimeout().toNanos())) {
            endIfPrompt(turn.bucket, ahead);
        }
    }

    private void endIfPrompt(int bucket, List<Turn> overdue) {
        if (probed.add(bucket)) {
            loop.schedule(timing.storeTimeout(), () -> probed.remove(bucket));
            loop.resume(loop.cancelAfter(timing.failureTimeout(), store.probe(bucket)))
                    .thenRun(() -> turns.values().removeAll(overdue));
        }
    }
}
