package io.tidewater.core.control.membership;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** How long something has been keeping this node waiting, sampled once a tick. Runs on the loop. */
public final class Waits {

    /** Five seconds by default. Three quarters of them must be bad before a node is judged, which outlasts a passing stall. */
    private static final int TICKS = 50;

    private final long[] millis = new long[TICKS];
    private int next;
    private long low;
    private long high;

    /**
     * Notes one wait.
     *
     * @param ticks how many the sample stands for. A node that is slow itself misses some, and must not judge later for that
     */
    public void sample(long nanos, long ticks) {
        long value = nanos / 1_000_000;
        boolean changed = false;
        for (long tick = 0; tick < ticks; tick++) {
            next = (next + 1) % TICKS;
            changed |= millis[next] != value;
            millis[next] = value;
        }
        if (changed) {
            long[] sorted = millis.clone();
            Arrays.sort(sorted);
            low = sorted[TICKS / 4 - 1];
            high = sorted[TICKS - TICKS / 4];
        }
    }

    /** The median, or the lower of two. */
    public static <T extends Comparable<T>> T middle(Stream<T> values, T ifNone) {
        List<T> sorted = values.sorted().toList();
        return sorted.isEmpty() ? ifNone : sorted.get((sorted.size() - 1) / 2);
    }

    /** The lower quartile. */
    public long lowMillis() {
        return low;
    }

    /** The upper quartile. */
    public long highMillis() {
        return high;
    }
}
