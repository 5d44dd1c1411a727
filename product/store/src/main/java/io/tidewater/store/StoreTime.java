package io.tidewater.store;

/** Bounds on what the store's own clock shows now. A node's clock may be wrong by any amount, and the store's is trusted. */
public record StoreTime(long earliestMillis, long latestMillis) {

    /** A clock that is right is left as it is. */
    public long nearestTo(long ownMillis) {
        return Math.clamp(ownMillis, earliestMillis, latestMillis);
    }
}
