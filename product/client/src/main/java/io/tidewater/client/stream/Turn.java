package io.tidewater.client.stream;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A writer's place among those that this JVM has opened on one stream. Thread-safe. */
final class Turn {
    private static final AtomicLong OPENED = new AtomicLong();

    /** A stream's name is interned, so it stays here for as long as any of its writers lives. */
    private static final Map<String, Long> NEWEST_TAKEN = Collections.synchronizedMap(new WeakHashMap<>());

    private final long number = OPENED.incrementAndGet();
    private final String stream;
    private volatile boolean taken;

    Turn(String stream) {
        this.stream = stream.intern();
    }

    /** The application has asked this writer where to resume. */
    void take() {
        if (!taken) {
            taken = true;
            NEWEST_TAKEN.merge(stream, number, Math::max);
        }
    }

    /** Whether it has asked a later one, as a watchdog does that replaces a slow worker. */
    boolean isPassed() {
        return NEWEST_TAKEN.getOrDefault(stream, 0L) > number;
    }
}
