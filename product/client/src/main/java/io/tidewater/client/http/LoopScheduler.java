package io.tidewater.client.http;

import io.netty.channel.EventLoop;
import io.tidewater.api.time.Scheduler;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A Netty event loop as a scheduler. */
public final class LoopScheduler implements Scheduler {
    private static final RandomGenerator RANDOM = new SecureRandom();

    private final Supplier<EventLoop> loop;
    private final @Nullable SharedLoop shared;
    private final AtomicBoolean holds = new AtomicBoolean();

    public LoopScheduler(EventLoop loop) {
        this.loop = () -> loop;
        this.shared = null;
    }

    /** On a thread that clients share. It works whether or not it holds that thread. */
    LoopScheduler() {
        this.shared = SharedLoop.next();
        this.loop = shared::current;
    }

    /** Keeps a shared thread from ending until {@link #release}. */
    void hold() {
        if (shared != null) {
            shared.hold();
            holds.set(true);
        }
    }

    void release() {
        if (shared != null && holds.getAndSet(false)) {
            shared.release();
        }
    }

    /** For code that may be running on it. */
    EventLoop loop() {
        return loop.get();
    }

    @Override
    public void execute(Runnable task) {
        if (shared == null || holds.get()) {
            try {
                loop().execute(task);
                return;
            } catch (RejectedExecutionException stopped) {
                // A node's port has closed, and with it every connection that the task could serve.
            }
        }
        if (shared != null) {
            EventLoop held = shared.hold();
            try {
                held.execute(task);
            } finally {
                shared.release();
            }
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        if (shared == null || (holds.get() && loop().inEventLoop())) {
            return scheduleOn(loop(), delay, task);
        }
        EventLoop held = shared.hold();
        try {
            return scheduleOn(held, delay, task);
        } finally {
            shared.release();
        }
    }

    private static Timer scheduleOn(EventLoop loop, Duration delay, Runnable task) {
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
