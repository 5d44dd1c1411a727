package io.tidewater.server.tables;

import io.tidewater.api.table.TableName;
import io.tidewater.client.table.Deletes;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import java.util.Map;
import java.util.function.ToLongBiFunction;

/** The route that deletes rows. A delete lives only as long as its request. */
public final class DeleteApi {
    record RowsToDelete(String where, boolean dryRun) {}

    private final ClientLogic client;
    private final ToLongBiFunction<Exchange, String> counter;

    /** @param counter counts the rows of a request's table that pass a filter */
    public DeleteApi(ClientLogic client, ToLongBiFunction<Exchange, String> counter) {
        this.client = client;
        this.counter = counter;
    }

    public Endpoint endpoint() {
        return Endpoint.of("POST", "/v1/tables/{table}/delete", Handler.waiting(this::delete));
    }

    private Answer delete(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        RowsToDelete wanted = StrictReader.JSON.read(exchange.takeBody(), RowsToDelete.class);
        return wanted.dryRun()
                ? Answer.json(Map.of("rows", counter.applyAsLong(exchange, wanted.where())))
                : Answer.json(exchange.await(
                        new Deletes(client.caller(exchange), client.scheduler()).delete(table, wanted.where())));
    }
}
