package io.tidewater.protocol.routing;

import io.tidewater.api.cluster.Zones;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Router} behaves.
 *
 * @param relayed whether nodes pass its calls on to their owners, as they do for clients and not for each other
 * @param appendLinger how long an append waits for others to share its write to the socket
 * @param connectTimeout fails calls when no node has ever answered for this long; absent to keep trying
 * @param zone the client's own, in which it looks for a relay
 */
public record RouterOptions(
        boolean relayed,
        Duration appendLinger,
        @Nullable Duration connectTimeout,
        @Nullable String zone) {
    public static RouterOptions defaults() {
        return new RouterOptions(true, Duration.ZERO, null, null);
    }

    public RouterOptions straightToOwners() {
        return new RouterOptions(false, appendLinger, connectTimeout, zone);
    }

    public RouterOptions withAppendLinger(Duration linger) {
        return new RouterOptions(relayed, linger, connectTimeout, zone);
    }

    public RouterOptions withConnectTimeout(@Nullable Duration timeout) {
        return new RouterOptions(relayed, appendLinger, timeout, zone);
    }

    public RouterOptions inZone(@Nullable String own) {
        return new RouterOptions(relayed, appendLinger, connectTimeout, own == null ? null : Zones.checked(own));
    }
}
