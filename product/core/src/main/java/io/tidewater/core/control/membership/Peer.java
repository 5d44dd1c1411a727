package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** What is known of one other node. Times are the loop's monotonic nanoseconds. */
final class Peer {
    private static final int RUNS_REMEMBERED = 4;

    final String address;

    @Nullable
    NodeStatus status;

    /** A run that writes to another store, whatever is copied from there to this one. */
    @Nullable
    String foreignRun;

    boolean dead;
    boolean everReached;
    boolean everCalled;

    /** It is a neighbour on the ring, and is pinged several times a second. */
    boolean watched;

    /** It has answered since it became a neighbour, so it is taken to watch this node too. */
    boolean watching;

    /** Its heartbeat has been read, or could not be. */
    boolean everRead;

    /** When it last answered a ping. */
    long reachedNanos;

    /** When its last ping arrived, or this node last began to expect one. */
    long calledNanos;

    /** When it last answered a ping or sent one. */
    long spokeNanos;

    /** When it last showed any sign of life. */
    long aliveNanos;

    /** Until when others are told that this node found it dead. */
    long accusedUntilNanos;

    long pingedNanos;
    long nextPingNanos;
    long nextReadNanos;
    boolean pinging;

    /** Ticks, not time, so that a pause of this node does not count against the peer. */
    int ticksUnanswered;

    /** How long its last answer took. */
    long answerNanos;

    private long slowAnswerNanos;
    private long slowAnswerStandsUntilNanos;

    /** How much longer than a sound node would it has taken over the calls last passed on to it, and when that was. */
    long relayNanos;

    long relayedAtNanos;

    Waits waits = new Waits();

    boolean reading;

    /** Heartbeats that have moved since it last spoke directly. The first may have been its last before it died. */
    int movedHeartbeats;

    private final LinkedHashMap<String, Long> beatByRun = new LinkedHashMap<>();

    Peer(String address, long now) {
        this.address = address;
        this.reachedNanos = now;
        this.calledNanos = now;
        this.spokeNanos = now;
        this.aliveNanos = now;
        this.accusedUntilNanos = now;
        this.pingedNanos = now;
        this.nextPingNanos = now;
        this.nextReadNanos = now;
        this.slowAnswerStandsUntilNanos = now;
    }

    /** A node that stutters is quick between its pauses, so an answer stands for as long as it took, up to {@code mostNanos}. */
    void answered(long now, long mostNanos) {
        answerNanos = now - pingedNanos;
        if (answerNanos >= slowAnswerNanos || now - slowAnswerStandsUntilNanos >= 0) {
            slowAnswerNanos = answerNanos;
            slowAnswerStandsUntilNanos = now + Math.min(answerNanos, mostNanos);
        }
    }

    /** How long it is taking over pings. */
    long waitAt(long now) {
        long answer = now - slowAnswerStandsUntilNanos < 0 ? slowAnswerNanos : answerNanos;
        return Math.max(answer, pinging ? now - pingedNanos : 0);
    }

    /** Whether pings have ever gone both ways. */
    boolean wasMet() {
        return everReached && everCalled;
    }

    long silenceAt(long now) {
        return now - spokeNanos;
    }

    boolean hasStore() {
        return status == null || status.storeReachable();
    }

    /** Statuses can arrive out of order, by two roads, and from an earlier run of the process. */
    boolean isNews(NodeStatus heard) {
        return heard.beat() > beatByRun.getOrDefault(heard.run(), -1L);
    }

    /** Whether no status of it has been seen, so that the next cannot show that anything has moved. */
    boolean isUnseen() {
        return beatByRun.isEmpty();
    }

    void note(NodeStatus heard) {
        see(heard);
        if (status != null && !status.run().equals(heard.run())) {
            waits = new Waits();
        }
        status = heard;
    }

    /** Makes the status old news, without believing it. */
    void see(NodeStatus heard) {
        beatByRun.putLast(heard.run(), heard.beat());
        if (beatByRun.size() > RUNS_REMEMBERED) {
            beatByRun.pollFirstEntry();
        }
    }
}
