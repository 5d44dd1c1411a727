package io.tidewater.server.http;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Has an event loop of a crowded node look at its sockets at intervals, and not be woken for each request. Waking costs
 * about as much as serving an append, which then waits for its log object anyway.
 */
final class PacedPolling implements IoHandler {
    private static final long INTERVAL_NANOS = 2_000_000;

    /** About 1,500 appends a second. A few clients that send one request after another are never held up. */
    private static final int CROWD = 200;

    private final IoHandler sockets;
    private final IntSupplier requestsUnderWay;
    private final LongSupplier nanoTime;
    private final LongConsumer parkNanos;
    private long polledNanos;

    PacedPolling(IoHandler sockets, IntSupplier requestsUnderWay) {
        this(sockets, requestsUnderWay, System::nanoTime, LockSupport::parkNanos);
    }

    PacedPolling(IoHandler sockets, IntSupplier requestsUnderWay, LongSupplier nanoTime, LongConsumer parkNanos) {
        this.sockets = sockets;
        this.requestsUnderWay = requestsUnderWay;
        this.nanoTime = nanoTime;
        this.parkNanos = parkNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (context.canBlock() && requestsUnderWay.getAsInt() >= CROWD) {
            parkNanos.accept(polledNanos + INTERVAL_NANOS - nanoTime.getAsLong());
        }
        polledNanos = nanoTime.getAsLong();
        return sockets.run(context);
    }

    @Override
    public void initialize() {
        polledNanos = nanoTime.getAsLong();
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
    public void wakeup() {
        sockets.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }
}
