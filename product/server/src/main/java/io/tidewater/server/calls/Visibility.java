package io.tidewater.server.calls;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import io.tidewater.server.access.Grant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Cuts answers about the whole cluster down to what a token for some namespaces may see. */
final class Visibility {
    private Visibility() {}

    /** Asks for each namespace apart. Filtering one page afterwards would shorten it, which reads as the end. */
    static CompletableFuture<Reply.Tables> list(Caller caller, Call.ListTables call, Grant grant) {
        return Operation.run(
                caller,
                operation -> operation
                        .all(grant.namespaces().stream()
                                .map(namespace -> operation.call(new Call.ListTables(
                                        call.position(),
                                        namespace,
                                        call.containing(),
                                        call.after(),
                                        call.limit(),
                                        call.onePerNamespace())))
                                .toList())
                        .thenApply(pages -> merge(pages, call.limit())));
    }

    static Call.Top narrow(Call.Top call, Grant grant) {
        return new Call.Top(narrow(call.namespaces(), grant), call.limit());
    }

    static Call.Usage narrow(Call.Usage call, Grant grant) {
        return new Call.Usage(narrow(call.namespaces(), grant), call.days());
    }

    private static @Nullable List<String> narrow(@Nullable List<String> asked, Grant grant) {
        return asked != null || grant.seesEverything() ? asked : List.copyOf(grant.namespaces());
    }

    /** A shard's problem, its rewrites and a stall may name any table. */
    static Reply.Status hideProblems(Reply.Status status) {
        List<NodeStatus> nodes = status.nodes().stream()
                .map(node -> new NodeStatus(
                        node.address(),
                        node.run(),
                        node.startedAtMillis(),
                        node.beat(),
                        node.steady(),
                        node.failedLately(),
                        node.lagging(),
                        node.draining(),
                        node.storeReachable(),
                        node.capacity(),
                        node.shards().stream().map(Visibility::hideProblem).toList(),
                        node.pool(),
                        new NodeStatus.Stalled(node.stalled().count(), List.of()),
                        node.format(),
                        node.report(),
                        node.zone()))
                .toList();
        return new Reply.Status(
                nodes,
                status.silent(),
                status.routes(),
                status.settled(),
                status.placer(),
                status.aside(),
                status.level());
    }

    private static Reply.Tables merge(List<Reply.Tables> pages, int limit) {
        List<TableName> names = pages.stream()
                .flatMap(page -> page.tables().stream())
                .sorted()
                .limit(limit)
                .toList();
        return new Reply.Tables(
                names, pages.stream().mapToLong(Reply.Tables::end).min().orElseThrow());
    }

    private static ShardStatus hideProblem(ShardStatus shard) {
        return shard.problem() == null && shard.rewrites() == null
                ? shard
                : new ShardStatus(
                        shard.id(),
                        shard.epoch(),
                        shard.serving(),
                        shard.position(),
                        shard.snapshotPosition(),
                        shard.tablets(),
                        shard.load(),
                        shard.rowsPerSecond(),
                        shard.unmergedBytes(),
                        shard.oldestUnmergedMillis(),
                        shard.problem() == null ? null : "has a problem, which a token for every namespace can read");
    }
}
