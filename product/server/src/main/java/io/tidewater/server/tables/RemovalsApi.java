package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.client.table.Removals;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** The routes that delete rows and set how long they are kept. A delete lives only as long as its request. */
public final class RemovalsApi {
    record Delete(String where, @Nullable Boolean dryRun) {}

    private final ClientLogic client;
    private final ToLongBiFunction<Exchange, String> counter;

    /** @param counter counts the rows of a request's table that pass a filter */
    public RemovalsApi(ClientLogic client, ToLongBiFunction<Exchange, String> counter) {
        this.client = client;
        this.counter = counter;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("POST", "/v1/tables/{table}/delete", waiting(this::delete)),
                Endpoint.of("GET", "/v1/retention/{subject}", waiting(this::retention)),
                Endpoint.of(
                        "PUT",
                        "/v1/retention/{subject}",
                        waiting(exchange ->
                                set(exchange, StrictReader.JSON.read(exchange.takeBody(), Retention.class)))),
                Endpoint.of("DELETE", "/v1/retention/{subject}", waiting(exchange -> set(exchange, null))));
    }

    private Answer delete(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        Delete wanted = StrictReader.JSON.read(exchange.takeBody(), Delete.class);
        long rows = Boolean.TRUE.equals(wanted.dryRun())
                ? counter.applyAsLong(exchange, wanted.where())
                : exchange.await(removals(exchange).delete(table, wanted.where()));
        return Answer.json(Map.of("rows", rows));
    }

    private Answer retention(Exchange exchange) {
        return Answer.json(exchange.await(removals(exchange).retention(subjectOf(exchange))));
    }

    private Answer set(Exchange exchange, @Nullable Retention retention) {
        return Answer.json(exchange.await(removals(exchange).setRetention(subjectOf(exchange), retention)));
    }

    private static String subjectOf(Exchange exchange) {
        return exchange.parameters().only().path("subject");
    }

    private Removals removals(Exchange exchange) {
        return new Removals(client.caller(exchange), client.scheduler());
    }
}
