package io.tidewater.bench.load;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.Workload.Past;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.util.concurrent.CompletableFuture;

/** Gives a new table its {@linkplain Past past} before time 0, by appending and checkpointing as any job would. */
record Ageing(Tidewater client, Dataset dataset, Table table, Past past) {
    private static final String STREAM = "past";

    CompletableFuture<?> run(TableDefinition definition) {
        return client.async()
                .streams()
                .open(definition, STREAM, StreamOptions.defaults())
                .thenCompose(writer -> commit(writer, 0, past.days()));
    }

    /** Commits these rows of the past, and then each later one by itself. */
    private CompletableFuture<Long> commit(StreamWriter writer, int first, int count) {
        int next = first + count;
        return writer.append(dataset.makerOf(table).makePast(first, count))
                .thenCompose(_ -> client.async().checkpoints().checkpoint(dataset.nameOf(table)))
                .thenCompose(_ -> next < table.pastRows() ? commit(writer, next, 1) : writer.close());
    }
}
