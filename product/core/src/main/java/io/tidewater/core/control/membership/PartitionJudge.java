package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides whether this node is on the smaller side of a network partition. Such a node gives up its shards, since its tablets cannot
 * reach their homes, and clients may not reach it. Runs on the loop.
 */
public final class PartitionJudge {
    private final String address;
    private final Scheduler loop;
    private final Timing timing;
    private final Peers peers;
    private final OwnDelay delay;
    private final Pinger pinger;
    private final Supplier<NodeStatus> ownStatus;

    /** How long it has been out of touch with most peers, leaving out the time for which somebody's lag explains that. */
    private long cutNanos;

    private long inTouchNanos;
    private long inTouchMillis;
    private volatile boolean metPeers;
    /** For long, some neighbour has neither answered a ping, however late, nor sent one. */
    private boolean unheard;

    PartitionJudge(
            String address,
            Scheduler loop,
            Timing timing,
            Peers peers,
            OwnDelay delay,
            Pinger pinger,
            Supplier<NodeStatus> ownStatus) {
        this.address = address;
        this.loop = loop;
        this.timing = timing;
        this.peers = peers;
        this.delay = delay;
        this.pinger = pinger;
        this.ownStatus = ownStatus;
        this.inTouchNanos = loop.nanoTime();
        this.inTouchMillis = loop.wallMillis();
    }

    /** Whether this node has long been cut from most live nodes, so that its tablets cannot reach their homes. */
    public boolean isIsolated() {
        return cutNanos > timing.isolation().toNanos();
    }

    /** The same for an operator, who would otherwise take this for a node that is stopping. */
    public Optional<NodeStatus.Stall> isolation() {
        if (!isIsolated()) {
            return Optional.empty();
        }
        return Optional.of(
                peers.all().stream().anyMatch(this::onlyAnswers)
                        ? new NodeStatus.Stall(
                                "being reached by other nodes",
                                inTouchMillis,
                                "they answer, but their own pings do not arrive. Check this node's certificate, its"
                                        + " advertised address and its firewall")
                        : new NodeStatus.Stall("reaching most other nodes", inTouchMillis, pinger.lastFailure()));
    }

    /** Whether this run has at some time been in touch with most live nodes. May be called from any thread. */
    public boolean hasMetPeers() {
        return metPeers;
    }

    /** Whether this node's lag could be why pings go unanswered. A short one makes them late, and explains no long silence. */
    public boolean explainsSilence() {
        return unheard ? delay.isJammed() : delay.isLagging();
    }

    /**
     * Nodes that are swamped miss each other's pings, and one that then gave up its shards would sink the others. So
     * silence counts towards a cut only while both ends say, in their heartbeats, that a ping would not wait there.
     */
    void tick() {
        metPeers = metPeers || isMost(Peer::wasMet, this::mayYetOnlyAnswer);
        unheard = peers.all().stream()
                .anyMatch(peer -> peer.watched
                        && peer.silenceAt(delay.lastTickNanos())
                                > timing.longSilence().toNanos());
        boolean noneCouldServe = peers.all().stream().allMatch(peer -> peer.dead || !peer.hasStore());
        if (noneCouldServe || isMost(this::isInTouch, this::onlyAnswers)) {
            cutNanos = 0;
            inTouchNanos = delay.lastTickNanos();
            inTouchMillis = loop.wallMillis();
        } else if (!ownStatus.get().lagging()
                && !isMost(
                        peer -> isInTouch(peer) || (peer.status != null && peer.status.lagging()), this::onlyAnswers)) {
            cutNanos += timing.tick().toNanos() + delay.latenessNanos();
        }
    }

    /** Late answers never come all at one moment, so each counts until most have come. */
    private boolean isInTouch(Peer peer) {
        return (!peers.isSuspect(peer) || (peer.everReached && peer.reachedNanos - inTouchNanos > 0))
                && !onlyAnswers(peer);
    }

    /** Whether this node reaches the peer, and the peer has long not reached this node. It may not be watching it. */
    private boolean onlyAnswers(Peer peer) {
        return !peer.dead
                && !peers.isSuspect(peer)
                && loop.nanoTime() - peer.calledNanos
                        > timing.isolation()
                                .plus(timing.farPingInterval(peers.all().size()))
                                .toNanos();
    }

    /** The same for a run that has just begun, which waits to see. */
    private boolean mayYetOnlyAnswer(Peer peer) {
        return peer.everReached
                ? !peer.everCalled
                : loop.nanoTime() - peer.reachedNanos <= timing.isolation().toNanos();
    }

    /**
     * Of two equal sides of a cut, the one with the lowest address counts as the larger. That node gives way if the other
     * side cannot reach it, since clients may not either. A peer with store trouble has no say if it only answers, since that
     * trouble is the likelier reason that its pings do not arrive. Nor has it in a tie, since it could take no shard.
     */
    private boolean isMost(Predicate<Peer> onThisSide, Predicate<Peer> cannotReachThisNode) {
        List<Peer> live = peers.all().stream()
                .filter(peer -> !peer.dead && (peer.hasStore() || !cannotReachThisNode.test(peer)))
                .toList();
        if (lead(live, onThisSide) == 0) {
            live = live.stream().filter(Peer::hasStore).toList();
        }
        long lead = lead(live, onThisSide);
        if (lead != 0) {
            return lead > 0;
        }
        Peer lowest = live.getFirst();
        return address.compareTo(lowest.address) < 0
                ? live.stream().noneMatch(cannotReachThisNode)
                : onThisSide.test(lowest) || (lowest.status != null && lowest.status.draining());
    }

    /** By how many this node's side is the larger. */
    private static long lead(List<Peer> voters, Predicate<Peer> onThisSide) {
        return 1 + 2 * voters.stream().filter(onThisSide).count() - voters.size();
    }
}
