package io.tidewater.core.pool;

import io.tidewater.core.runtime.Turn;

/**
 * Limits how many bytes a flood may have on their way through a node whose threads cannot keep up. Every append passes the same
 * queues, so a quiet table's append waits for all of those bytes, and memory alone would allow several seconds' worth. The window
 * shrinks while tasks queue for the node's threads, and grows while they do not. Runs on the loop.
 */
final class FloodWindow {
    private static final long LEAST_BYTES = 2L * Turn.BYTES;
    private static final double SHRINKING = 0.8;
    private static final double GROWTH = 1.1;

    /** The window is forgotten after so many ticks in which no task queued and no flood was held back. */
    private static final int TICKS_TO_LINGER = 20;

    /** How much of its lead or its arrears either side can carry over. */
    private static final long MOST_BALANCE = 16L * Turn.BYTES;

    private long windowBytes = LEAST_BYTES;

    /** What quiet tables have lately been let in, less what the flood has. */
    private long balance;

    private int ticksLeft;
    private int quietTicksLeft;
    private boolean hasHeldBack;

    /** @param queueing whether tasks have just had to wait for the node's loop or its sockets' threads */
    void tick(boolean queueing) {
        if (ticksLeft == 0) {
            windowBytes = LEAST_BYTES;
            balance = MOST_BALANCE;
        } else if (queueing || hasHeldBack) {
            windowBytes = Math.max(LEAST_BYTES, (long) (windowBytes * (queueing ? SHRINKING : GROWTH)));
        }
        ticksLeft = queueing || hasHeldBack ? TICKS_TO_LINGER : Math.max(0, ticksLeft - 1);
        quietTicksLeft = Math.max(0, quietTicksLeft - 1);
        hasHeldBack = false;
    }

    /** Whether appends must be counted. */
    boolean isOn() {
        return ticksLeft > 0;
    }

    void letIn(long bytes, boolean ofFlood) {
        balance = Math.clamp(balance + (ofFlood ? -bytes : bytes), -Turn.BYTES, MOST_BALANCE);
        quietTicksLeft = ofFlood ? quietTicksLeft : TICKS_TO_LINGER;
    }

    /**
     * Whether the busiest tables must wait. They never do for nobody's sake, and they always get as much as all the others together,
     * so a hot table beside a burst or a takeover is not held back.
     */
    boolean isFull(long bytesOnTheirWay) {
        return isOn() && quietTicksLeft > 0 && balance < 0 && bytesOnTheirWay > windowBytes;
    }

    void heldBack() {
        hasHeldBack = true;
    }
}
