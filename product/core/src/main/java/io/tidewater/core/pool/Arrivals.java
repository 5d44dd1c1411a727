package io.tidewater.core.pool;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The rows that a node has just granted, which fill its sockets ahead of every other call. Runs on the loop. */
final class Arrivals {
    /** Rows that take longer are held up at their sender, who must not keep others from being granted. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private record Grant(long number, int bytes, long atNanos) {}

    private final Scheduler loop;
    private final SequencedSet<Grant> oldestFirst = new LinkedHashSet<>();
    private long grants;
    private long bytes;

    Arrivals(Scheduler loop) {
        this.loop = loop;
    }

    /** Gives what to run once the rows have come, or never will. */
    Runnable expect(int rowBytes) {
        var grant = new Grant(grants++, rowBytes, loop.nanoTime());
        oldestFirst.add(grant);
        bytes += rowBytes;
        return () -> forget(grant);
    }

    long bytes() {
        while (!oldestFirst.isEmpty() && loop.nanoTime() - oldestFirst.getFirst().atNanos() > PATIENCE.toNanos()) {
            forget(oldestFirst.getFirst());
        }
        return bytes;
    }

    private void forget(Grant grant) {
        bytes -= oldestFirst.remove(grant) ? grant.bytes() : 0;
    }
}
