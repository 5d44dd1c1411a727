package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes that this one knows of, and what each last said. A node watches its neighbours on the {@link Ring} closely, and
 * pings the others in turn, so its work does not grow with the cluster. Runs on the loop.
 */
public final class Peers {
    private final String address;
    private final Scheduler loop;
    private final Timing timing;
    private final TreeMap<String, Peer> peers = new TreeMap<>();
    private final Map<String, String> zones = new HashMap<>();
    private boolean ringChanged;

    Peers(String address, @Nullable String zone, Scheduler loop, Timing timing) {
        zones.compute(address, (_, _) -> zone);
        this.address = address;
        this.loop = loop;
        this.timing = timing;
    }

    /** Whether a node says that it could serve a shard. */
    public static boolean isAble(NodeStatus node) {
        return node.storeReachable() && !node.draining();
    }

    /** The last status of each live peer, in order of address. */
    public List<NodeStatus> live() {
        return peers.values().stream()
                .filter(peer -> !peer.dead)
                .map(peer -> peer.status)
                .filter(Objects::nonNull)
                .toList();
    }

    public List<NodeStatus> neighbours() {
        return peers.values().stream()
                .filter(peer -> peer.watched)
                .flatMap(peer -> Stream.ofNullable(peer.status))
                .toList();
    }

    /** Leaves out those that said they were stopping. */
    public List<String> dead() {
        return peers.values().stream()
                .filter(peer -> peer.dead && (peer.status == null || !peer.status.draining()))
                .map(peer -> peer.address)
                .toList();
    }

    public @Nullable NodeStatus statusOf(String peerAddress) {
        return at(peerAddress).status;
    }

    /** The newest level that each known peer's release can write, dead or alive. It is 0 for one that has not said. */
    public IntSummaryStatistics levels() {
        return peers.values().stream()
                .mapToInt(peer -> peer.status == null ? 0 : peer.status.format())
                .summaryStatistics();
    }

    /** Whether every known peer has been heard from or given up on. */
    public boolean isComplete() {
        return peers.values().stream().allMatch(peer -> peer.dead ? !lacksLastWord(peer) : peer.status != null);
    }

    /** Whether the peer answers pings. */
    public boolean reaches(String peerAddress) {
        Peer peer = peers.get(peerAddress);
        return peer != null && peer.everReached && !peer.dead && !isSuspect(peer);
    }

    /** Whether a ping has gone unanswered for longer than a collection usually takes. It is a reason to prepare, not to act. */
    public boolean isLate(String peerAddress) {
        Peer peer = peers.get(peerAddress);
        return peer != null && peer.ticksUnanswered >= 2;
    }

    /** Whether the node at the address is known to be dead. An unknown one is watched from now on. */
    public boolean isDead(String peerAddress) {
        return at(peerAddress).dead;
    }

    /** The runs that this node has found dead by itself, for as long as another might take to. */
    public List<String> latelyFoundDead() {
        return peers.values().stream()
                .filter(peer -> loop.nanoTime() - peer.accusedUntilNanos < 0)
                .flatMap(peer -> Stream.ofNullable(peer.status))
                .map(NodeStatus::run)
                .toList();
    }

    Collection<Peer> all() {
        return peers.values();
    }

    @Nullable
    Peer find(String peerAddress) {
        return peers.get(peerAddress);
    }

    /** An unknown peer is known from now on. */
    Peer at(String peerAddress) {
        ringChanged |= !peers.containsKey(peerAddress);
        return peers.computeIfAbsent(peerAddress, _ -> new Peer(peerAddress, loop.nanoTime()));
    }

    /** Takes in the addresses that have heartbeats, and forgets the dead peers that no longer have one. */
    void discovered(Set<String> listed) {
        listed.stream().filter(other -> !other.equals(address)).forEach(this::at);
        ringChanged |= peers.values().removeIf(peer -> peer.dead && !listed.contains(peer.address));
        zones.keySet().removeIf(other -> !other.equals(address) && !peers.containsKey(other));
    }

    /** Takes in a peer's status. One that was read from a heartbeat has no zone, so the zone that its run gave before stays. */
    void note(Peer peer, NodeStatus status) {
        NodeStatus last = peer.status;
        boolean lacksZone = status.zone() == null
                && last != null
                && last.zone() != null
                && last.run().equals(status.run());
        String before = zones.get(peer.address);
        String zone = lacksZone ? before : status.zone();
        peer.note(lacksZone ? status.inZone(zone) : status);
        zones.compute(peer.address, (_, _) -> zone);
        ringChanged |= !Objects.equals(before, zone);
    }

    void setDead(Peer peer, boolean dead) {
        peer.dead = dead;
        ringChanged = true;
    }

    /** Whether the peer's answer to a ping is overdue. */
    boolean isSuspect(Peer peer) {
        return loop.nanoTime() - peer.reachedNanos
                > timing.suspicion().toNanos()
                        + pingInterval(peer).toNanos()
                        - timing.tick().toNanos();
    }

    Duration pingInterval(Peer peer) {
        return peer.watched ? timing.tick() : timing.farPingInterval(peers.size());
    }

    /** The heartbeat of a node that died before this one met it shows how far its logs had come. */
    static boolean lacksLastWord(Peer peer) {
        return peer.dead && peer.status == null && !peer.everRead;
    }

    /** The neighbours among all nodes, who are the standbys, and the nearest live ones in case those have all died. */
    void chooseWatched(long now) {
        if (!ringChanged) {
            return;
        }
        ringChanged = false;
        List<String> live = peers.values().stream()
                .filter(peer -> !peer.dead)
                .map(peer -> peer.address)
                .toList();
        var everyone = new Ring(Stream.of(live, dead(), List.of(address)).flatMap(List::stream), zones);
        var living = new Ring(Stream.concat(live.stream(), Stream.of(address)), zones);
        Set<String> neighbours = Stream.of(
                        everyone.after(address, Ring.REACH),
                        everyone.before(address, Ring.REACH),
                        living.after(address, Ring.REACH / 2),
                        living.before(address, Ring.REACH / 2))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        for (Peer peer : peers.values()) {
            boolean watched = !peer.dead && neighbours.contains(peer.address);
            if (watched && !peer.watched) {
                peer.nextPingNanos = now;
                peer.reachedNanos = isSuspect(peer) ? peer.reachedNanos : now;
            }
            // One whose pauses pass for deaths keeps its record, or it would never be found slow.
            if (peer.watched && !watched && !peer.dead) {
                peer.waits = new Waits();
            }
            peer.watching &= watched;
            peer.watched = watched;
        }
    }
}
