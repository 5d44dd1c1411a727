package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.Environment;
import io.tidewater.core.layout.Keys;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which nodes are alive, and what they say. Nodes ping each other. A peer is dead when nothing listens at its address,
 * or when it is silent and its heartbeat is seen not to move; so a cut between peers starts no duel. Runs on the loop.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final String address;
    private final Environment env;
    private final Scheduler loop;
    private final Timing timing;
    private final Supplier<NodeStatus> ownStatus;
    private final Runnable onChange;
    private final TreeMap<String, Peer> peers = new TreeMap<>();
    private int restarts;
    private long lastTickNanos;
    private long lastHeartbeatNanos;
    private long nextDiscoveryNanos;
    private long connectedNanos;
    private boolean left;

    /** @param onChange called when a peer dies, or says something new about which shards it has */
    public Membership(
            String address, Environment env, Timing timing, Supplier<NodeStatus> ownStatus, Runnable onChange) {
        this.address = address;
        this.env = env;
        this.loop = env.loop();
        this.timing = timing;
        this.ownStatus = ownStatus;
        this.onChange = onChange;
    }

    /** Announces this node and finds the others. Gives the count of its recent restarts. */
    public CompletableFuture<Integer> join() {
        return loop.resume(Heartbeat.fetch(env.store(), address).exceptionally(_ -> Optional.empty()))
                .thenCompose(last -> {
                    restarts = last.filter(
                                    beat -> loop.wallMillis() - beat.status().startedAtMillis()
                                            < timing.oblivion().toMillis())
                            .map(beat -> beat.restarts() + 1)
                            .orElse(0);
                    return beat().exceptionally(_ -> null);
                })
                .thenCompose(_ -> discover())
                .thenApply(_ -> {
                    lastTickNanos = loop.nanoTime();
                    connectedNanos = lastTickNanos;
                    return restarts;
                });
    }

    public CompletableFuture<Void> leave() {
        left = true;
        return env.store().delete(List.of(Keys.heartbeat(address)));
    }

    public void tick() {
        long now = loop.nanoTime();
        if (now - lastTickNanos > timing.suspicion().toNanos()) {
            // It was this node that stood still, so the others' silence means nothing.
            peers.values().stream().filter(peer -> !peer.dead).forEach(peer -> peer.aliveNanos = now);
            connectedNanos = now;
        }
        lastTickNanos = now;
        List<Peer> suspects = peers.values().stream().filter(this::isSuspect).toList();
        int dead = (int) suspects.stream().filter(peer -> peer.dead).count();
        boolean anySuspect = suspects.size() > dead;
        for (Peer peer : List.copyOf(peers.values())) {
            if (peer.pinging || peer.ticksUnanswered > 0) {
                peer.ticksUnanswered++;
            }
            if (!peer.pinging && now - peer.nextPingNanos >= 0) {
                ping(peer);
            }
            if (isSuspect(peer) && !peer.reading && now - peer.nextReadNanos >= 0) {
                readHeartbeat(peer, peer.dead ? dead : suspects.size() - dead);
            }
        }
        if (!left
                && now - lastHeartbeatNanos
                        >= (anySuspect ? timing.quickHeartbeat(peers.size()) : timing.slowHeartbeat()).toNanos()) {
            beat();
        }
        if (now - nextDiscoveryNanos >= 0) {
            discover();
        }
        if (reachesMost()) {
            connectedNanos = now;
        }
    }

    /** The last status of each live peer, in order of address. */
    public List<NodeStatus> livePeers() {
        return peers.values().stream()
                .filter(peer -> !peer.dead)
                .map(peer -> peer.status)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Leaves out those that said they were stopping. */
    public List<String> deadPeers() {
        return peers.values().stream()
                .filter(peer -> peer.dead && (peer.status == null || !peer.status.draining()))
                .map(peer -> peer.address)
                .toList();
    }

    /** Whether every known peer has been heard from or given up on. */
    public boolean isComplete() {
        return peers.values().stream().allMatch(peer -> peer.dead || peer.status != null);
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

    /** Whether this node has long been cut from most live nodes, so that its tablets cannot reach their homes. */
    public boolean isIsolated() {
        return lastTickNanos - connectedNanos > timing.isolation().toNanos();
    }

    /** Whether the node at the address is known to be dead. An unknown one is watched from now on. */
    public boolean isDead(String peerAddress) {
        return peerAt(peerAddress).dead;
    }

    /** A peer has spoken directly. */
    public void heard(NodeStatus status) {
        if (!status.address().equals(address)) {
            Peer peer = peerAt(status.address());
            peer.movedHeartbeats = 0;
            peer.ticksUnanswered = 0;
            hear(peer, status);
        }
    }

    /** Tells every peer this node's status now, rather than at the next ping. */
    public void announce() {
        List.copyOf(peers.values()).stream().filter(peer -> !peer.dead).forEach(this::pingUnlessPinging);
    }

    private void pingUnlessPinging(Peer peer) {
        if (!peer.pinging) {
            ping(peer);
        }
    }

    private Peer peerAt(String peerAddress) {
        return peers.computeIfAbsent(peerAddress, _ -> new Peer(peerAddress, loop.nanoTime()));
    }

    private boolean isSuspect(Peer peer) {
        return loop.nanoTime() - peer.reachedNanos
                > timing.suspicion().plus(timing.pingLag(peers.size())).toNanos();
    }

    /** Of two equal sides of a cut, the one with the lowest address counts as the larger. */
    private boolean reachesMost() {
        List<Peer> live = peers.values().stream().filter(peer -> !peer.dead).toList();
        long side = 1 + live.stream().filter(peer -> !isSuspect(peer)).count();
        boolean withLowest =
                live.isEmpty() || address.compareTo(live.getFirst().address) < 0 || !isSuspect(live.getFirst());
        return 2 * side + (withLowest ? 1 : 0) > live.size() + 1;
    }

    private void hear(Peer peer, NodeStatus status) {
        if (!peer.isNews(status)) {
            return;
        }
        NodeStatus before = peer.dead ? null : peer.status;
        peer.note(status);
        peer.aliveNanos = loop.nanoTime();
        if (peer.dead) {
            peer.dead = false;
            peer.nextPingNanos = peer.aliveNanos;
        }
        if (before == null || !sameClaims(before, status)) {
            onChange.run();
        }
    }

    private static boolean sameClaims(NodeStatus a, NodeStatus b) {
        return a.run().equals(b.run())
                && a.shards().size() == b.shards().size()
                && IntStream.range(0, a.shards().size())
                        .allMatch(i ->
                                a.shards().get(i).id().equals(b.shards().get(i).id())
                                        && a.shards().get(i).epoch()
                                                == b.shards().get(i).epoch());
    }

    private void ping(Peer peer) {
        peer.pinging = true;
        // Half a tick early, so that a ping that is due at a tick is not put off to the next.
        peer.nextPingNanos = loop.nanoTime()
                + (peer.dead ? timing.failureTimeout() : timing.pingInterval(peers.size())).toNanos()
                - timing.tick().toNanos() / 2;
        CompletableFuture<List<Reply>> sent = loop.cancelAfter(
                timing.failureTimeout(), env.transport().send(peer.address, List.of(new Call.Ping(ownStatus.get()))));
        sent.whenCompleteAsync(
                (replies, failure) -> {
                    peer.pinging = false;
                    peer.ticksUnanswered = Math.max(1, peer.ticksUnanswered);
                    if (failure == null
                            && replies.getFirst() instanceof Reply.Pong pong
                            && pong.status().address().equals(peer.address)) {
                        peer.everReached = true;
                        peer.reachedNanos = loop.nanoTime();
                        heard(pong.status());
                    } else if (failure != null
                            && TidewaterException.from(failure) instanceof Transport.ConnectionRefused
                            && peer.movedHeartbeats < 2) {
                        // A firewall can refuse too, which shows when the heartbeat goes on moving.
                        declareDead(peer, "nothing is listening there");
                    } else if (failure != null
                            && !peer.dead
                            && loop.nanoTime() - peer.reachedNanos
                                    < timing.failureTimeout().toNanos()) {
                        // A dying process closes its connections one by one, and its port may be the last.
                        loop.schedule(timing.tick().dividedBy(8), () -> pingUnlessPinging(peer));
                    }
                },
                loop);
    }

    /** Only a read that began after the timeout, and succeeded, shows that a heartbeat has stopped. */
    private void readHeartbeat(Peer peer, int watched) {
        long began = loop.nanoTime();
        peer.reading = true;
        peer.nextReadNanos = began
                + Math.max(
                        (peer.dead ? timing.slowHeartbeat() : timing.tick().dividedBy(2)).toNanos(),
                        timing.heartbeatReadSpacing(peers.size(), watched).toNanos());
        Heartbeat.fetch(env.store(), peer.address)
                .whenCompleteAsync(
                        (found, failure) -> {
                            peer.reading = false;
                            if (failure != null
                                    && TidewaterException.from(failure).code() != ErrorCode.CORRUPT) {
                                return;
                            }
                            if (failure == null
                                    && found.isPresent()
                                    && peer.isNews(found.get().status())) {
                                heartbeatMoved(peer, found.get().status());
                            } else if (began - peer.aliveNanos
                                    > (peer.everReached ? timing.silence(peers.size()) : timing.strangerTimeout())
                                            .toNanos()) {
                                declareDead(peer, "it is silent and its heartbeat has stopped");
                            }
                        },
                        loop);
    }

    /** The first movement after a death may be the last thing that the peer wrote, so it revives nobody. */
    private void heartbeatMoved(Peer peer, NodeStatus status) {
        if (++peer.movedHeartbeats < 2 && peer.dead) {
            peer.note(status);
        } else {
            hear(peer, status);
        }
    }

    private void declareDead(Peer peer, String why) {
        if (!peer.dead) {
            LOG.info("node {} counts as dead: {}", peer.address, why);
            peer.dead = true;
            onChange.run();
        }
    }

    private CompletableFuture<Void> beat() {
        lastHeartbeatNanos = loop.nanoTime();
        return env.store().overwrite(Keys.heartbeat(address), new Heartbeat(ownStatus.get(), restarts).encode());
    }

    private CompletableFuture<Void> discover() {
        nextDiscoveryNanos = loop.nanoTime() + timing.discovery().toNanos();
        return env.store()
                .list(Keys.NODES)
                .thenAcceptAsync(
                        keys -> {
                            Set<String> listed =
                                    keys.stream().map(Keys::addressOf).collect(Collectors.toCollection(TreeSet::new));
                            listed.remove(address);
                            listed.forEach(this::peerAt);
                            peers.values().removeIf(peer -> peer.dead && !listed.contains(peer.address));
                            List<String> forgotten = peers.values().stream()
                                    .filter(peer -> peer.dead
                                            && loop.nanoTime() - peer.aliveNanos
                                                    > timing.oblivion().toNanos())
                                    .map(peer -> Keys.heartbeat(peer.address))
                                    .toList();
                            env.store().delete(forgotten);
                        },
                        loop);
    }
}
