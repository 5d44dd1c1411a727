package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.control.placement.ClusterView.Holder;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's view of who has each shard, which gives clients their routes. It is only ever a hint. Runs on the loop. */
@SuppressWarnings("UndefinedEquals") // Futures are keys by identity.
public final class RoutingTable {

    /**
     * A shard that no able node has.
     *
     * @param taker the node that should take it
     * @param overdue how long ago that node should have begun; negative while its last holder may be handing it on
     */
    public record Orphan(ShardId shard, String taker, Duration overdue) {}

    private static final Duration REST = Duration.ofSeconds(20);

    private final @Nullable String cluster;
    private final ShardMap map;
    private final Scheduler loop;
    private final Timing timing;
    private final Map<ShardId, Holder> lastHolders = new HashMap<>();
    private final Map<ShardId, Long> lastLoads = new HashMap<>();
    private final Map<ShardId, Long> takeAtNanos = new HashMap<>();
    private final Map<CompletableFuture<Reply>, List<Route>> doubters = new LinkedHashMap<>();
    private ClusterView view = new ClusterView(ClusterMap.empty(0), List.of(), List.of());
    private Map<String, Route> routesByShard = Map.of();
    private Reply.Routes routes = Reply.Routes.NONE;
    private List<Orphan> orphans = List.of();
    private long patientUntilNanos;
    private long changedNanos;
    private long shrunkUntilNanos;
    private long knownLoad;
    private long loadKnownNanos;

    public RoutingTable(@Nullable String cluster, ShardMap map, Scheduler loop, Timing timing) {
        this.cluster = cluster;
        this.map = map;
        this.loadKnownNanos = loop.nanoTime();
        this.loop = loop;
        this.timing = timing;
        this.changedNanos = loop.nanoTime();
        this.shrunkUntilNanos = loop.nanoTime();
        this.patientUntilNanos = loop.nanoTime();
    }

    /** No shard is dealt for this long. */
    public void awaitOwners(Duration patience) {
        patientUntilNanos = loop.nanoTime() + patience.toNanos();
    }

    public void update(ClusterView fresh) {
        if (fresh.takers().size() < view.takers().size()) {
            shrunkUntilNanos = loop.nanoTime() + timing.deadNodeExpiry().toNanos();
        }
        view = fresh;
        List<NodeStatus> live = view.live();
        live.forEach(node -> node.shards().forEach(shard -> map.learn(shard.id())));
        var dealt = new LinkedHashMap<ShardId, String>();
        long load = 0;
        for (ShardId shard : map.shards()) {
            Holder holder = holderOf(shard);
            load += holder == null ? 0 : holder.shard().load();
            if (holder != null && holder.node().storeReachable()) {
                lastHolders.put(shard, holder);
                if (holder.shard().serving()) {
                    lastLoads.put(shard, holder.shard().load());
                }
                takeAtNanos.remove(shard);
            } else {
                Optional.ofNullable(lastHolders.get(shard))
                        .flatMap(view::standbyOf)
                        .or(() -> view.takerOfStray(shard))
                        .ifPresent(taker -> dealt.put(shard, taker));
                takeAtNanos.computeIfAbsent(
                        shard,
                        _ -> loop.nanoTime()
                                + Math.max(
                                        patientUntilNanos - loop.nanoTime(),
                                        graceFor(shard, live).toNanos()));
            }
        }
        orphans = dealt.entrySet().stream()
                .map(deal -> new Orphan(
                        deal.getKey(),
                        deal.getValue(),
                        Duration.ofNanos(loop.nanoTime() - takeAtNanos.getOrDefault(deal.getKey(), 0L))))
                .toList();
        publish(dealt, live);
        noteLoad(load);
    }

    /**
     * A load that is still rising is not at rest, or shards would stay until it had stopped, and then all move for the last
     * few percent. One that only creeps up, or fades and comes back, is not rising.
     */
    private void noteLoad(long load) {
        long now = loop.nanoTime();
        boolean rising = load > knownLoad + knownLoad / 10;
        if (rising) {
            changedNanos = now;
        }
        if (rising || now - loadKnownNanos > REST.toNanos()) {
            knownLoad = Math.clamp(knownLoad, load, load + load / 2);
            loadKnownNanos = now;
        }
    }

