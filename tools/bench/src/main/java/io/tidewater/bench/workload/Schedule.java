package io.tidewater.bench.workload;

/** Firings at {@code atMicros} and then every {@code everyMicros}, already cut off at the workload's end. */
public record Schedule(long atMicros, long everyMicros, int firings) {
    public long timeOf(int firing) {
        return atMicros + firing * everyMicros;
    }
}
