package io.tidewater.client.link;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Judges a connection that is refused for good before its hello, for a token or a certificate. Nothing has shown yet that
 * it is one of the cluster's nodes that refuses, and not a stranger at a dead node's address.
 */
final class HandshakeRefusals {
    /** Ample time to hear from another node that the address is no longer the cluster's. */
    private static final long DOUBT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Longer than any pause between two tries of an address at which a call waits. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Streak(long firstNanos, long lastNanos) {}

    private final Map<String, Streak> streaks = new HashMap<>();

    /** The refusal itself if every member gives it or it lasts, and otherwise a fault that is retried. */
    TidewaterException judge(String address, TidewaterException refusal, List<String> members, long now) {
        if (refusal.code().retryable()) {
            return refusal;
        }
        streaks.values().removeIf(streak -> now - streak.lastNanos > MEMORY_NANOS);
        long first = streaks.getOrDefault(address, new Streak(now, now)).firstNanos;
        streaks.put(address, new Streak(first, now));
        return now - first >= DOUBT_NANOS || streaks.keySet().containsAll(members)
                ? refusal
                : new TidewaterException(
                        ErrorCode.UNAVAILABLE, address + " refused the connection: " + refusal.getMessage(), refusal);
    }
}
