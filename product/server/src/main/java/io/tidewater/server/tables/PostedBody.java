package io.tidewater.server.tables;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.connection.Poster;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.formats.WholeInput;
import io.tidewater.server.http.Exchange;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Turns a post's body into a batch, within the node's memory for decoding. */
record PostedBody(Exchange exchange, WholeInput input, DecodingMemory memory, Executor bulk) implements Poster.Body {
    /** Rows seldom take more than this many times their text. Those that do are read again, with all the room there is. */
    private static final int USUAL_GROWTH = 8;

    private static final int LEAST_ALLOWANCE_BYTES = 256 << 10;

    /** Columns grow by doubling, and are then encoded. */
    private static final int COPIES = 3;

    /** The number of threads bounds what bodies this small take, so they need not wait behind large ones. */
    private static final int UNCOUNTED_BYTES = 2 << 20;

    /** Whether a note does harm depends on the table's rules, and no tablet refuses a post for outdated ones. */
    boolean needsLatestRules() {
        return input.isArrow() && exchange.await(withMemory(0, input::hasNotedColumns));
    }

    @Override
    public CompletableFuture<byte[]> encodeFor(TableDefinition table) {
        if (!input.isArrow()) {
            return encode(table);
        }
        return withMemory(0, () -> {
                    input.checkNotes(table);
                    return table;
                })
                .thenCompose(this::encode);
    }

    @Override
    public CompletableFuture<byte[]> encodeRepeatFor(TableDefinition table) {
        return encode(table);
    }

    @Override
    public CompletableFuture<Optional<Schema>> newColumnsFor(TableDefinition table) {
        return withMemory(usualBytes(), () -> input.newColumns(table.schema())).thenCompose(found -> {
            if (found.isEmpty()) {
                return Futures.completed(found);
            }
            Schema gained = table.history().with(found.get());
            return encode(table.withSchema(gained))
                    .thenApplyAsync(rows -> BatchCodec.validate(gained, rows) == 0 ? Optional.empty() : found, bulk);
        });
    }

    private CompletableFuture<byte[]> encode(TableDefinition table) {
        return encode(table, usualBytes())
                .exceptionallyCompose(failure ->
                        has(failure, ErrorCode.LIMIT_EXCEEDED) && usualBytes() < RowChecker.MOST_DECODED_BYTES
                                ? encode(table, RowChecker.MOST_DECODED_BYTES)
                                : Futures.failed(failure));
    }

    private CompletableFuture<byte[]> encode(TableDefinition table, int limitBytes) {
        return withMemory(limitBytes, () -> {
            byte[] batch = BatchCodec.encode(input.decode(table, limitBytes));
            BatchCodec.checkSize(batch.length);
            exchange.countBytes(batch.length - input.plainBytes());
            return batch;
        });
    }

    private <T> CompletableFuture<T> withMemory(int rowBytes, Supplier<T> work) {
        long bytes = input.plainBytes() + (long) COPIES * rowBytes;
        DecodingMemory.Lease lease = memory.lease();
        Supplier<T> unlessAbandoned = () -> {
            exchange.checkConnected();
            return work.get();
        };
        return Futures.done()
                .thenComposeAsync(_ -> lease.take(bytes > UNCOUNTED_BYTES ? bytes : 0, unlessAbandoned, bulk), bulk)
                .whenComplete((_, _) -> lease.giveBack());
    }

    private int usualBytes() {
        return (int) Math.min(
                RowChecker.MOST_DECODED_BYTES, LEAST_ALLOWANCE_BYTES + (long) USUAL_GROWTH * input.plainBytes());
    }

    private static boolean has(Throwable failure, ErrorCode code) {
        return TidewaterException.from(failure).code() == code;
    }
}
