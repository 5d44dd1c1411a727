package io.tidewater.server;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.SavedStatus;
import io.tidewater.core.format.SavedStatus.SavedShard;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.Bucket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells a node that has not joined yet whether the cluster can do without it for a while. It judges by the other nodes'
 * heartbeats in the store, since a node's peers answer it only once it has joined. Not thread-safe.
 */
final class ShardOwners {
    private final Supplier<List<SavedStatus>> heartbeats;
    private final LongSupplier nanoTime;
    private final Duration longestSilence;
    private final List<SavedShard> shards;

    /** The latest heartbeat of each node that had shards at the first look, by address. */
    private final Map<String, Heard> owners = new HashMap<>();

    private record Heard(SavedStatus status, long nanos) {}

    private record Claim(SavedStatus node, SavedShard shard) {}

    /** Takes the first look. */
    ShardOwners(Supplier<List<SavedStatus>> heartbeats, Timing timing, LongSupplier nanoTime) {
        this.heartbeats = heartbeats;
        this.nanoTime = nanoTime;
        this.longestSilence = timing.slowHeartbeat().plus(timing.failureTimeout());
        List<Claim> claims = newestClaims(heartbeats.get());
        claims.forEach(claim -> owners.put(claim.node().address(), new Heard(claim.node(), nanoTime.getAsLong())));
        this.shards = claims.stream().map(Claim::shard).toList();
    }

    /** Reads every heartbeat in the first bucket. If that fails or is slow it gives none, so that the node joins at once. */
    static List<SavedStatus> read(Bucket bucket, Duration patience) {
        try {
            return bucket
                    .list(Keys.currentHeartbeatsIn(Keys.NODES), "")
                    .thenCompose(page -> Futures.all(page.keys().stream()
                            .map(key -> bucket.get(key)
                                    .thenApply(found -> found.map(bytes -> Heartbeat.decode(key, bytes))))
                            .toList()))
                    .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join()
                    .stream()
                    .flatMap(Optional::stream)
                    .map(Heartbeat::status)
                    .toList();
        } catch (CompletionException _) {
            return List.of();
        }
    }

    /** A dead node's heartbeat stays for minutes, and names shards that others have since taken or split. */
    private static List<Claim> newestClaims(List<SavedStatus> nodes) {
        var claims = new HashMap<String, Claim>();
        for (SavedStatus node : nodes) {
            node.shards().stream()
                    .filter(SavedShard::serving)
                    .forEach(shard -> claims.merge(
                            shard.id(),
                            new Claim(node, shard),
                            (one, other) -> one.shard().epoch() >= other.shard().epoch() ? one : other));
        }
        for (String name : List.copyOf(claims.keySet())) {
            for (int length = 1; length < name.length(); length++) {
                claims.remove(name.substring(0, length));
            }
        }
        return List.copyOf(claims.values());
    }

    long tablets() {
        return shards.stream().mapToLong(SavedShard::tablets).sum();
    }

    long load() {
        return shards.stream().mapToLong(SavedShard::load).sum();
    }

    /** Whether, at the first look, every shard was with a working node other than this one's last run. */
    boolean wereOthersThan(String address) {
        return !owners.isEmpty()
                && !owners.containsKey(address)
                && owners.values().stream().map(Heard::status).allMatch(ShardOwners::isAble);
    }

    /** Looks again, and says what has gone wrong if one of those nodes has stopped, restarted or fallen silent. */
    Optional<String> trouble() {
        long now = nanoTime.getAsLong();
        for (SavedStatus status : heartbeats.get()) {
            Heard last = owners.get(status.address());
            if (last == null) {
                continue;
            }
            if (!status.run().equals(last.status().run()) || !isAble(status)) {
                return Optional.of(status.address() + " is stopping, has restarted or cannot reach the store");
            }
            if (status.beat() > last.status().beat()) {
                owners.put(status.address(), new Heard(status, now));
            }
        }
        return owners.values().stream()
                .filter(heard -> now - heard.nanos() > longestSilence.toNanos())
                .map(heard -> heard.status().address() + " has stopped writing its heartbeat")
                .findFirst();
    }

    private static boolean isAble(SavedStatus node) {
        return node.storeReachable() && !node.draining();
    }
}
