package io.tidewater.client.routing;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When a {@link Router} acts. None of these decides whether a call succeeds, except {@code connectTimeout}.
 *
 * @param doubtAfter how long a request may go unanswered before another node is asked who owns its shard
 * @param requestTimeout how long a request may go unanswered, beyond any wait that it asks for, before it is sent again
 * @param appendLinger how long an append waits for others to share its request
 * @param connectTimeout fails calls when no node has ever answered for this long; absent to keep trying
 */
public record RouterOptions(
        Duration doubtAfter,
        Duration requestTimeout,
        Duration appendLinger,
        @Nullable Duration connectTimeout) {
    /** Doubt begins well past a healthy append's p99, and before the other nodes can have replaced a frozen owner. */
    public static RouterOptions defaults() {
        return new RouterOptions(Duration.ofMillis(700), Duration.ofSeconds(10), Duration.ZERO, null);
    }

    public RouterOptions withAppendLinger(Duration linger) {
        return new RouterOptions(doubtAfter, requestTimeout, linger, connectTimeout);
    }

    public RouterOptions withConnectTimeout(@Nullable Duration timeout) {
        return new RouterOptions(doubtAfter, requestTimeout, appendLinger, timeout);
    }
}
