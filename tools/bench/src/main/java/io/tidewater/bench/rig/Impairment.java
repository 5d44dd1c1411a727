package io.tidewater.bench.rig;

import io.tidewater.bench.workload.Fault.Details.Link;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** What one fault does to one direction of a link, whose connections share its rate. Thread-safe. */
final class Impairment {
    static final int PIECE_BYTES = 16 << 10;

    /** Bytes that follow more closely than this are of the same message, which is delayed only once. */
    static final long MESSAGE_GAP_NANOS = 10_000_000;

    /** TCP's, which doubles with each loss in a row. */
    private static final long RETRANSMISSION_NANOS = 200_000_000;

    private final Link link;
    private final SplittableRandom random = new SplittableRandom(1);
    private final CountDownLatch ended = new CountDownLatch(1);
    private long freeAtNanos = System.nanoTime();

    Impairment(Link link) {
        this.link = link;
    }

    /** Returns when the piece would be through. One that waits for a retransmission goes on waiting after the fault. */
    void holdUp(int bytes, long quietNanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(waitNanos(bytes, quietNanos, System.nanoTime()));
        if (link.down()) {
            ended.await();
        }
    }

    synchronized long waitNanos(int bytes, long quietNanos, long nowNanos) {
        freeAtNanos = Math.max(freeAtNanos, nowNanos) + (long) (bytes * 1e9 / link.bytesPerSecond());
        double wait = freeAtNanos - nowNanos + (quietNanos < MESSAGE_GAP_NANOS ? 0 : link.delayMicros() * 1e3);
        for (double timeout = RETRANSMISSION_NANOS; random.nextDouble() < link.loss(); timeout *= 2) {
            wait += timeout;
        }
        return (long) wait;
    }

    void end() {
        ended.countDown();
    }
}
