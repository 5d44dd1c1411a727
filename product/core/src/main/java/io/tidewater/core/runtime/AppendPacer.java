package io.tidewater.core.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Decides how long an append may wait for others. Waking a thread, polling a socket and writing to one each cost more than the
 * append itself, so a busy node does each once for many appends. That delays them little, because everything is timed by one
 * <em>beat</em>: all busy logs write on it, and an append would have waited for the next one anyway.
 *
 * <pre>
 * socket --poll--> inbox --look--> log --write--> store --> acknowledgement --flush--> socket
 * </pre>
 *
 * Each step runs on its own thread, and asks here when its next one is due. A node with few appends holds up none of them for more
 * than a few milliseconds. The measurements are in journal/decisions/speed/one-beat.md. Pure.
 */
public final class AppendPacer {
    /** Polls are this far apart while connections are being made, or while the calls come through a few sockets. */
    public static final long POLL_STEP_NANOS = 8_000_000;

    /** Otherwise they are at most this far apart, because a relay hears of acknowledgements only by polling, and a node of pings. */
    private static final long LONGEST_POLL_GAP_NANOS = 17_000_000;

    /** The last poll but one leaves this long for a relay to pass its appends on, so that their owner reads them in the last. */
    private static final long RELAY_LEAD_NANOS = 4_000_000;

    /** Relays send what they have held this long before a write, so that owners have checked it before their last two polls. */
    private static final long RELEASE_LEAD_NANOS = 45_000_000;

    /** The last poll before a write leaves this long for checking rows. */
    private static final long POLL_LEAD_MILLIS = 5;

    /** About 1,500 appends a second. A few clients that make one call after another are never held up. */
    private static final int CROWD_OF_CALLS = 200;

    /** How long an append lies in the inbox before the loop is woken for it. */
    public static final Duration FIRST_LOOK = Duration.ofMillis(3);

    /** While a crowd of appends comes in this time, the loop looks into its inbox this often, and nobody has to wake it. */
    public static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    private static final int CROWD_BETWEEN_LOOKS = 32;

    private static final long ACK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** An append that has taken this long is late. */
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** With this many connections waiting, writing to sockets is the largest part of their thread's work. */
    private static final int CROWD_OF_CONNECTIONS = 32;

    private AppendPacer() {}

    /** Whether a socket thread should poll at intervals, and not be woken for each message. */
    public static boolean pacesPolls(long callsUnderWay) {
        return callsUnderWay >= CROWD_OF_CALLS;
    }

    /**
     * The time to the next poll. Only the last two polls before a write decide which appends it has: a relay reads them in the first, and
     * their owner in the second. The others are spread evenly over the rest of the beat.
     */
    public static long nanosToPoll(Duration beat, long wallMillis) {
        long toLast = nanosToWrite(beat, wallMillis + POLL_LEAD_MILLIS);
        long toRelays = toLast - RELAY_LEAD_NANOS;
        return toRelays <= 0 ? toLast : toRelays / Math.ceilDiv(toRelays, LONGEST_POLL_GAP_NANOS);
    }

    /** How long a relay may hold a batch that it has just read. Its owner would not write it any sooner. */
    public static Duration relayHold(Duration beat, long wallMillis) {
        return Duration.ofNanos(Math.max(0, nanosToWrite(beat, wallMillis) - RELEASE_LEAD_NANOS));
    }

    /** Whether the loop should go on looking into its inbox at intervals. */
    public static boolean pacesLooks(long callsBetweenLooks) {
        return callsBetweenLooks >= CROWD_BETWEEN_LOOKS;
    }

    /**
     * How long a log that writes now must wait before it writes again. Beats are multiples of wall time, so they fall together on every
     * machine whose clock is right.
     */
    public static long nanosToWrite(Duration beat, long wallMillis) {
        long nanos = beat.toNanos();
        return nanos == 0 ? 0 : nanos - Math.floorMod(wallMillis * 1_000_000, nanos);
    }

    /** Whether an acknowledgement may wait for the others of its batch until it {@link #isLate}. Otherwise it waits for {@link #ackHold}. */
    public static boolean holdsAcksUntilLate(long waitedNanos, int busyConnections) {
        return !isLate(waitedNanos) && busyConnections >= CROWD_OF_CONNECTIONS;
    }

    public static boolean isLate(long waitedNanos) {
        return waitedNanos >= LATE_NANOS;
    }

    /** A late acknowledgement is still held for half the time. With no hold, a node that is behind would have more writes to make. */
    public static Duration ackHold(long waitedNanos) {
        return Duration.ofNanos(Math.clamp(LATE_NANOS - waitedNanos, ACK_HOLD_NANOS / 2, ACK_HOLD_NANOS));
    }
}
