package io.tidewater.core.runtime;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Counts the times that a node has stood still for long enough that an operator could take it for stopped. Runs on the loop. */
public final class Pauses {
    private static final Duration SHORTEST = Duration.ofSeconds(2);

    private final Scheduler loop;
    private @Nullable Long ranNanos;
    private int count;

    public Pauses(Scheduler loop) {
        this.loop = loop;
    }

    /** To be called several times a second. */
    public void tick() {
        long now = loop.nanoTime();
        if (ranNanos != null && now - ranNanos >= SHORTEST.toNanos()) {
            count++;
        }
        ranNanos = now;
    }

    /** Includes one that has only just ended. */
    public int count() {
        tick();
        return count;
    }
}
