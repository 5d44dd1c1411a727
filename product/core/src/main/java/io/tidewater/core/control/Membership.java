package io.tidewater.core.control;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.store.RefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which nodes are alive, and what they say. A node watches its neighbours on the {@link Ring} closely, and pings
 * the others in turn, so its work does not grow with the cluster. A peer is dead when nothing, or a stranger, listens at its address,
 * or when it is silent and its heartbeat is seen not to move; so a cut between peers starts no duel. Runs on the loop.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private static final int PATIENCE_PER_WAIT = 8;
    private static final int ACCUSERS = 2;

    private final String address;
    private final Environment env;
    private final Scheduler loop;
    private final Timing timing;
    private final Supplier<NodeStatus> ownStatus;
    private final Runnable onChange;
    private final HighWaterMarks highWater;
    private final Heartbeats heartbeats;
    private final PeerHandshake handshake;
    private final Lag lag;
    private final DuplicateAddressCheck duplicates;
    private final TreeMap<String, Peer> peers = new TreeMap<>();
    private @Nullable CompletableFuture<?> inherited;
    private CompletableFuture<?> lastBeat = Futures.done();
    private int restarts;
    private List<String> formerShards = List.of();
    private boolean ringChanged;
    private long latenessNanos;

    /** How long a ping has lately waited here, or at most neighbours. */
    private long slownessNanos;

    private long lastTickNanos;
    private long sampledNanos;
    private long lastHeartbeatNanos;
    private long nextDiscoveryNanos;

    /** How long it has been out of touch with most peers, leaving out the time for which somebody's lag explains that. */
    private long cutNanos;

    private long inTouchNanos;
    private long inTouchMillis;
    private String lastPingFailure = "they do not answer";
    private volatile boolean metPeers;
    /** For long, some neighbour has neither answered a ping, however late, nor sent one. */
    private boolean unheard;

    private boolean joined;
    private volatile boolean left;

    /** @param onChange called when a peer dies, or says something new about which shards it has */
    public Membership(
            String address, Environment env, Timing timing, Supplier<NodeStatus> ownStatus, Runnable onChange) {
        this.address = address;
        this.env = env;
        this.loop = env.loop();
        this.timing = timing;
        this.ownStatus = ownStatus;
        this.onChange = onChange;
        this.highWater = new HighWaterMarks(env.store(), () -> loop.sleep(timing.suspicion()));
        this.heartbeats = new Heartbeats(env, timing);
        this.handshake = new PeerHandshake(loop, timing, heartbeats, ownStatus, this::beat);
        this.lag = new Lag(loop, timing);
        this.duplicates = new DuplicateAddressCheck(loop, timing, heartbeats);
        this.inTouchNanos = loop.nanoTime();
        this.inTouchMillis = loop.wallMillis();
    }

    /** Announces this node and finds the others. Gives the count of its recent restarts. */
    public CompletableFuture<Integer> join(ClusterFile cluster) {
        NewBuckets.watch(env, cluster);
        return beat().exceptionallyCompose(Membership::unlessRefused)
                .thenComposeAsync(_ -> discover(), loop)
                .thenApply(_ -> {
                    lastTickNanos = loop.nanoTime();
                    sampledNanos = lastTickNanos;
                    joined = true;
                    return restarts;
                });
    }

    /** Peers take a node without a heartbeat for a stranger, and the two sides would then take each other's shards for ever. */
    private static CompletableFuture<Void> unlessRefused(Throwable failure) {
        return TidewaterException.from(failure).getCause() instanceof RefusedException refusal
                ? Futures.failed(new TidewaterException(
                        ErrorCode.BAD_REQUEST, "the store refuses this node's heartbeat: " + refusal.getMessage()))
                : Futures.done();
    }

    public CompletableFuture<Void> leave() {
        left = true;
        // A store that is down must not keep the node from stopping. Its heartbeat then stays, as the evidence.
        return Futures.done()
                .thenComposeAsync(
                        _ -> joined
                                ? loop.cancelAfter(timing.failureTimeout(), highWater.keep(ownStatus.get()))
                                : Futures.done(),
                        loop)
                .handleAsync(
                        (_, failure) ->
                                failure == null && inherited != null && inherited.state() == Future.State.SUCCESS,
                        loop)
                .thenCompose(kept -> kept ? heartbeats.withdraw(address) : Futures.done());
    }

    /** Learns what the last run of this node left, and stores the positions in its heartbeat as marks. */
    private CompletableFuture<Void> inherit(Heartbeat last) {
        boolean recent = loop.wallMillis() - last.status().startedAtMillis()
                < timing.deadNodeExpiry().toMillis();
        restarts = recent ? last.restarts() + 1 : 0;
        formerShards = last.status().restore().shards().stream()
                .filter(ShardStatus::serving)
                .map(ShardStatus::id)
                .toList();
        return highWater.keep(last.status().restore());
    }

    public PeerHandshake handshake() {
        return handshake;
    }

    /** The newest level that each known peer's release can write, dead or alive. It is 0 for one that has not said. */
    public IntSummaryStatistics peersLevels() {
        return peers.values().stream()
                .mapToInt(peer -> peer.status == null ? 0 : peer.status.format())
                .summaryStatistics();
    }

    public HighWaterMarks highWater() {
        return highWater;
    }

    /** The shards that the last run of this node was serving when it died. */
    public List<String> formerShards() {
        return formerShards;
    }

    /** Names a queue that pings pass through. May be called from any thread. */
    public void watchForLag(Executor queue) {
        lag.watch(queue);
    }

    public boolean isLagging() {
        return lag.isLagging();
    }

    /** Whether this node's lag could be why pings go unanswered. A short one makes them late, and explains no long silence. */
    public boolean explainsSilence() {
        return unheard ? lag.isJammed() : lag.isLagging();
    }

    public void tick() {
        long now = loop.nanoTime();
        if (now - lastTickNanos > timing.suspicion().toNanos()) {
            // It was this node that stood still, so the others' silence means nothing.
            peers.values().stream().filter(peer -> !peer.dead).forEach(peer -> {
                peer.aliveNanos = now;
                peer.calledNanos = now;
            });
        }
        latenessNanos = Math.max(0, now - lastTickNanos - timing.tick().toNanos());
        long answers = Outliers.middle(
                peers.values().stream().filter(peer -> peer.watched).map(peer -> peer.answerNanos), 0L);
        slownessNanos = Math.clamp(
                Math.max(lag.tick(latenessNanos), answers),
                slownessNanos - slownessNanos / 16,
                timing.isolation().toNanos() / 2);
        lastTickNanos = now;
        if (ringChanged) {
            chooseWatched();
        }
        followAccusations();
        List<Peer> suspects = peers.values().stream().filter(this::isSuspect).toList();
        int far = (int) suspects.stream().filter(peer -> !peer.watched).count();
        boolean anySuspect = suspects.size() > far;
        for (Peer peer : List.copyOf(peers.values())) {
            if (peer.pinging || peer.ticksUnanswered > 0) {
                peer.ticksUnanswered++;
            }
            if (!peer.pinging && now - peer.nextPingNanos >= 0) {
                ping(peer);
            }
            if ((isSuspect(peer) || lacksLastWord(peer)) && !peer.reading && now - peer.nextReadNanos >= 0) {
                readHeartbeat(peer, far);
            }
        }
        if (!left
                && now - lastHeartbeatNanos
                        >= (anySuspect || duplicates.isInSight() ? timing.quickHeartbeat() : timing.slowHeartbeat())
                                .toNanos()) {
            if (duplicates.isDue()) {
                // The heartbeat waits for the next tick, or it could overwrite what is looked for.
                duplicates.look(ownStatus.get());
            } else if (lastBeat.isDone()
                    || now - lastHeartbeatNanos >= allowance().toNanos() / 4) {
                // On a slow node another would only queue behind the last.
                lastBeat = beat();
            }
        }
        if (now - nextDiscoveryNanos >= 0) {
            discover();
        }
        judgeCut();
    }

    /**
     * A node that is slow, or does not watch a peer, takes seconds longer to find it dead than those that are already sending
     * jobs to its standbys. So it takes the word of two others, if it has no sign of life from that peer either.
     */
    private void followAccusations() {
        List<NodeStatus> live = livePeers();
        List<String> accused = live.stream()
                .flatMap(node -> Stream.ofNullable(node.report()))
                .flatMap(report -> report.dead().stream())
                .toList();
        for (NodeStatus node : live) {
            if (Collections.frequency(accused, node.run()) >= Math.clamp(live.size() - 1, 1, ACCUSERS)) {
                Peer peer = peerAt(node.address());
                announceTo(peer.address);
                if (isLate(peer.address)
                        && lastTickNanos - peer.aliveNanos
                                > timing.failureTimeout().toNanos()) {
                    countAsDead(peer, "it is silent, and others have found it dead");
                }
            }
        }
    }

    /** The runs that this node has found dead by itself, for as long as another might take to. */
    public List<String> latelyFoundDead() {
        return peers.values().stream()
                .filter(peer -> loop.nanoTime() - peer.accusedUntilNanos < 0)
                .flatMap(peer -> Stream.ofNullable(peer.status))
                .map(NodeStatus::run)
                .toList();
    }

    /**
     * Nodes that are swamped miss each other's pings, and one that then gave up its shards would sink the others. So
     * silence counts towards a cut only while both ends say, in their heartbeats, that a ping would not wait there.
     */
    private void judgeCut() {
        metPeers = metPeers || isMost(Peer::wasMet, this::mayYetOnlyAnswer);
        unheard = peers.values().stream()
                .anyMatch(peer -> peer.watched
                        && peer.silenceAt(lastTickNanos) > timing.longSilence().toNanos());
        boolean noneCouldServe = peers.values().stream().allMatch(peer -> peer.dead || !peer.hasStore());
        if (noneCouldServe || isMost(this::isInTouch, this::onlyAnswers)) {
            cutNanos = 0;
            inTouchNanos = lastTickNanos;
            inTouchMillis = loop.wallMillis();
        } else if (!ownStatus.get().lagging()
                && !isMost(
                        peer -> isInTouch(peer) || (peer.status != null && peer.status.lagging()), this::onlyAnswers)) {
            cutNanos += timing.tick().toNanos() + latenessNanos;
        }
    }

    /** The neighbours among all nodes, who are the standbys, and the nearest live ones in case those have all died. */
    private void chooseWatched() {
        ringChanged = false;
        List<String> live = peers.values().stream()
                .filter(peer -> !peer.dead)
                .map(peer -> peer.address)
                .toList();
        var everyone = new Ring(Stream.concat(live.stream(), deadPeers().stream()));
        var living = new Ring(live.stream());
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
                peer.nextPingNanos = lastTickNanos;
                peer.reachedNanos = isSuspect(peer) ? peer.reachedNanos : lastTickNanos;
            }
            // One whose pauses pass for deaths keeps its record, or it would never be found slow.
            if (peer.watched && !watched && !peer.dead) {
                peer.waits = new Waits();
            }
            peer.watching &= watched;
            peer.watched = watched;
        }
    }

    /** The heartbeat of a node that died before this one met it shows how far its logs had come. */
    private static boolean lacksLastWord(Peer peer) {
        return peer.dead && peer.status == null && !peer.everRead;
    }

    /** The last status of each live peer, in order of address. */
    public List<NodeStatus> livePeers() {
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

    public @Nullable NodeStatus statusOf(String peerAddress) {
        return peerAt(peerAddress).status;
    }

    /**
     * Notes the mean wait of calls that were passed on to a peer, which use other sockets and queues than pings. They also wait
     * for the store, for memory and for merges, so they count only while the peer has no such reason, and not far more load than this node.
     */
    public void relayed(String peerAddress, long meanNanos, long ownLoad) {
        Peer peer = peers.get(peerAddress);
        NodeStatus status = peer == null ? null : peer.status;
        NodeReport report = status == null ? null : status.report();
        if (peer != null && status != null && report != null) {
            boolean explained = report.doubtsStore()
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
        Peer peer = peers.get(peerAddress);
        if (peer != null && isRelaying(peer)) {
            peer.relayedAtNanos = loop.nanoTime();
        }
    }

    private boolean isRelaying(Peer peer) {
        return loop.nanoTime() - peer.relayedAtNanos < timing.failureTimeout().toNanos();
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
        for (Peer peer : peers.values()) {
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

    /** Leaves out those that said they were stopping. */
    public List<String> deadPeers() {
        return peers.values().stream()
                .filter(peer -> peer.dead && (peer.status == null || !peer.status.draining()))
                .map(peer -> peer.address)
                .toList();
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

    /** Whether the peer has answered just now. If not it is pinged, so ask again at the next tick. */
    public boolean confirms(String peerAddress) {
        Peer peer = peerAt(peerAddress);
        boolean fresh = reaches(peerAddress)
                && loop.nanoTime() - peer.reachedNanos <= timing.suspicion().toNanos();
        if (!fresh) {
            pingUnlessPinging(peer);
        }
        return fresh;
    }

    /** Whether a ping has gone unanswered for longer than a collection usually takes. It is a reason to prepare, not to act. */
    public boolean isLate(String peerAddress) {
        Peer peer = peers.get(peerAddress);
        return peer != null && peer.ticksUnanswered >= 2;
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
                peers.values().stream().anyMatch(this::onlyAnswers)
                        ? new NodeStatus.Stall(
                                "being reached by other nodes",
                                inTouchMillis,
                                "they answer, but their own pings do not arrive. Check this node's certificate, its"
                                        + " advertised address and its firewall")
                        : new NodeStatus.Stall("reaching most other nodes", inTouchMillis, lastPingFailure));
    }

    /** Set while another process runs under this node's address. */
    public Optional<NodeStatus.Stall> twin() {
        return duplicates.stall();
    }

    /** Told of every call that reaches this process. */
    public void called(Call<?> call) {
        duplicates.called(call);
    }

    /** Completes with the reason if this node must leave its address to another process. */
    public CompletableFuture<String> ousted() {
        return duplicates.ousted();
    }

    /** Whether this run has at some time been in touch with most live nodes. May be called from any thread. */
    public boolean hasMetPeers() {
        return metPeers;
    }

    /** Whether the node at the address is known to be dead. An unknown one is watched from now on. */
    public boolean isDead(String peerAddress) {
        return peerAt(peerAddress).dead;
    }

    /** The same as {@link #heard}, on a connection that the peer opened, which shows that this node can be reached. */
    public void pingedBy(NodeStatus status) {
        heard(status);
        Peer peer = peers.get(status.address());
        if (peer != null) {
            peer.everCalled = true;
            peer.calledNanos = loop.nanoTime();
        }
    }

    /** A peer that is trusted has spoken directly. */
    public void heard(NodeStatus status) {
        if (!status.address().equals(address)) {
            Peer peer = peerAt(status.address());
            peer.spokeNanos = loop.nanoTime();
            peer.movedHeartbeats = 0;
            peer.foreignRun = null;
            peer.ticksUnanswered = 0;
            hear(peer, status);
        }
    }

    /** Tells every peer this node's status ahead of its next ping: a watcher at once, and the others a few changes at a time. */
    public void announce() {
        boolean stopping = ownStatus.get().draining();
        for (Peer peer : List.copyOf(peers.values())) {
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
        Peer peer = peerAt(peerAddress);
        long soon = peer.pingedNanos + timing.suspicion().toNanos();
        peer.nextPingNanos = soon - peer.nextPingNanos < 0 ? soon : peer.nextPingNanos;
    }

    private void pingUnlessPinging(Peer peer) {
        if (peer.pinging) {
            peer.nextPingNanos = loop.nanoTime();
        } else {
            ping(peer);
        }
    }

    private Peer peerAt(String peerAddress) {
        ringChanged |= !peers.containsKey(peerAddress);
        return peers.computeIfAbsent(peerAddress, _ -> new Peer(peerAddress, loop.nanoTime()));
    }

    private boolean isSuspect(Peer peer) {
        return loop.nanoTime() - peer.reachedNanos
                > timing.suspicion().toNanos()
                        + pingInterval(peer).toNanos()
                        - timing.tick().toNanos();
    }

    /** Late answers never come all at one moment, so each counts until most have come. */
    private boolean isInTouch(Peer peer) {
        return (!isSuspect(peer) || (peer.everReached && peer.reachedNanos - inTouchNanos > 0)) && !onlyAnswers(peer);
    }

    /** Whether this node reaches the peer, and the peer has long not reached this node. It may not be watching it. */
    private boolean onlyAnswers(Peer peer) {
        return !peer.dead
                && !isSuspect(peer)
                && loop.nanoTime() - peer.calledNanos
                        > timing.isolation()
                                .plus(timing.farPingInterval(peers.size()))
                                .toNanos();
    }

    /** The same for a run that has just begun, which waits to see. */
    private boolean mayYetOnlyAnswer(Peer peer) {
        return peer.everReached
                ? !peer.everCalled
                : loop.nanoTime() - peer.reachedNanos <= timing.isolation().toNanos();
    }

    private Duration pingInterval(Peer peer) {
        return peer.watched ? timing.tick() : timing.farPingInterval(peers.size());
    }

    /**
     * A node that is itself slow accuses later, by up to 18 s. Its own queues may be why it hears nothing, its peer is likely to
     * be short of the same thing, and it could not carry more shards.
     */
    private long silenceNanos(Peer peer) {
        return (peer.watching ? timing.failureTimeout() : timing.strangerTimeout())
                .plus(allowance())
                .toNanos();
    }

    /** How much longer than usual a silence must last before this node, being slow itself, concludes anything from it. */
    Duration allowance() {
        return Duration.ofNanos(PATIENCE_PER_WAIT
                * Math.max(0, slownessNanos - timing.quickHeartbeat().toNanos()));
    }

    /**
     * Of two equal sides of a cut, the one with the lowest address counts as the larger. That node gives way if the other
     * side cannot reach it, since clients may not either. A peer with store trouble has no say if it only answers, since that
     * trouble is the likelier reason that its pings do not arrive. Nor has it in a tie, since it could take no shard.
     */
    private boolean isMost(Predicate<Peer> onThisSide, Predicate<Peer> cannotReachThisNode) {
        List<Peer> live = peers.values().stream()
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

    private void hear(Peer peer, NodeStatus status) {
        if (!peer.isNews(status)) {
            return;
        }
        NodeStatus before = peer.dead ? null : peer.status;
        peer.note(status);
        highWater.saw(status);
        peer.aliveNanos = loop.nanoTime();
        if (peer.dead) {
            peer.dead = false;
            peer.accusedUntilNanos = peer.aliveNanos;
            ringChanged = true;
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
                && ClusterView.isAble(a) == ClusterView.isAble(b)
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
                        pingInterval(peer).toNanos(),
                        peer.dead ? timing.failureTimeout().toNanos() : 0)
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
                if (isSuspect(peer)) {
                    // When a cut heals, the peer's pings may take a little longer to get through.
                    peer.calledNanos = loop.nanoTime();
                }
                peer.everReached = true;
                peer.answered(loop.nanoTime(), timing.suspicion().toNanos());
                peer.watching = peer.watched;
                peer.reachedNanos = loop.nanoTime();
                heard(pong.status());
            } else if (failure != null
                    && TidewaterException.from(failure) instanceof Transport.ConnectionRefused
                    && peer.movedHeartbeats < 2) {
                // A firewall can refuse too, which shows when the heartbeat goes on moving.
                declareDead(peer, "nothing is listening there");
            } else if (failure != null && TidewaterException.from(failure) instanceof PeerHandshake.Stranger stranger) {
                metStranger(peer, stranger);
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

    private void metStranger(Peer peer, PeerHandshake.Stranger stranger) {
        if (stranger.copiedRun != null) {
            peer.foreignRun = stranger.copiedRun;
            peer.movedHeartbeats = 0;
        }
        // A member whose heartbeat goes on moving is alive, though its address leads elsewhere from here.
        if (peer.movedHeartbeats < 2) {
            declareDead(peer, String.valueOf(stranger.getMessage()));
        }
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
                        ? timing.tick().toNanos() / 2 + allowance().toNanos() / 4
                        : Math.max(
                                timing.slowHeartbeat().toNanos(),
                                timing.heartbeatReadSpacing(peers.size(), farSuspects)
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

    private void declareDead(Peer peer, String why) {
        if (!peer.dead) {
            peer.accusedUntilNanos = loop.nanoTime() + timing.strangerTimeout().toNanos();
        }
        countAsDead(peer, why);
    }

    private void countAsDead(Peer peer, String why) {
        if (!peer.dead) {
            LOG.info("node {} counts as dead: {}", peer.address, why);
            peer.dead = true;
            ringChanged = true;
            onChange.run();
        }
    }

    /** The last run's heartbeat may be all that shows how long its logs are, so it is not overwritten until that is kept. */
    private CompletableFuture<Void> beat() {
        lastHeartbeatNanos = loop.nanoTime();
        if (inherited == null || inherited.isCompletedExceptionally()) {
            inherited = loop.resume(heartbeats.inherit(address, this::inherit));
        }
        return inherited.thenCompose(_ -> left
                ? Futures.failed(new TidewaterException(ErrorCode.UNAVAILABLE, "this node is stopping"))
                : heartbeats.write(ownStatus.get(), restarts, duplicates.contest()));
    }

    private CompletableFuture<Void> discover() {
        nextDiscoveryNanos = loop.nanoTime() + timing.discovery().toNanos();
        return loop.resume(heartbeats.addresses()).thenAccept(listed -> {
            listed.stream().filter(other -> !other.equals(address)).forEach(this::peerAt);
            ringChanged |= peers.values().removeIf(peer -> peer.dead && !listed.contains(peer.address));
            peers.values().stream()
                    .filter(peer -> peer.dead
                            && loop.nanoTime() - peer.aliveNanos
                                    > timing.deadNodeExpiry().toNanos())
                    .forEach(peer -> heartbeats.delete(peer.address));
        });
    }
}
