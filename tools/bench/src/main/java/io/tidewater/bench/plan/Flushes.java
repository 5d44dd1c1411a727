package io.tidewater.bench.plan;

/** When one job flushes: every {@code everyMicros} from {@code firstMicros}, and once more at {@code endMicros}. */
public record Flushes(long firstMicros, long everyMicros, long endMicros) {
    public int count() {
        return firstAtOrAfter(endMicros) + 1;
    }

    public long timeOf(int flush) {
        return Math.min(firstMicros + flush * everyMicros, endMicros);
    }

    /** {@link #count()} when the time is past the end. */
    public int firstAtOrAfter(long micros) {
        return micros > endMicros ? count() : (int) Math.max(0, Math.ceilDiv(micros - firstMicros, everyMicros));
    }
}
