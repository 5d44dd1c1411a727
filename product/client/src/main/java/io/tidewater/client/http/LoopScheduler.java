package io.tidewater.client.http;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidewater.api.time.ExecutorScheduler;
import java.util.concurrent.Semaphore;

/** A Netty event loop as a scheduler. */
public final class LoopScheduler extends ExecutorScheduler {
    private final EventLoop loop;

    /** The few daemon threads that every client in the process shares, so that a client has no thread of its own. */
    private static final class Shared {
        private static final int MAX_THREADS = 8;
        static final EventLoopGroup LOOPS = new MultiThreadIoEventLoopGroup(
                Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("tidewater-client", true),
                NioIoHandler.newFactory());
    }

    public LoopScheduler(EventLoop loop) {
        super(loop, LoopScheduler::report);
        this.loop = loop;
    }

    static LoopScheduler shared() {
        return new LoopScheduler(Shared.LOOPS.next());
    }

    /** Parked, not shut down: a loop that has been shut down logs an error for each callback that still comes. */
    static void parkAll() {
        Shared.LOOPS.forEach(loop -> loop.execute(() -> new Semaphore(0).acquireUninterruptibly()));
    }

    EventLoop loop() {
        return loop;
    }

    private static void report(Throwable thrown) {
        Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), thrown);
    }
}
