package io.tidewater.core.format;

import org.jspecify.annotations.Nullable;

/**
 * A node's object in the bucket, by which others find it, and tell a node that is cut off from one that is dead.
 *
 * @param restarts how many times in a row the node has come back soon after its last start
 * @param reach absent from those of format 1, and from the first of format 2
 * @param contest present while the node has another process in sight under its address
 */
public record Heartbeat(
        SavedStatus status,
        int restarts,
        @Nullable HeartbeatCopies reach,
        @Nullable Contest contest) {
    /** What one of two {@code DuplicateAddressCheck} tells the other: whether peers' pings arrive here. */
    public record Contest(boolean pinged) {}

    public byte[] encode(int level) {
        return Envelope.HEARTBEAT.write(this, level);
    }

    public static Heartbeat decode(String key, byte[] bytes) {
        return Envelope.HEARTBEAT.read(key, bytes, Heartbeat.class);
    }
}
