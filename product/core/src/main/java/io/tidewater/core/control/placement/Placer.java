package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.Timing;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of the cluster map fresh. The map says which node should own each shard. If this node is the placer, or
 * should take over that role, it also writes the next map. A node takes the role by writing a map, so put-if-absent decides between
 * two that try. Nothing is written while nothing changes. Runs on the loop.
 */
public final class Placer {

    private static final Logger LOG = LoggerFactory.getLogger(Placer.class);

    private final Scheduler loop;
    private final Timing timing;
    private final MapStore maps;
    private final Stalls stalls;
    private final Runnable onNewMap;
    private Optional<String> onlyLateNode = Optional.empty();
    private String lastLateNode = "";
    private long lastLateNanos;
    private long lateSinceNanos;
    private long unstarvedNanos;
    private long attendedNanos;
    private Stalls.@Nullable Work work;

    public Placer(Environment env, Timing timing, Stalls stalls, Runnable onNewMap) {
        this.loop = env.loop();
        this.timing = timing;
        this.maps = new MapStore(env, timing.failureTimeout());
        this.stalls = stalls;
        this.onNewMap = onNewMap;
        this.attendedNanos = loop.nanoTime();
        this.unstarvedNanos = loop.nanoTime();
    }

    public ClusterMap map() {
        return maps.newest();
    }

    /** The node that has long been the only late one, if there is such a node. It is drained although it is busy. */
    public Set<String> overdue() {
        return onlyLateNode
                .filter(_ -> loop.nanoTime() - lateSinceNanos > timing.overdue().toNanos())
                .map(Set::of)
                .orElse(Set.of());
    }

    private void noteLateNode(NodeStatus self, ClusterView view) {
        Optional<String> late = judgesIn(view).anyMatch(self.address()::equals)
                ? new Outliers(view, timing).onlyLateNode()
                : Optional.empty();
        onlyLateNode = late;
        long now = loop.nanoTime();
        late.ifPresent(node -> {
            // A log that has just moved to another bucket has no figures there, so its node seems prompt for a moment.
            if (!node.equals(lastLateNode)
                    || now - lastLateNanos > timing.storeTimeout().toNanos()) {
                lateSinceNanos = now;
            }
            lastLateNode = node;
            lastLateNanos = now;
        });
    }

    /** Takes one look. The placement is worked out only if this node is to write it. */
    public void review(NodeStatus self, ClusterView view, Supplier<Placement> placement) {
        noteLateNode(self, view);
        long heard = view.live().stream()
                .flatMap(node -> Stream.ofNullable(node.report()))
                .mapToLong(NodeReport::map)
                .max()
                .orElse(0);
        if (maps.isBusy()) {
            return;
        }
        if (maps.isBehind(heard)) {
            await(maps.catchUp(heard));
        } else if (hasFreshNews(self) && isMyTurn(self, view)) {
            ClusterMap last = view.map();
            ClusterMap next = placement.get().toMap(self);
            if (!next.saysTheSameAs(last)) {
                await(maps.write(next).thenRun(() -> tellOfChange(view, next)));
            }
        }
    }

    /**
     * A node that has just begun to starve hears its peers late. If they are starving too, their last reports still show them sound,
     * and it would drain whoever is heard first. So it decides nothing until every node has had time to report.
     */
    private boolean hasFreshNews(NodeStatus self) {
        if (Outliers.withheldFrom(self).highPercent() <= Starvation.STARVED_PERCENT) {
            unstarvedNanos = loop.nanoTime();
            return true;
        }
        return loop.nanoTime() - unstarvedNanos > timing.storeTimeout().toNanos();
    }

    /** A placer that has failed or is slow is followed by its first neighbour. If that does not act, the others do in turn. */
    private boolean isMyTurn(NodeStatus self, ClusterView view) {
        List<NodeStatus> takers = view.takers();
        Optional<NodeStatus> placer = view.placer().filter(takers::contains);
        boolean deputy = deputyIn(view).filter(self.address()::equals).isPresent();
        if (placer.isEmpty()) {
            int rank = takers.indexOf(self);
            return deputy
                    || (rank >= 0
                            && loop.nanoTime() - attendedNanos
                                    > timing.stepIn(rank).toNanos());
        }
        attendedNanos = loop.nanoTime();
        return placer.get().equals(self)
                || (deputy
                        && new Outliers(view, timing)
                                .drained(overdue())
                                .contains(view.map().placer()));
    }

    private static Optional<String> deputyIn(ClusterView view) {
        ClusterMap.Member last = view.map().placer();
        return view.neighboursOf(last == null ? "" : last.address(), null).stream()
                .findFirst();
    }

    /** The nodes that judge the reports: the placer, and the one that would replace it. */
    public static Stream<String> judgesIn(ClusterView view) {
        return Stream.concat(view.placer().map(NodeStatus::address).stream(), deputyIn(view).stream());
    }

    private void await(CompletableFuture<Void> request) {
        Stalls.Work begun = work == null ? stalls.begin("keeping up with the cluster map") : work;
        begun.blame("the first bucket refuses it or does not answer, so no shard is moved for balance");
        work = begun;
        request.thenRun(() -> {
            begun.end();
            work = null;
            attendedNanos = loop.nanoTime();
            onNewMap.run();
        });
    }

    private void tellOfChange(ClusterView view, ClusterMap written) {
        ClusterMap last = view.map();
        if (written.equals(map())) {
            if (!Objects.equals(last.placer(), written.placer())) {
                LOG.info("this node is now the placer");
            }
            view.live().stream()
                    .filter(node -> written.drains(node) && !last.drains(node))
                    .forEach(node -> LOG.warn(
                            "node {} cannot keep up while others can, so its shards move: {}",
                            node.address(),
                            new Outliers(view, timing).describe(node)));
        }
    }
}
