package io.tidewater.simulator.world;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One direction of a link. The transfers on it take turns by the piece, so each gets an equal share of its bandwidth. */
public final class Wire {
    static final long UNLIMITED = Long.MAX_VALUE;

    private static final int PACKET_BYTES = 1500;
    private static final int PIECES_A_SECOND = 500;
    private static final Duration FIRST_RETRANSMISSION = Duration.ofMillis(200);

    private final World world;
    private final long usualBytesPerSecond;
    private long bytesPerSecond;
    private double lossRate;
    private long freeAtNanos;
    private long carriedBytes;

    /** Both directions, as the host or the bucket at the link's end sees them. */
    public record Pair(Wire out, Wire in) {
        Pair(World world, long bytesPerSecond) {
            this(new Wire(world, bytesPerSecond), new Wire(world, bytesPerSecond));
        }

        public void narrowTo(long bytesPerSecond) {
            out.bytesPerSecond = bytesPerSecond;
            in.bytesPerSecond = bytesPerSecond;
        }

        /** This share of packets waits for a retransmission, which takes twice as long after each loss in a row. */
        public void lose(double share) {
            out.lossRate = share;
            in.lossRate = share;
        }

        public void heal() {
            narrowTo(out.usualBytesPerSecond);
            lose(0);
        }
    }

    private Wire(World world, long bytesPerSecond) {
        this.world = world;
        this.usualBytesPerSecond = bytesPerSecond;
        this.bytesPerSecond = bytesPerSecond;
    }

    public long carriedBytes() {
        return carriedBytes;
    }

    /** Whether eight or more transfers are taking turns on it. */
    boolean isFull() {
        return bytesPerSecond != UNLIMITED && freeAtNanos - world.nowNanos() > 7_000_000_000L / PIECES_A_SECOND;
    }

    boolean isLimited() {
        return bytesPerSecond != UNLIMITED || lossRate > 0;
    }

    /**
     * Moves bytes over this wire and the next, at once if neither is limited.
     *
     * @param goesOn is asked after each piece, and gives the transfer up by saying no
     */
    void carry(Wire next, long bytes, BooleanSupplier goesOn, Runnable arrival) {
        if (bytes == 0 || !(isLimited() || next.isLimited())) {
            List.of(this, next).forEach(wire -> wire.carriedBytes += bytes);
            arrival.run();
            return;
        }
        long piece = Math.min(bytes, Math.min(pieceBytes(), next.pieceBytes()));
        world.after(Duration.ofNanos(Math.max(reserve(piece), next.reserve(piece))), () -> {
            if (goesOn.getAsBoolean()) {
                carry(next, bytes - piece, goesOn, arrival);
            }
        });
    }

    private long pieceBytes() {
        return lossRate > 0 ? PACKET_BYTES : Math.max(PACKET_BYTES, bytesPerSecond / PIECES_A_SECOND);
    }

    /** Gives the nanoseconds until the piece is through. */
    private long reserve(long bytes) {
        carriedBytes += bytes;
        freeAtNanos = Math.max(freeAtNanos, world.nowNanos()) + (long) (bytes * 1e9 / bytesPerSecond);
        long wait = freeAtNanos - world.nowNanos();
        for (long timeout = FIRST_RETRANSMISSION.toNanos(); world.dice().chance(lossRate); timeout *= 2) {
            wait += timeout;
        }
        return wait;
    }
}
