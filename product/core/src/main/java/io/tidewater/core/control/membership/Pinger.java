package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.control.identity.PeerHandshake;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Pings the peers, and tells the {@link FailureDetector} how each ping ended. A ping carries this node's status, and its answer the
 * peer's, so pings also spread the news of who has which shard. Runs on the loop.
 */
public final class Pinger {
    private final Environment env;
    private final Timing timing;
    private final Peers peers;
    private final FailureDetector detector;
    private final Supplier<NodeStatus> ownStatus;
    private final Scheduler loop;
    private String lastPingFailure = "they do not answer";
    private volatile boolean left;

    Pinger(Environment env, Timing timing, Peers peers, FailureDetector detector, Supplier<NodeStatus> ownStatus) {
        this.env = env;
        this.timing = timing;
        this.peers = peers;
        this.detector = detector;
        this.ownStatus = ownStatus;
        this.loop = env.loop();
    }

    /** Tells every peer this node's status ahead of its next ping: a watcher at once, and the others a few changes at a time. */
    public void announce() {
        boolean stopping = ownStatus.get().draining();
        for (Peer peer : List.copyOf(peers.all())) {
            // Two nodes that are stopping take nothing from each other, so their news can wait for the next tick.
            if (peer.watched && !(stopping && peer.status != null && peer.status.draining())) {
                pingUnlessPinging(peer);
            } else if (!peer.dead) {
                announceTo(peer.address);
            }
        }
    }

    /** Brings the next ping of one peer forward. */
    public void announceTo(String peerAddress) {
        Peer peer = peers.at(peerAddress);
        long soon = peer.pingedNanos + timing.suspicion().toNanos();
        peer.nextPingNanos = soon - peer.nextPingNanos < 0 ? soon : peer.nextPingNanos;
    }

    /** Whether the peer has answered just now. If not it is pinged, so ask again at the next tick. */
    public boolean confirms(String peerAddress) {
        Peer peer = peers.at(peerAddress);
        boolean fresh = peers.reaches(peerAddress)
                && loop.nanoTime() - peer.reachedNanos <= timing.suspicion().toNanos();
        if (!fresh) {
            pingUnlessPinging(peer);
        }
        return fresh;
    }

    /** Called for each peer once a tick. */
    void pingIfDue(Peer peer, long now) {
        if (peer.pinging || peer.ticksUnanswered > 0) {
            peer.ticksUnanswered++;
        }
        if (!peer.pinging && now - peer.nextPingNanos >= 0) {
            ping(peer);
        }
    }

    /** May be called from any thread. */
    void stop() {
        left = true;
    }

    /** Why the last ping to a live peer failed, for an operator. */
    String lastFailure() {
        return lastPingFailure;
    }

    private void pingUnlessPinging(Peer peer) {
        if (peer.pinging) {
            peer.nextPingNanos = loop.nanoTime();
        } else {
            ping(peer);
        }
    }

    /** A prompt peer is pinged at every second tick. That halves the cost of pings, and its own pings arrive in between. */
    private Duration restAfterPing(Peer peer) {
        if (peer.dead) {
            return timing.failureTimeout();
        }
        boolean prompt = peers.reaches(peer.address)
                && peer.answerNanos <= timing.prompt().toNanos();
        return prompt ? timing.tick().multipliedBy(2) : Duration.ZERO;
    }

    private void ping(Peer peer) {
        if (left) {
            // Its port is closing, and each ping would bring it back to life for a moment.
            return;
        }
        peer.pinging = true;
        peer.pingedNanos = loop.nanoTime();
        // Half a tick early, so that a ping that is due at a tick is not put off to the next.
        peer.nextPingNanos = loop.nanoTime()
                + Math.max(
                        peers.pingInterval(peer).toNanos(), restAfterPing(peer).toNanos())
                - timing.tick().toNanos() / 2;
        // Even a late answer shows that there is no cut.
        CompletableFuture<List<Reply>> sent = loop.cancelAfter(
                timing.isolation(), env.transport().send(peer.address, List.of(new Call.Ping(ownStatus.get()))));
        loop.resume(sent).whenComplete((replies, failure) -> {
            peer.pinging = false;
            peer.ticksUnanswered = Math.max(1, peer.ticksUnanswered);
            if (failure != null && !peer.dead) {
                lastPingFailure = sent.isCancelled()
                        ? peer.address + " does not answer"
                        : String.valueOf(TidewaterException.from(failure).getMessage());
            }
            if (failure == null
                    && replies.getFirst() instanceof Reply.Pong pong
                    && pong.status().address().equals(peer.address)) {
                if (peers.isSuspect(peer)) {
                    // When a cut heals, the peer's pings may take a little longer to get through.
                    peer.calledNanos = loop.nanoTime();
                }
                peer.everReached = true;
                peer.answered(loop.nanoTime(), timing.suspicion().toNanos());
                peer.watching = peer.watched;
                peer.reachedNanos = loop.nanoTime();
                detector.heard(pong.status());
            } else if (failure != null
                    && TidewaterException.from(failure) instanceof Transport.ConnectionRefused
                    && peer.movedHeartbeats < 2) {
                // A firewall can refuse too, which shows when the heartbeat goes on moving.
                detector.declareDead(peer, "nothing is listening there");
            } else if (failure != null && TidewaterException.from(failure) instanceof PeerHandshake.Stranger stranger) {
                detector.metStranger(peer, stranger);
            } else if (failure != null
                    && !peer.dead
                    && loop.nanoTime() - peer.reachedNanos
                            < timing.failureTimeout().toNanos()) {
                // A dying process closes its connections one by one, and its port may be the last.
                boolean due = loop.nanoTime() - peer.nextPingNanos >= 0;
                loop.schedule(due ? Duration.ZERO : timing.tick().dividedBy(8), () -> pingUnlessPinging(peer));
            }
        });
    }
}
