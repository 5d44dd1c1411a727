package io.tidewater.core.format;

import io.tidewater.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's object in the bucket, by which others find it, and tell a node that is cut off from one that is dead.
 *
 * @param restarts how many times in a row the node has come back soon after its last start
 * @param introduces whether the node takes part in {@code PeerHandshake}'s proof, which those of earlier releases do not
 * @param reach absent from those of earlier releases
 * @param contest present while the node has another process in sight under its address
 */
public record Heartbeat(
        SavedStatus status,
        int restarts,
        boolean introduces,
        @Nullable HeartbeatCopies reach,
        @Nullable Contest contest) {
    /** What one of two {@code DuplicateAddressCheck} tells the other: whether peers' pings arrive here. */
    public record Contest(boolean pinged) {}

    public byte[] encode() {
        return Envelope.HEARTBEAT.write(this);
    }

    public static Heartbeat decode(String key, byte[] bytes) {
        return Envelope.HEARTBEAT.read(key, bytes, Heartbeat.class);
    }

    /** The copy in the first bucket. */
    public static CompletableFuture<Optional<Heartbeat>> fetch(ObjectStore store, String address) {
        String key = Keys.heartbeat(address);
        return store.find(key).thenApply(found -> found.map(bytes -> decode(key, bytes)));
    }
}
