package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.layout.Envelope;
import io.tidewater.core.layout.Keys;
import io.tidewater.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A node's object in the bucket, by which others find it, and tell a node that is cut off from one that is dead.
 *
 * @param restarts how many times in a row the node has come back soon after its last start
 */
public record Heartbeat(NodeStatus status, int restarts) {
    byte[] encode() {
        return Envelope.HEARTBEAT.write(this);
    }

    public static CompletableFuture<Optional<Heartbeat>> fetch(ObjectStore store, String address) {
        String key = Keys.heartbeat(address);
        return store.find(key)
                .thenApply(found -> found.map(bytes -> Envelope.HEARTBEAT.read(key, bytes, Heartbeat.class)));
    }
}
