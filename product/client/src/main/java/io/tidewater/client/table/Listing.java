package io.tidewater.client.table;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.protocol.routing.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One page of table names, merged from every shard. Each reply says where the next shard starts. */
final class Listing {
    /** Arcs of the ring that are walked side by side: one for each shard of a new cluster, though any number works. */
    private static final int ARCS = 12;

    private static final int NAMES_PER_CALL = 1_000;

    private final Operation operation;
    private final Call.ListTables query;
    private final NavigableSet<TableName> found;

    /** The query's position does not count. */
    Listing(Operation operation, Call.ListTables query) {
        if (query.limit() < 1) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "a page holds at least one table");
        }
        this.operation = operation;
        this.query = query;
        this.found = new ConcurrentSkipListSet<>(
                query.onePerNamespace()
                        ? Comparator.comparing(TableName::namespace)
                        : Comparator.<TableName>naturalOrder());
    }

    CompletableFuture<List<TableName>> fetch() {
        return operation
                .all(IntStream.range(0, ARCS)
                        .mapToObj(arc -> walk(startOf(arc), startOf(arc + 1), query.after(), query.limit()))
                        .toList())
                .thenApply(done -> found.stream().limit(query.limit()).toList());
    }

    private static long startOf(int arc) {
        return arc * HashSpace.SIZE / ARCS;
    }

    /** Takes {@code wanted} more names from the shard at {@code position}, then moves on to the arc's other shards. */
    private CompletableFuture<Void> walk(long position, long arcEnd, @Nullable TableName from, int wanted) {
        int asked = Math.min(wanted, NAMES_PER_CALL);
        return operation
                .call(new Call.ListTables(
                        position, query.namespace(), query.containing(), from, asked, query.onePerNamespace()))
                .thenCompose(page -> {
                    List<TableName> names = page.tables();
                    found.addAll(names);
                    if (names.size() >= asked && wanted > names.size()) {
                        return walk(position, arcEnd, names.get(names.size() - 1), wanted - names.size());
                    }
                    if (page.end() <= position) {
                        throw new TidewaterException(
                                ErrorCode.INTERNAL, "the shard at " + position + " ends at " + page.end());
                    }
                    return page.end() < arcEnd
                            ? walk(page.end(), arcEnd, query.after(), query.limit())
                            : CompletableFuture.completedFuture(null);
                });
    }
}
