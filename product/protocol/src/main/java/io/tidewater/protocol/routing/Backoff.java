package io.tidewater.protocol.routing;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Pauses that double from {@code firstMillis} up to {@code capMillis}, each drawn from the upper half of its range. */
public record Backoff(long firstMillis, long capMillis) {
    /** Between attempts at one call or one node. A new owner ends the pause early, so the cap costs no failover time. */
    public static final Backoff RETRY = new Backoff(100, 2_000);

    /** The pause after {@code failures} failures in a row, counting from 1. */
    public Duration after(int failures, RandomGenerator random) {
        long ceiling = Math.min(capMillis, firstMillis << Math.min(failures - 1, 20));
        return jittered(ceiling / 2, random);
    }

    /** Between once and twice {@code millis}. */
    static Duration jittered(long millis, RandomGenerator random) {
        return Duration.ofMillis(millis + random.nextLong(millis + 1));
    }
}
