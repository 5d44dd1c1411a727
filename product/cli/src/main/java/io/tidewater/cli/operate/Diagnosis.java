package io.tidewater.cli.operate;

import static io.tidewater.cli.operate.Verdict.Health.DEGRADED;
import static io.tidewater.cli.operate.Verdict.Health.HEALTHY;
import static io.tidewater.cli.operate.Verdict.Health.UNHEALTHY;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.AwaitedRewrite;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.checkpoint.Waits;
import io.tidewater.cli.operate.Verdict.Reason;
import io.tidewater.cli.terminal.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads a verdict out of what the nodes say. */
record Diagnosis(Reply.Status status) {
    static final String WATCH = "tidewater status --watch";

    Verdict ofCluster() {
        var reasons = new ArrayList<Reason>();
        for (NodeStatus node : status.nodes()) {
            cutFromStore(node).ifPresent(reasons::add);
            stalls(node).forEach(reasons::add);
            rewrites(node).map(Diagnosis::awaited).forEach(reasons::add);
            if (node.pool().failing() > 0) {
                String failing = Words.counted(node.pool().failing(), "tablet");
                reasons.add(new Reason(
                        UNHEALTHY, failing + " on " + node.address() + " cannot be merged", readLog(node.address())));
            }
            // A node that is cut off gives its shards up too, and tells of that as a stall.
            if (node.draining() && node.stalled().count() == 0) {
                reasons.add(new Reason(HEALTHY, node.address() + " is handing its shards over", WATCH));
            }
        }
        status.routes().forEach(route -> trouble(route).ifPresent(reasons::add));
        for (String address : status.silent()) {
            reasons.add(new Reason(
                    DEGRADED, address + " shows no sign of life", "start the node at " + address + " again"));
        }
        for (String address : status.aside()) {
            reasons.add(new Reason(
                    DEGRADED,
                    address + " was much slower than the other nodes, and gets no shards for now",
                    "check the processors of the node at " + address + ", and its link to the store"));
        }
        if (reasons.isEmpty() && !status.settled()) {
            reasons.add(new Reason(HEALTHY, "shards are being shared out", WATCH));
        }
        return new Verdict(reasons);
    }

    /** What stands between a tablet and its clients, short of anything in the tablet itself. */
    Stream<Reason> ofShardHolding(TableName table, int tablet) {
        long position = HashSpace.positionOf(table, tablet);
        return status.routes().stream()
                .filter(route -> route.contains(position))
                .flatMap(route ->
                        Stream.concat(owner(route).flatMap(Diagnosis::cutFromStore).stream(), trouble(route).stream()))
                .map(reason -> new Reason(reason.health(), "tablet " + tablet + ": " + reason.text(), reason.next()));
    }

    /** Whether stock readers are waiting for the table's files to be written again. */
    Stream<Reason> ofReadersOf(TableName table) {
        return status.nodes().stream()
                .flatMap(Diagnosis::rewrites)
                .filter(rewrite -> rewrite.table().equals(table))
                .map(Diagnosis::awaited);
    }

    private static Stream<AwaitedRewrite> rewrites(NodeStatus node) {
        return node.shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.rewrites()))
                .flatMap(List::stream);
    }

    /** The rewrite is planned work. If it fails or hangs, that shows as a stall. */
    private static Reason awaited(AwaitedRewrite rewrite) {
        // Whole minutes, so that a watch does not print it every second.
        long minutes = Duration.ofMillis(rewrite.waitedMillis()).toMinutes();
        return new Reason(
                HEALTHY,
                "PyIceberg, Polars and similar readers of " + rewrite.table() + " have waited "
                        + (minutes == 0 ? "under a minute" : Words.counted(minutes, "minute"))
                        + " for its older files to be written again",
                "tidewater status " + rewrite.table() + " --watch");
    }

    /** A shard that serves tells of one failure, which may be another table's, so a tablet's own takes its place. */
    Stream<Reason> ofShardAndTablet(Reply.TabletView view) {
        Optional<Reason> own = ofTablet(view);
        String cause = own.filter(reason -> reason.health() == UNHEALTHY)
                .map(_ -> view.progress())
                .map(Reply.Progress::cause)
                .orElse("");
        return Stream.concat(
                ofShardHolding(view.definition().name(), view.tablet())
                        .filter(reason ->
                                reason.health() != DEGRADED || reason.text().contains(cause)),
                Stream.concat(
                        own.stream(), Stream.ofNullable(view.stall()).map(stall -> stalled(stall, view.owner()))));
    }

    static Optional<Reason> ofTablet(Reply.TabletView view) {
        String tablet = "tablet " + view.tablet();
        TableName table = view.definition().name();
        Reply.Progress progress = view.progress();
        if (progress != null && progress.state() != Reply.Progress.State.DONE) {
            String text = tablet + " is " + Waits.describe(progress);
            return Optional.of(
                    progress.state() == Reply.Progress.State.FAILING
                            ? new Reason(UNHEALTHY, text, readLog(view.owner()))
                            : new Reason(HEALTHY, text, "tidewater status " + table + " --watch"));
        }
        boolean hasRows =
                view.generations().stream().mapToLong(Generation::rows).sum() > 0;
        return hasRows
                ? Optional.of(new Reason(
                        HEALTHY,
                        tablet + " has rows that wait for a checkpoint or a background pass",
                        "tidewater checkpoint " + table))
                : Optional.empty();
    }

    Optional<ShardStatus> shard(Route route) {
        return owner(route).stream()
                .flatMap(node -> node.shards().stream())
                .filter(shard -> shard.id().equals(route.shard()))
                .findAny();
    }

    private Optional<NodeStatus> owner(Route route) {
        return status.nodes().stream()
                .filter(node -> node.address().equals(route.address()))
                .findAny();
    }

    private Optional<Reason> trouble(Route route) {
        String name = "shard " + route.shard();
        ShardStatus shard = shard(route).orElse(null);
        String address = route.address();
        if (shard == null || address == null) {
            return Optional.of(new Reason(UNHEALTHY, name + " has no owner", WATCH));
        }
        if (shard.problem() != null) {
            return Optional.of(new Reason(
                    shard.serving() ? DEGRADED : UNHEALTHY,
                    name + " on " + address + ": " + shard.problem(),
                    readLog(address)));
        }
        return shard.serving()
                ? Optional.empty()
                : Optional.of(new Reason(UNHEALTHY, name + " is replaying its log on " + address, WATCH));
    }

    private static Stream<Reason> stalls(NodeStatus node) {
        List<NodeStatus.Stall> oldest = node.stalled().oldest();
        int untold = node.stalled().count() - oldest.size();
        String others = "work has stalled on " + node.address() + " in " + untold + " more places";
        return Stream.concat(
                oldest.stream().map(stall -> stalled(stall, node.address())),
                untold == 0 ? Stream.empty() : Stream.of(new Reason(UNHEALTHY, others, readLog(node.address()))));
    }

    private static Reason stalled(NodeStatus.Stall stall, String address) {
        String text = stall.what() + " has made no progress on " + address + " since "
                + Units.instant(stall.sinceMillis()) + ": " + stall.cause();
        return new Reason(UNHEALTHY, text, readLog(address));
    }

    private static Optional<Reason> cutFromStore(NodeStatus node) {
        return node.storeReachable()
                ? Optional.empty()
                : Optional.of(
                        new Reason(UNHEALTHY, node.address() + " cannot reach the store", readLog(node.address())));
    }

    private static String readLog(String address) {
        return "read the log of the node at " + address;
    }
}
