package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.control.identity.Heartbeats;
import io.tidewater.core.control.identity.PeerHandshake;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Timing;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which peers are dead. A peer is dead when nothing, or a stranger, listens at its address, or when it is silent and its
 * heartbeat in the store is seen not to move. So two nodes that are only cut off from each other do not take each other's shards.
 * Runs on the loop.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private static final int ACCUSERS = 2;

    private final String address;
    private final Scheduler loop;
    private final Timing timing;
    private final Peers peers;
    private final OwnDelay delay;
    private final Heartbeats heartbeats;
    private final HighWaterMarks highWater;
    private final Runnable onChange;

    FailureDetector(
            String address,
            Scheduler loop,
            Timing timing,
            Peers peers,
            OwnDelay delay,
            Heartbeats heartbeats,
            HighWaterMarks highWater,
            Runnable onChange) {
        this.address = address;
        this.loop = loop;
        this.timing = timing;
        this.peers = peers;
        this.delay = delay;
        this.heartbeats = heartbeats;
        this.highWater = highWater;
        this.onChange = onChange;
    }

    /** The same as {@link #heard}, on a connection that the peer opened, which shows that this node can be reached. */
    public void pingedBy(NodeStatus status) {
        heard(status);
        Peer peer = peers.find(status.address());
        if (peer != null) {
            peer.everCalled = true;
            peer.calledNanos = loop.nanoTime();
        }
    }

    /** A peer that is trusted has spoken directly. */
    public void heard(NodeStatus status) {
        if (!status.address().equals(address)) {
            Peer peer = peers.at(status.address());
            peer.spokeNanos = loop.nanoTime();
            peer.movedHeartbeats = 0;
            peer.foreignRun = null;
            peer.ticksUnanswered = 0;
            hear(peer, status);
        }
    }

    /** Reads the peer's heartbeat if its pings have left a doubt, and the last reading is old enough. */
    void readHeartbeatIfDue(Peer peer, long now, int farSuspects) {
        if ((peers.isSuspect(peer) || Peers.lacksLastWord(peer)) && !peer.reading && now - peer.nextReadNanos >= 0) {
            readHeartbeat(peer, farSuspects);
        }
    }

    /**
     * A node that is slow, or does not watch a peer, takes seconds longer to find it dead than those that are already sending
     * jobs to its standbys. So it takes the word of two others, if it has no sign of life from that peer either.
     */
    void followAccusations(Consumer<String> pingSoon) {
        List<NodeStatus> live = peers.live();
        List<String> accused = live.stream()
                .flatMap(node -> Stream.ofNullable(node.report()))
                .flatMap(report -> report.dead().stream())
                .toList();
        for (NodeStatus node : live) {
            if (Collections.frequency(accused, node.run()) >= Math.clamp(live.size() - 1, 1, ACCUSERS)) {
                Peer peer = peers.at(node.address());
                pingSoon.accept(peer.address);
                if (peers.isLate(peer.address)
                        && delay.lastTickNanos() - peer.aliveNanos
                                > timing.failureTimeout().toNanos()) {
                    countAsDead(peer, "it is silent, and others have found it dead");
                }
            }
        }
    }

    void metStranger(Peer peer, PeerHandshake.Stranger stranger) {
        if (stranger.copiedRun != null) {
            peer.foreignRun = stranger.copiedRun;
            peer.movedHeartbeats = 0;
        }
        // A member whose heartbeat goes on moving is alive, though its address leads elsewhere from here.
        if (peer.movedHeartbeats < 2) {
            declareDead(peer, String.valueOf(stranger.getMessage()));
        }
    }

    void declareDead(Peer peer, String why) {
        if (!peer.dead) {
            peer.accusedUntilNanos = loop.nanoTime() + timing.strangerTimeout().toNanos();
        }
        countAsDead(peer, why);
    }

    private void countAsDead(Peer peer, String why) {
        if (!peer.dead) {
            LOG.info("node {} counts as dead: {}", peer.address, why);
            peers.setDead(peer, true);
            onChange.run();
        }
    }

    /**
     * A node that is itself slow accuses later, by up to 18 s. Its own queues may be why it hears nothing, its peer is likely to
     * be short of the same thing, and it could not carry more shards.
     */
    private long silenceNanos(Peer peer) {
        return (peer.watching ? timing.failureTimeout() : timing.strangerTimeout())
                .plus(delay.allowance())
                .toNanos();
    }

    private void hear(Peer peer, NodeStatus status) {
        if (!peer.isNews(status)) {
            return;
        }
        NodeStatus before = peer.dead ? null : peer.status;
        peers.note(peer, status);
        highWater.saw(status);
        peer.aliveNanos = loop.nanoTime();
        if (peer.dead) {
            peers.setDead(peer, false);
            peer.accusedUntilNanos = peer.aliveNanos;
            peer.nextPingNanos = peer.aliveNanos;
            peer.calledNanos = peer.aliveNanos;
        }
        if (before == null || !sameClaims(before, status)) {
            onChange.run();
        }
    }

    private static boolean sameClaims(NodeStatus a, NodeStatus b) {
        return a.run().equals(b.run())
                && a.steady() == b.steady()
                && Peers.isAble(a) == Peers.isAble(b)
                && mapOf(a) >= mapOf(b)
                && a.shards().size() == b.shards().size()
                && IntStream.range(0, a.shards().size())
                        .allMatch(i ->
                                a.shards().get(i).id().equals(b.shards().get(i).id())
                                        && a.shards().get(i).epoch()
                                                == b.shards().get(i).epoch());
    }

    private static long mapOf(NodeStatus node) {
        NodeReport report = node.report();
        return report == null ? 0 : report.map();
    }

    /**
     * Only a read that began after the timeout, and succeeded, shows that a heartbeat has stopped. A slow node finds every peer
     * suspect, and concludes late anyway, so it reads seldom.
     */
    private void readHeartbeat(Peer peer, int farSuspects) {
        long began = loop.nanoTime();
        peer.reading = true;
        peer.nextReadNanos = began
                + (peer.watched
                        ? timing.tick().toNanos() / 2 + delay.allowance().toNanos() / 4
                        : Math.max(
                                timing.slowHeartbeat().toNanos(),
                                timing.heartbeatReadSpacing(peers.all().size(), farSuspects)
                                        .toNanos()));
        loop.resume(heartbeats.newest(peer.address)).whenComplete((found, failure) -> {
            peer.reading = false;
            peer.everRead = true;
            if (failure != null && TidewaterException.from(failure).code() != ErrorCode.CORRUPT) {
                return;
            }
            if (failure == null) {
                found.ifPresent(beat -> highWater.saw(beat.status().restore()));
            }
            if (failure == null
                    && found.isPresent()
                    && peer.isNews(found.get().status().restore())) {
                heartbeatMoved(peer, found.get());
            } else if (began - peer.aliveNanos > silenceNanos(peer)) {
                declareDead(peer, "it is silent and its heartbeat has stopped");
            }
        });
    }

    /**
     * The first movement after a death may be the last thing that the peer wrote, so it revives nobody. The first sight of
     * a heartbeat is no movement at all: it may have been copied here from the store that its node writes to.
     */
    private void heartbeatMoved(Peer peer, Heartbeat beat) {
        NodeStatus status = beat.status().restore();
        if (status.run().equals(peer.foreignRun) || (++peer.movedHeartbeats < 2 && peer.dead)) {
            declareDead(peer, "it runs on another copy of this store");
            peer.note(status);
        } else if (peer.isUnseen()) {
            peer.see(status);
            peer.aliveNanos = loop.nanoTime();
        } else {
            hear(peer, status);
        }
    }
}
