package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;

import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.table.Namespaces;
import io.tidewater.server.access.Role;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The routes for a namespace's rules. */
public final class NamespacesApi {
    private final ClientLogic client;

    record Applying(boolean overwrite, boolean dryRun) {}

    record Applied(List<TableName> tables) {}

    public NamespacesApi(ClientLogic client) {
        this.client = client;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/namespaces/{namespace}", waiting(this::describe)),
                Endpoint.of(
                        "PUT",
                        "/v1/namespaces/{namespace}/retention",
                        waiting(exchange ->
                                retain(exchange, StrictReader.JSON.read(exchange.takeBody(), Retention.ByName.class)))),
                Endpoint.of(
                        "DELETE", "/v1/namespaces/{namespace}/retention", waiting(exchange -> retain(exchange, null))),
                Endpoint.of(
                        "PUT",
                        "/v1/namespaces/{namespace}/publish-every-merge",
                        waiting(exchange -> publish(exchange, true))),
                Endpoint.of(
                        "DELETE",
                        "/v1/namespaces/{namespace}/publish-every-merge",
                        waiting(exchange -> publish(exchange, false))),
                Endpoint.of("POST", "/v1/namespaces/{namespace}/apply-retention", waiting(this::applyRetention)),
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
        return change(exchange, (namespace, revision) -> new Call.LimitNamespace(namespace, revision, limit));
    }

    private Answer retain(Exchange exchange, Retention.@Nullable ByName retention) {
        return change(exchange, (namespace, revision) -> new Call.SetDefaultRetention(namespace, revision, retention));
    }

    private Answer publish(Exchange exchange, boolean everyMerge) {
        return change(exchange, (namespace, revision) -> new Call.PublishEveryMerge(namespace, revision, everyMerge));
    }

    private Answer change(Exchange exchange, BiFunction<String, Integer, Call.Routed<Reply.Namespace>> change) {
        Parameters given = exchange.parameters().only("revision");
        String namespace = given.path("namespace");
        int revision = ClientLogic.revisionIn(given)
                .orElseGet(() ->
                        exchange.await(namespaces(exchange).describe(namespace)).revision());
        return Answer.json(exchange.await(client.caller(exchange).call(change.apply(namespace, revision)))
                .rules());
    }

    private Answer applyRetention(Exchange exchange) {
        String namespace = exchange.parameters().only().path("namespace");
        exchange.grant().require(Role.ADMIN, namespace);
        Applying how = StrictReader.JSON.read(exchange.takeBody(), Applying.class);
        Namespaces.RetentionPlan plan = exchange.await(namespaces(exchange).planRetention(namespace, how.overwrite()));
        return Answer.json(new Applied(
                how.dryRun()
                        ? plan.names()
                        : exchange.await(namespaces(exchange).apply(plan))));
    }

    private Namespaces namespaces(Exchange exchange) {
        return new Namespaces(client.caller(exchange), client.scheduler());
    }
}
