package io.tidewater.core.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The second or two of a burst or a takeover, in which work that nobody waits for stands back. Pressure that lasts is
 * simply the node's load, so a rush is paid for from an allowance that only other times refill. Runs on the loop.
 */
public final class Rush {
    /** A node is in a rush for a fifth of its time at most. */
    private static final int REFILL_DIVISOR = 4;

    private final long longestNanos;
    private final List<Consumer<Boolean>> listeners = new ArrayList<>();
    private long leftNanos;
    private long observedNanos;
    private boolean on;

    public Rush(Duration longest, long nowNanos) {
        this.longestNanos = longest.toNanos();
        this.leftNanos = longestNanos;
        this.observedNanos = nowNanos;
    }

    /** The listener is told true as each rush begins, and false as it ends. */
    public void onChange(Consumer<Boolean> listener) {
        listeners.add(listener);
    }

    /** To be called at short intervals. */
    public void observe(boolean pressed, long nowNanos) {
        long elapsed = nowNanos - observedNanos;
        observedNanos = nowNanos;
        leftNanos = Math.clamp(leftNanos + (on ? -elapsed : elapsed / REFILL_DIVISOR), -longestNanos, longestNanos);
        if (on != (pressed && leftNanos > 0)) {
            on = !on;
            listeners.forEach(listener -> listener.accept(on));
        }
    }

    boolean isOn() {
        return on;
    }
}
