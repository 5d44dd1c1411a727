package io.tidewater.client.http;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the few daemon threads that every client in the process shares. It ends once nobody holds it and it has nothing
 * left to do, so that it keeps no class loader, and the next holder gets a new one. Thread-safe.
 */
final class SharedLoop {
    private static final int MAX_THREADS = 8;
    private static final int BETWEEN_LOOKS_MILLIS = 500;
    private static final ThreadFactory THREADS = new DefaultThreadFactory("tidewater-client", true);
    private static final AtomicInteger TURN = new AtomicInteger();
    private static final List<SharedLoop> ALL = Stream.generate(SharedLoop::new)
            .limit(Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()))
            .toList();

    private volatile @Nullable Loop latest;
    private int holders;
    private boolean looking;

    static SharedLoop next() {
        return ALL.get(Math.floorMod(TURN.getAndIncrement(), ALL.size()));
    }

    /** Parked, not shut down: a loop that has been shut down logs an error for each callback that still comes. */
    static void parkAll() {
        for (SharedLoop each : ALL) {
            if (each.latest != null) {
                each.hold().execute(() -> new Semaphore(0).acquireUninterruptibly());
            }
        }
    }

    /** For a holder, or for code that may be running on it. */
    EventLoop current() {
        return Objects.requireNonNull(latest);
    }

    synchronized EventLoop hold() {
        if (latest == null || latest.isShuttingDown()) {
            latest = new Loop();
        }
        holders++;
        return current();
    }

    synchronized void release() {
        if (--holders == 0 && !looking) {
            lookLater();
        }
    }

    private void lookLater() {
        looking = true;
        current().schedule(this::endIfIdle, BETWEEN_LOOKS_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Other threads give it work only while they hold it, so none can come between this look and the end. */
    private synchronized void endIfIdle() {
        looking = false;
        if (holders > 0) {
            return;
        }
        if (Objects.requireNonNull(latest).isIdle()) {
            current().shutdownGracefully(0, 0, TimeUnit.SECONDS);
        } else {
            lookLater();
        }
    }

    /** It has no group, whose end would start a thread of Netty's that delays the JVM's. */
    private static final class Loop extends SingleThreadIoEventLoop {
        Loop() {
            super(null, THREADS, NioIoHandler.newFactory());
        }

        boolean isIdle() {
            return !hasTasks() && nextScheduledTaskDeadlineNanos() == -1 && getNumOfRegisteredChannels() == 0;
        }
    }
}
