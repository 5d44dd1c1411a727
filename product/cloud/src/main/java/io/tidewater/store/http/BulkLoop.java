package io.tidewater.store.http;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop for uploads and large reads. While many requests are under way it works in rounds a few milliseconds apart, and not as
 * each request or answer comes. A thread that wakes for one request spends most of its time on the waking itself, and on fetching code
 * that other threads have pushed out of the core's caches. A lone request never waits for a round.
 */
final class BulkLoop extends SingleThreadIoEventLoop {
    /** About a twentieth of a round trip to the store. */
    private static final long ROUND_NANOS = Duration.ofMillis(2).toNanos();

    /** With so many under way, an answer comes about every millisecond. */
    private static final int MANY = 48;

    private int underWay;
    private long roundNanos = System.nanoTime();

    BulkLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory io) {
        super(group, threads, io);
    }

    /** Counts requests that have been sent or, with a negative number, that have ended. Only on the loop. */
    void count(int requests) {
        underWay += requests;
    }

    @Override
    protected int runIo() {
        // A large body leaves a task for its next slice, so it goes on at once.
        if (underWay >= MANY && !hasTasks()) {
            LockSupport.parkNanos(roundNanos + ROUND_NANOS - System.nanoTime());
            roundNanos = System.nanoTime();
        }
        return super.runIo();
    }
}
