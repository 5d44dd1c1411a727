package io.tidewater.core.shard;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Appends that wait their turn while the node's memory for rows is full. Refused, each would be sent and read again, and
 * luck would decide who gets in. Here they keep their credit, so the queue is bounded and writers slow down evenly.
 * Runs on the loop.
 */
final class MemoryQueue {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(20);

    /** Memory that frees for nobody in this long is stuck, and writers should hear why. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private record Waiting(Sender sender, Runnable append) {}

    private final Scheduler loop;
    private final BooleanSupplier isFull;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long movedNanos;
    private boolean stuck;

    MemoryQueue(Scheduler loop, BooleanSupplier isFull) {
        this.loop = loop;
        this.isFull = isFull;
    }

    /** Whether an append that arrives now has to be {@linkplain #add added}. */
    boolean isInTheWay() {
        if (!waiting.isEmpty()) {
            return true;
        }
        boolean full = isFull.getAsBoolean();
        stuck &= full;
        return full && !stuck;
    }

    /** Runs the append in its turn, once there is room, or once it is clear that it will have to be refused. */
    void add(Sender sender, Runnable append) {
        if (waiting.isEmpty()) {
            movedNanos = loop.nanoTime();
            loop.schedule(LOOK_AGAIN, this::look);
        }
        waiting.add(new Waiting(sender, append));
    }

    private void look() {
        long now = loop.nanoTime();
        while (hasNext() && !isFull.getAsBoolean()) {
            movedNanos = now;
            waiting.remove().append().run();
        }
        stuck = now - movedNanos > PATIENCE.toNanos();
        while (stuck && hasNext()) {
            waiting.remove().append().run();
        }
        if (!waiting.isEmpty()) {
            loop.schedule(LOOK_AGAIN, this::look);
        }
    }

    /** A sender that has left has its credit back and sends again, so its copies would pile up here without bound. */
    private boolean hasNext() {
        while (!waiting.isEmpty() && waiting.element().sender().hasLeft()) {
            waiting.remove();
        }
        return !waiting.isEmpty();
    }
}
