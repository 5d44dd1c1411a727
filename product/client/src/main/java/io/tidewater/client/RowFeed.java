package io.tidewater.client;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Markers;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.stream.NamedRows;
import io.tidewater.client.stream.RowSource;
import io.tidewater.client.transaction.PartWriter;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Feeds a transaction or a part from a thread that may block.
 *
 * @param abandon ends the writer, once an append has failed after some of its rows were taken
 */
record RowFeed(
        Supplier<TableDefinition> table,
        boolean cutsNanoseconds,
        Function<Schema, CompletableFuture<Schema>> bring,
        Function<RowBatch, CompletableFuture<Void>> writer,
        Runnable abandon,
        Waiter waiter) {
    void append(RowBatch batch) {
        CompletableFuture<Void> room = writer.apply(batch);
        try {
            waiter.await(room);
        } catch (RuntimeException failure) {
            abandon.run();
            throw failure;
        }
    }

    void deleteKeys(Iterable<? extends Map<String, ?>> keys) {
        append(Markers.of(table.get(), keys));
    }

    /** Holds one batch of the rows at a time, so there may be any number of them. */
    void append(Iterable<? extends Map<String, ?>> rows) {
        var source = new RowSource(rows);
        TableDefinition known = table.get();
        Rounding rounding = known.rounding().cuttingNanoseconds(cutsNanoseconds);
        var named = new NamedRows(
                source.upcoming(), known.schema(), rounding, columns -> waiter.await(bring.apply(columns)));
        long index = 0;
        boolean inPart = false;
        try {
            while (source.hasNext()) {
                Optional<BadRowException> bad = named.add(source.next());
                if (bad.isPresent()) {
                    throw bad.get().atRow(index);
                }
                index++;
                if (named.builder().sizeBytes() >= PartWriter.BATCH_BYTES / 8 * 7) {
                    append(named.builder().build());
                    inPart = true;
                }
            }
            append(named.builder().build());
            inPart = false;
        } finally {
            if (inPart) {
                abandon.run();
            }
        }
    }
}
