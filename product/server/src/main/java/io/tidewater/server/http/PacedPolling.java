package io.tidewater.server.http;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has an event loop of a crowded node look at its sockets at intervals, and not be woken for each message. Waking with
 * cold caches costs about as much as serving an append, which then waits for its log object anyway. A task, such as a
 * reply to send, ends the pause. See journal/decisions/speed/steady-cpu.md.
 */
final class PacedPolling implements IoHandler {
    private static final long INTERVAL_NANOS = 8_000_000;

    /** About 1,500 appends a second. A few clients that make one call after another are never held up. */
    private static final int CROWD = 200;

    private final IoHandler sockets;
    private final LongSupplier callsUnderWay;
    private final LongSupplier nanoTime;
    private final LongConsumer parkNanos;
    private volatile @Nullable Thread loop;
    private long dueNanos;

    PacedPolling(IoHandler sockets, LongSupplier callsUnderWay) {
        this(sockets, callsUnderWay, System::nanoTime, LockSupport::parkNanos);
    }

    PacedPolling(IoHandler sockets, LongSupplier callsUnderWay, LongSupplier nanoTime, LongConsumer parkNanos) {
        this.sockets = sockets;
        this.callsUnderWay = callsUnderWay;
        this.nanoTime = nanoTime;
        this.parkNanos = parkNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (context.canBlock() && callsUnderWay.getAsLong() >= CROWD) {
            parkNanos.accept(dueNanos - nanoTime.getAsLong());
        }
        // Each loop has its own beat. On a shared one, what a relay sends would always just miss its owner's poll.
        long now = nanoTime.getAsLong();
        dueNanos = now + INTERVAL_NANOS - Math.floorMod(now - dueNanos, INTERVAL_NANOS);
        return sockets.run(context);
    }

    @Override
    public void wakeup() {
        sockets.wakeup();
        LockSupport.unpark(loop);
    }

    @Override
    public void initialize() {
        loop = Thread.currentThread();
        dueNanos = nanoTime.getAsLong();
        sockets.initialize();
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }
}
