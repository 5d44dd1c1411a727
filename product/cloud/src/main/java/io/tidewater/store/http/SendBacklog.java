package io.tidewater.store.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Tells whether a process's link to the store is full, without knowing its rate. A link with room takes a file's bytes within a few
 * milliseconds. So the link counts as full while many uploads still have bytes in their sockets well after they began, and for a while
 * after log writes often have. How soon the store answers, and how soon busy cores see that answer, make no difference. Thread-safe.
 */
final class SendBacklog {
    /** Is told of each upload that has just begun, on its channel's loop. */
    interface Follower {
        void follow(Channel channel, int bodyBytes, BooleanSupplier goesOn);
    }

    /** The kernel's first window holds a smaller body whole. */
    private static final int LEAST_BYTES = 32 << 10;

    /** One connection sends over a megabyte in this time. */
    private static final long LOOK_MILLIS = 20;

    /** A few large objects take long on any link. */
    private static final int MANY = 8;

    /** A full link drains for a moment whenever its senders hold back. */
    private static final long REMEMBER_NANOS = Duration.ofMillis(125).toNanos();

    /** A sound connection sends this much within {@link #LOOK_MILLIS}. */
    private static final long BYTES_A_LOOK = 1 << 20;

    /** About four seconds of a busy node's log writes, so that a burst alone does not make {@link #OFTEN}. */
    private static final double WRITES_REMEMBERED = 128;

    private static final double OFTEN = 0.25;

    /** A node answers a full link by halving its log writes, which hides the cause. */
    private static final long REMEMBER_LOGS_NANOS = Duration.ofMinutes(1).toNanos();

    private final AtomicInteger backedUp = new AtomicInteger();
    private volatile long fullNanos = System.nanoTime() - REMEMBER_NANOS;
    private volatile long logsHeldUpNanos = System.nanoTime() - REMEMBER_LOGS_NANOS;
    private double shareHeldUp;

    boolean isLinkFull() {
        long now = System.nanoTime();
        return now - fullNanos < REMEMBER_NANOS || now - logsHeldUpNanos < REMEMBER_LOGS_NANOS;
    }

    /** Like {@link #follow}, for a log write. A node has too few of those under way to make {@link #MANY}. */
    void followLogWrite(Channel channel, int bodyBytes, BooleanSupplier goesOn) {
        follow(channel, bodyBytes, goesOn);
        if (bodyBytes >= LEAST_BYTES) {
            Runnable look = () -> noteLogWrite(isBackedUp(channel, goesOn));
            long millis = Math.max(LOOK_MILLIS, LOOK_MILLIS * bodyBytes / BYTES_A_LOOK);
            channel.eventLoop().schedule(look, millis, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void noteLogWrite(boolean heldUp) {
        shareHeldUp += ((heldUp ? 1 : 0) - shareHeldUp) / WRITES_REMEMBERED;
        if (heldUp && shareHeldUp >= OFTEN) {
            logsHeldUpNanos = System.nanoTime();
        }
    }

    /** Follows an upload that has just begun, for as long as it {@code goesOn}. Only on the channel's loop. */
    void follow(Channel channel, int bodyBytes, BooleanSupplier goesOn) {
        if (bodyBytes >= LEAST_BYTES) {
            lookLater(channel, goesOn, 0);
        }
    }

    private void lookLater(Channel channel, BooleanSupplier goesOn, int counted) {
        Runnable look = () -> {
            int counts = isBackedUp(channel, goesOn) ? 1 : 0;
            if (backedUp.addAndGet(counts - counted) >= MANY) {
                fullNanos = System.nanoTime();
            }
            if (counts > 0) {
                lookLater(channel, goesOn, counts);
            }
        };
        channel.eventLoop().schedule(look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static boolean isBackedUp(Channel channel, BooleanSupplier goesOn) {
        return goesOn.getAsBoolean() && unsentBytes(channel) >= LEAST_BYTES;
    }

    /** What the kernel has refused, and on Linux what it has taken and the peer has not acknowledged. */
    private static long unsentBytes(Channel channel) {
        ChannelOutboundBuffer refused = channel.unsafe().outboundBuffer();
        if (refused == null || !channel.isActive()) {
            return 0;
        }
        return refused.totalPendingWriteBytes()
                + (channel instanceof EpollSocketChannel socket ? unacknowledgedBytes(socket) : 0);
    }

    /**
     * A peer may put off acknowledging a lone last segment for 40 ms, to do so with its answer. That says nothing of the link, and where
     * packets are large, such a segment has up to 64 kB.
     */
    private static int unacknowledgedBytes(EpollSocketChannel socket) {
        int bytes = Kernel.queuedBytes(socket.fd().intValue());
        return bytes >= LEAST_BYTES && bytes <= socket.tcpInfo().sndMss() ? 0 : bytes;
    }

    /** A class of its own, so that only a program that uploads links the call. */
    private static final class Kernel {
        private static final long SIOCOUTQ = 0x5411;

        private static final MethodHandle IOCTL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                        Linker.Option.firstVariadicArg(2),
                        Linker.Option.critical(true));

        /** Zero in a sandbox that does not say. */
        static int queuedBytes(int socket) {
            int[] bytes = new int[1];
            try {
                return (int) IOCTL.invokeExact(socket, SIOCOUTQ, MemorySegment.ofArray(bytes)) == 0 ? bytes[0] : 0;
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
