package io.tidewater.protocol.routing;

import io.tidewater.api.time.Scheduler;
import java.util.UUID;

/** Ids that are drawn before a call's first attempt, so that a node can tell a repeat from a rival. */
public final class Ids {
    private Ids() {}

    /** A version 4 UUID, from the scheduler's randomness so that a simulation repeats. */
    public static String draw(Scheduler scheduler) {
        long high = (scheduler.random().nextLong() & ~0xf000L) | 0x4000L;
        long low = (scheduler.random().nextLong() >>> 2) | Long.MIN_VALUE;
        return new UUID(high, low).toString();
    }
}
