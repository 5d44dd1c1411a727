package io.tidewater.bench.load;

import static java.util.Objects.requireNonNull;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.Workload.Past;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Gives new tables their {@linkplain Past past} before time 0, by appending and checkpointing as any job would. */
record Ageing(Tidewater client, Dataset dataset) {
    private static final String STREAM = "past";
    private static final int TABLES_AT_ONCE = 250;
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /** A cluster that has other work may never be idle. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(4);

    private record Aged(Table table, Past past, StreamWriter writer) {}

    /** These commits come far faster than a month's would. So maintenance is let catch up before the last few, which set each table's stage. */
    void run(List<Table> tables, Function<Table, TableDefinition> definitions) {
        List<Aged> all = InFlight.map(
                tables,
                TABLES_AT_ONCE,
                table -> client.async()
                        .streams()
                        .open(definitions.apply(table), STREAM, StreamOptions.defaults())
                        .thenApply(writer ->
                                new Aged(table, requireNonNull(table.group().past()), writer)));
        InFlight.map(all, TABLES_AT_ONCE, each -> commit(each, 0, each.past.rows(), each.past.leastRows()));
        if (!all.isEmpty()) {
            awaitIdleWorkers();
        }
        InFlight.map(
                all,
                TABLES_AT_ONCE,
                each -> commit(each, each.past.leastRows(), 1, each.table.pastRows())
                        .thenCompose(_ -> each.writer.close()));
    }

    /** Commits so many rows of the past together, and then each later one before {@code end} by itself. */
    private CompletableFuture<?> commit(Aged aged, int first, int count, int end) {
        return first == end
                ? CompletableFuture.completedFuture(null)
                : aged.writer
                        .append(dataset.makerOf(aged.table).makePast(first, count))
                        .thenCompose(_ -> client.async().checkpoints().checkpoint(dataset.nameOf(aged.table)))
                        .thenCompose(_ -> commit(aged, first + count, 1, end));
    }

    private void awaitIdleWorkers() {
        long start = System.nanoTime();
        while (System.nanoTime() - start < LONGEST_WAIT.toNanos()
                && client.status().nodes().stream().anyMatch(node -> node.pool().background() > 0)) {
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
    }
}
