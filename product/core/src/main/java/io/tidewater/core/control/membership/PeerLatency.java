package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures how long each neighbour keeps this node waiting. The figures go into the node's report, from which the placer finds
 * the nodes that are much slower than the rest. Runs on the loop.
 */
public final class PeerLatency {
    private final Scheduler loop;
    private final Timing timing;
    private final Peers peers;
    private long sampledNanos;

    PeerLatency(Scheduler loop, Timing timing, Peers peers) {
        this.loop = loop;
        this.timing = timing;
        this.peers = peers;
    }

    void start(long now) {
        sampledNanos = now;
    }

    /**
     * Notes the mean wait of calls that were passed on to a peer, which use other sockets and queues than pings. They also wait
     * for the store, for memory and for merges, so they count only while the peer has no such reason, and not far more load than this node.
     */
    public void relayed(String peerAddress, long meanNanos, long ownLoad) {
        Peer peer = peers.find(peerAddress);
        NodeStatus status = peer == null ? null : peer.status;
        NodeReport report = status == null ? null : status.report();
        if (peer != null && status != null && report != null) {
            boolean explained = report.doubtsStore()
                    || report.flooded()
                    || report.load() > 2 * ownLoad
                    || status.pool().triggered() > 0
                    || status.shards().stream().anyMatch(shard -> !shard.serving() || shard.problem() != null);
            peer.relayNanos =
                    explained ? 0 : meanNanos - timing.failureTimeout().toNanos();
            peer.relayedAtNanos = loop.nanoTime();
        }
    }

    /** Calls are waiting at the peer and none has been answered, so its last figure stands. */
    public void stillRelaying(String peerAddress) {
        Peer peer = peers.find(peerAddress);
        if (peer != null && isRelaying(peer)) {
            peer.relayedAtNanos = loop.nanoTime();
        }
    }

    /**
     * Notes how long each neighbour is taking to answer, and gives the figures of those that are not prompt. One that says
     * nothing at all, or loses pings without lagging, is dead or cut off, and not slow. Called once a tick.
     */
    public List<NodeReport.PeerWait> sampleWaits() {
        long now = loop.nanoTime();
        long tick = timing.tick().toNanos();
        long ticks = Math.min(now - sampledNanos, timing.failureTimeout().toNanos()) / tick;
        sampledNanos = now - (now - sampledNanos) % tick;
        var figures = new ArrayList<NodeReport.PeerWait>();
        for (Peer peer : peers.all()) {
            boolean lags = peer.status != null && peer.status.lagging();
            if (peer.watched
                    && !lags
                    && now - peer.reachedNanos > timing.isolation().toNanos()) {
                peer.waits = new Waits();
            } else if (peer.watched && peer.wasMet()) {
                if (peer.silenceAt(now) < timing.storeTimeout().toNanos()) {
                    peer.waits.sample(Math.max(peer.waitAt(now), isRelaying(peer) ? peer.relayNanos : 0), ticks);
                }
                if (peer.waits.highMillis() > timing.prompt().toMillis()) {
                    figures.add(new NodeReport.PeerWait(peer.address, peer.waits.lowMillis(), peer.waits.highMillis()));
                }
            }
        }
        return figures;
    }

    private boolean isRelaying(Peer peer) {
        return loop.nanoTime() - peer.relayedAtNanos < timing.failureTimeout().toNanos();
    }
}
