package io.tidewater.protocol.routing;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Router} behaves.
 *
 * @param relayed whether nodes pass its calls on to their owners, as they do for clients and not for each other
 * @param appendLinger how long an append waits for others to share its write to the socket
 * @param connectTimeout fails calls when no node has ever answered for this long; absent to keep trying
 */
public record RouterOptions(
        boolean relayed, Duration appendLinger, @Nullable Duration connectTimeout) {
    public static RouterOptions defaults() {
        return new RouterOptions(true, Duration.ZERO, null);
    }

    public RouterOptions straightToOwners() {
        return new RouterOptions(false, appendLinger, connectTimeout);
    }

    public RouterOptions withAppendLinger(Duration linger) {
        return new RouterOptions(relayed, linger, connectTimeout);
    }

    public RouterOptions withConnectTimeout(@Nullable Duration timeout) {
        return new RouterOptions(relayed, appendLinger, timeout);
    }
}