    /** The load that the shard was last known to have, or half of its parent's. */
    public long lastLoadOf(ShardId shard) {
        Long own = lastLoads.get(shard);
        return own != null
                ? own
                : shard.parent(map.roots()).map(this::lastLoadOf).orElse(0L) / 2;
    }

    /** A live node that lets a shard go has usually passed it on, and news of the taker is on its way. */
    private Duration graceFor(ShardId shard, List<NodeStatus> live) {
        Holder last = lastHolders.get(shard);
        if (last == null) {
            last = shard.parent(map.roots()).map(lastHolders::get).orElse(null);
        }
        String run = last == null ? "" : last.node().run();
        return live.stream().anyMatch(node -> node.run().equals(run) && node.storeReachable())
                ? timing.failureTimeout().dividedBy(2)
                : Duration.ZERO;
    }

    private void publish(Map<ShardId, String> dealt, List<NodeStatus> live) {
        var fresh = new LinkedHashMap<String, Route>();
        for (ShardId shard : map.shards()) {
            Holder holder = holderOf(shard);
            Holder last = lastHolders.get(shard);
            boolean inGrace = loop.nanoTime() - takeAtNanos.getOrDefault(shard, loop.nanoTime()) < 0;
            String address = inGrace
                    ? (last == null ? null : last.node().address())
                    : dealt.getOrDefault(
                            shard, holder == null ? null : holder.node().address());
            fresh.put(shard.name(), shard.routeTo(address));
        }
        var next = new Reply.Routes(
                List.copyOf(fresh.values()),
                live.stream().map(NodeStatus::address).toList(),
                live.stream().map(NodeStatus::run).toList(),
                cluster,
                view.zones().isEmpty() ? null : view.zones());
        if (!next.equals(routes)) {
            routes = next;
            changedNanos = loop.nanoTime();
            routesByShard = fresh;
            doubters.entrySet().stream()
                    .filter(doubter -> replaces(doubter.getValue()))
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(reply -> reply.complete(next));
        }
    }

    public Reply.Routes routes() {
        return routes;
    }

    public Route routeOf(ShardId shard) {
        return routesByShard.getOrDefault(shard.name(), shard.routeTo(null));
    }

    private @Nullable Holder holderOf(ShardId shard) {
        return view.holderOf(shard.name());
    }

    /** Whether for some time no route has changed and the load has not risen. */
    public boolean isAtRest() {
        return loop.nanoTime() - changedNanos > REST.toNanos();
    }

    /** Whether a node has died, stopped or been drained in the last few minutes. */
    public boolean hasShrunkLately() {
        return loop.nanoTime() - shrunkUntilNanos < 0;
    }

    /** Whether this run of the node is still among the takers. */
    public boolean mayHaveShards(NodeStatus node) {
        return view.takers().stream().anyMatch(taker -> taker.run().equals(node.run()));
    }

    public List<Orphan> orphans() {
        return orphans;
    }

    public boolean allServed() {
        return map.shards().stream()
                .map(this::holderOf)
                .allMatch(holder -> holder != null
                        && holder.shard().serving()
                        && holder.node().storeReachable());
    }

    /** Answers at once, or when a doubted route is replaced, which is how a waiting client learns of a takeover. */
    public void answer(Call.GetRoutes call, CompletableFuture<Reply> reply) {
        if (call.doubted().isEmpty() || call.waitMillis() <= 0 || replaces(call.doubted())) {
            reply.complete(routes);
            return;
        }
        doubters.put(reply, call.doubted());
        Scheduler.Timer expiry = loop.schedule(Duration.ofMillis(call.waitMillis()), () -> reply.complete(routes));
        loop.resume(reply).whenComplete((_, _) -> {
            expiry.cancel();
            doubters.remove(reply);
        });
    }

    private boolean replaces(List<Route> doubted) {
        for (Route route : doubted) {
            Route current =
                    route.start() >= 0 && route.start() < HashSpace.SIZE ? routeOf(map.shardAt(route.start())) : route;
            if (current.address() != null && !current.equals(route)) {
                return true;
            }
        }
        return false;
    }
}
