package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.api.table.RateLimit;
import io.tidewater.client.table.Namespaces;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routes for a namespace's rules. */
public final class NamespacesApi {
    private final ClientLogic client;

    public NamespacesApi(ClientLogic client) {
        this.client = client;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/namespaces/{namespace}", waiting(this::describe)),
                Endpoint.of(
                        "PUT",
                        "/v1/namespaces/{namespace}/limit",
                        waiting(exchange ->
                                limit(exchange, StrictReader.JSON.read(exchange.takeBody(), RateLimit.class)))),
                Endpoint.of("DELETE", "/v1/namespaces/{namespace}/limit", waiting(exchange -> limit(exchange, null))));
    }

    private Answer describe(Exchange exchange) {
        return Answer.json(exchange.await(
                namespaces(exchange).describe(exchange.parameters().only().path("namespace"))));
    }

    private Answer limit(Exchange exchange, @Nullable RateLimit limit) {
        return Answer.json(exchange.await(
                namespaces(exchange).limit(exchange.parameters().only().path("namespace"), limit)));
    }

    private Namespaces namespaces(Exchange exchange) {
        return new Namespaces(client.caller(exchange));
    }
}
