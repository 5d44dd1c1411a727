package io.tidewater.server.http;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.tidewater.core.runtime.AppendPacer;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has an event loop of a crowded node look at its sockets at intervals, and not be woken for each message. {@link AppendPacer} chooses
 * the intervals. A task, such as a reply to send, runs at once.
 */
final class PacedPolling implements IoHandler {
    private static final long STEP_NANOS = AppendPacer.POLL_STEP_NANOS;

    /** A poll reads only so much of each socket, so rare ones would throttle a crowd that comes through a few. */
    private static final double MANY_SOCKETS = 3;

    /** A new connection has several round trips to make, and those of a burst take longer. */
    private static final long HASTE_FOR_EACH_NANOS = 100_000_000;

    private static final long MOST_HASTE_NANOS = 2_000_000_000;

    /** @param beat how often busy logs are written */
    record Load(LongSupplier callsUnderWay, Duration beat) {}

    private final IoHandler sockets;
    private final Supplier<Load> load;
    private final LongSupplier nanoTime;
    private final LongSupplier wallMillis;
    private final LongConsumer parkNanos;
    private volatile @Nullable Thread loop;
    private long dueNanos;
    private long hasteEndsNanos;
    private double socketsAPoll;

    PacedPolling(IoHandler sockets, Supplier<Load> load) {
        this(sockets, load, System::nanoTime, System::currentTimeMillis, LockSupport::parkNanos);
    }

    PacedPolling(
            IoHandler sockets,
            Supplier<Load> load,
            LongSupplier nanoTime,
            LongSupplier wallMillis,
            LongConsumer parkNanos) {
        this.sockets = sockets;
        this.load = load;
        this.nanoTime = nanoTime;
        this.wallMillis = wallMillis;
        this.parkNanos = parkNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (AppendPacer.pacesPolls(load.get().callsUnderWay().getAsLong())) {
            if (context.canBlock()) {
                parkNanos.accept(dueNanos - nanoTime.getAsLong());
            }
            if (dueNanos - nanoTime.getAsLong() > 0) {
                return 0;
            }
        }
        long now = nanoTime.getAsLong();
        dueNanos = now
                + (socketsAPoll >= MANY_SOCKETS && now - hasteEndsNanos >= 0
                        ? AppendPacer.nanosToPoll(load.get().beat(), wallMillis.getAsLong())
                        : STEP_NANOS - Math.floorMod(now - dueNanos, STEP_NANOS));
        int served = sockets.run(context);
        socketsAPoll += (served - socketsAPoll) / 16;
        return served;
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
        hasteEndsNanos = dueNanos;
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
        long now = nanoTime.getAsLong();
        hasteEndsNanos = now + Math.min(Math.max(0, hasteEndsNanos - now) + HASTE_FOR_EACH_NANOS, MOST_HASTE_NANOS);
        dueNanos = now + Math.min(dueNanos - now, STEP_NANOS);
        return sockets.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }
}
