package io.tidewater.client.http;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidewater.api.time.Scheduler;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A Netty event loop as a scheduler. */
public final class LoopScheduler implements Scheduler {
    private static final RandomGenerator RANDOM = new SecureRandom();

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

    @Override
    public void execute(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException stopped) {
            // The node's port has closed, and with it every connection that the task could serve.
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        var scheduled = loop.schedule(task, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return RANDOM;
    }
}
