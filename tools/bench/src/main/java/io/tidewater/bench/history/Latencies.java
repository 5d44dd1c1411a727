package io.tidewater.bench.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** A distribution of waits, to within 0.1%. Not thread-safe. */
public final class Latencies {
    private final Histogram micros;

    /** The figures that a report shows, in milliseconds. */
    public record Summary(long count, double p50, double p99, double max) {}

    public Latencies() {
        this(3);
    }

    private Latencies(int significantDigits) {
        micros = new Histogram(significantDigits);
    }

    /** To within 1%, in an eighth of the memory. */
    public static Latencies rough() {
        return new Latencies(2);
    }

    public void add(long waitMicros) {
        micros.recordValue(Math.max(0, waitMicros));
    }

    public void addEncoded(byte[] encoded) {
        micros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
    }

    public byte[] encode() {
        byte[] bytes = new byte[micros.getNeededByteBufferCapacity()];
        return Arrays.copyOf(bytes, micros.encodeIntoByteBuffer(ByteBuffer.wrap(bytes)));
    }

    public Summary summary() {
        return new Summary(
                micros.getTotalCount(),
                millis(micros.getValueAtPercentile(50)),
                millis(micros.getValueAtPercentile(99)),
                millis(micros.getMaxValue()));
    }

    public static double millis(long micros) {
        return Math.round(micros / 100.0) / 10.0;
    }
}
