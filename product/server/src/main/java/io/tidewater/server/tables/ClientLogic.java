package io.tidewater.server.tables;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.formats.RowFormats;
import io.tidewater.formats.arrow.ArrowReader;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.server.calls.Gateway;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import io.tidewater.server.http.Requester;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The Java client's own logic, run for the life of one request with the rights of its sender. */
public record ClientLogic(Gateway gateway, Scheduler scheduler) {
    public Caller caller(Requester sender) {
        return gateway.callerFor(sender.grant());
    }

    public Tables tables(Requester sender) {
        return new Tables(caller(sender), scheduler);
    }

    public Checkpoints checkpoints(Exchange exchange) {
        return new Checkpoints(caller(exchange), scheduler);
    }

    Streams streams(Exchange exchange) {
        return new Streams(caller(exchange), scheduler);
    }

    Transactions transactions(Exchange exchange) {
        return new Transactions(caller(exchange), scheduler);
    }

    String drawId() {
        return Ids.draw(scheduler);
    }

    /** The table in the request's path. It blocks. */
    TableDefinition describe(Exchange exchange) {
        return exchange.await(tables(exchange).describe(exchange.parameters().table()))
                .definition();
    }

    /**
     * Sends rows in the last schema of {@code known}, and if they have other columns, once more in a schema that has them. It blocks.
     *
     * @param bulk calls {@code send}, since rows are decoded on the thread that sends them
     * @param placeIsTaken whether they can only be a repeat, which its tablet must judge though new rows would be refused here
     */
    <T> T sendRows(
            Exchange exchange,
            TableDefinition known,
            SentRows rows,
            Executor bulk,
            BooleanSupplier placeIsTaken,
            BiFunction<TableDefinition, SentRows, CompletableFuture<T>> send) {
        Function<TableDefinition, T> sendIn = table -> {
            SentRows ready = convert(exchange, rows, table, bulk, placeIsTaken);
            return exchange.await(
                    exchange.await(CompletableFuture.supplyAsync(() -> exchange.tie(send.apply(table, ready)), bulk)));
        };
        if (rows.format() == RowFormat.ARROW) {
            if (rows.bytes().length == 0) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        "the Arrow stream is empty, and has no end marker: its producer may have died. To send no rows, leave out the content type");
            }
            refuseIfNew(exchange, () -> ArrowReader.checkBody(rows.bytes(), known), bulk, placeIsTaken);
        }
        try {
            return sendIn.apply(known);
        } catch (TidewaterException refused) {
            if (refused.code() != ErrorCode.BAD_ROWS) {
                throw refused;
            }
            return exchange.await(CompletableFuture.supplyAsync(
                            () -> RowFormats.newColumns(rows.format(), rows.bytes(), known.schema()), bulk))
                    .map(columns -> exchange.await(caller(exchange).call(new Call.BringColumns(known, columns)))
                            .definition())
                    .filter(later -> later.schemaId() > known.schemaId())
                    .map(sendIn)
                    .orElseThrow(() ->
                            new TidewaterException(ErrorCode.BAD_ROWS, PostedFormat.withParametersForFlags(refused)));
        }
    }

    private static SentRows convert(
            Exchange exchange, SentRows rows, TableDefinition table, Executor bulk, BooleanSupplier placeIsTaken) {
        if (!rows.needsConverting()) {
            return rows;
        }
        try {
            return exchange.await(CompletableFuture.supplyAsync(() -> rows.convertedFor(table), bulk));
        } catch (TidewaterException refused) {
            rethrowIfNew(refused, placeIsTaken);
            return exchange.await(CompletableFuture.supplyAsync(() -> rows.convertedAsRepeatFor(table), bulk));
        }
    }

    /** Makes a check that the owner will not. Rows that fail it are still sent if they can only be a repeat. */
    private static void refuseIfNew(Exchange exchange, Runnable check, Executor bulk, BooleanSupplier placeIsTaken) {
        try {
            exchange.await(CompletableFuture.runAsync(check, bulk));
        } catch (TidewaterException refused) {
            rethrowIfNew(refused, placeIsTaken);
        }
    }

    private static void rethrowIfNew(TidewaterException refused, BooleanSupplier placeIsTaken) {
        if (refused.code() != ErrorCode.BAD_ROWS || !placeIsTaken.getAsBoolean()) {
            throw refused;
        }
    }

    /** The revision of the rules that the sender saw, if it says so. A change is refused if its rule has been set since. */
    static Optional<Integer> revisionIn(Parameters given) {
        return given.number("revision", 0, Integer.MAX_VALUE).map(Math::toIntExact);
    }
}
