package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.control.identity.Heartbeats;
import io.tidewater.core.control.identity.PeerHandshake;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Wires together the parts that tell a node about its peers, and gives each its turn at every tick. Runs on the loop. */
public final class Membership {
    private final Scheduler loop;
    private final Timing timing;
    private final Heartbeats heartbeats;
    private final HighWaterMarks highWater;
    private final Peers peers;
    private final OwnDelay delay;
    private final FailureDetector detector;
    private final Pinger pinger;
    private final PartitionJudge partition;
    private final PeerLatency latency;
    private final OwnHeartbeat heartbeat;
    private final PeerHandshake handshake;
    private long nextDiscoveryNanos;

    /** @param onChange called when a peer dies, or says something new about which shards it has */
    public Membership(
            String address,
            @Nullable String zone,
            Environment env,
            Timing timing,
            Supplier<NodeStatus> ownStatus,
            Runnable onChange) {
        this.loop = env.loop();
        this.timing = timing;
        this.highWater = new HighWaterMarks(env.store(), () -> loop.sleep(timing.suspicion()));
        this.heartbeats = new Heartbeats(env, timing);
        this.heartbeat = new OwnHeartbeat(address, loop, timing, heartbeats, highWater, ownStatus);
        this.handshake = new PeerHandshake(loop, timing, heartbeats, ownStatus, heartbeat::beat);
        this.peers = new Peers(address, zone, loop, timing);
        this.delay = new OwnDelay(timing, peers, new Lag(loop, timing));
        this.detector = new FailureDetector(address, loop, timing, peers, delay, heartbeats, highWater, onChange);
        this.pinger = new Pinger(env, timing, peers, detector, ownStatus);
        this.partition = new PartitionJudge(address, loop, timing, peers, delay, pinger, ownStatus);
        this.latency = new PeerLatency(loop, timing, peers);
    }

    /** Announces this node and finds the others. Gives the count of its recent restarts. */
    public CompletableFuture<Integer> join() {
        return heartbeat.begin().thenComposeAsync(_ -> discover(), loop).thenApply(_ -> {
            long now = loop.nanoTime();
            delay.start(now);
            latency.start(now);
            return heartbeat.joined();
        });
    }

    /** Stops pinging, and withdraws the heartbeat. May be called from any thread. */
    public CompletableFuture<Void> leave() {
        pinger.stop();
        return heartbeat.leave();
    }

    public void tick() {
        long now = loop.nanoTime();
        delay.tick(now);
        peers.chooseWatched(now);
        detector.followAccusations(pinger::announceTo);
        List<Peer> suspects = peers.all().stream().filter(peers::isSuspect).toList();
        int farSuspects = (int) suspects.stream().filter(peer -> !peer.watched).count();
        for (Peer peer : List.copyOf(peers.all())) {
            pinger.pingIfDue(peer, now);
            detector.readHeartbeatIfDue(peer, now, farSuspects);
        }
        heartbeat.beatIfDue(now, suspects.size() > farSuspects, delay.allowance());
        if (now - nextDiscoveryNanos >= 0) {
            discover();
        }
        partition.tick();
    }

    public Peers peers() {
        return peers;
    }

    public OwnDelay delay() {
        return delay;
    }

    public FailureDetector detector() {
        return detector;
    }

    public Pinger pinger() {
        return pinger;
    }

    public PartitionJudge partition() {
        return partition;
    }

    public PeerLatency latency() {
        return latency;
    }

    public OwnHeartbeat heartbeat() {
        return heartbeat;
    }

    public PeerHandshake handshake() {
        return handshake;
    }

    /** How far each log has come, by all that peers have said. */
    public HighWaterMarks highWater() {
        return highWater;
    }

    /** Lists the heartbeats to find new peers, and deletes those of peers that have long been dead. */
    private CompletableFuture<Void> discover() {
        nextDiscoveryNanos = loop.nanoTime() + timing.discovery().toNanos();
        return loop.resume(heartbeats.addresses()).thenAccept(listed -> {
            peers.discovered(listed);
            peers.all().stream()
                    .filter(peer -> peer.dead
                            && loop.nanoTime() - peer.aliveNanos
                                    > timing.deadNodeExpiry().toNanos())
                    .forEach(peer -> heartbeats.delete(peer.address));
        });
    }
}
