package io.tidewater.server.metrics;

import static io.tidewater.server.http.Handler.waiting;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.Role;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The routes for supervisors, Prometheus and the console's plots. */
public final class MonitoringApi {
    private static final int STUCK_SECONDS = 5;

    private final Function<Grant, CompletableFuture<Reply.Status>> status;
    private final Metrics metrics;
    private final TableMetrics tables;
    private final Health health;
    private final History history;

    /** Starts sampling the status on the scheduler. */
    public MonitoringApi(
            Health health,
            Function<Grant, CompletableFuture<Reply.Status>> status,
            Metrics metrics,
            TableMetrics tables,
            Scheduler scheduler) {
        this.status = status;
        this.metrics = metrics;
        this.tables = tables;
        this.health = health;
        this.history = new History(() -> status.apply(Grant.EVERYTHING), metrics.latencies(), scheduler);
        history.keepSampling();
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/status", waiting(exchange -> Answer.json(fetchStatus(exchange))))
                        .evenWhenBusy(),
                Endpoint.of("GET", "/v1/history", waiting(this::history)).evenWhenBusy(),
                Endpoint.of("GET", "/metrics", waiting(this::scrape)).evenWhenBusy(),
                Endpoint.of("GET", "/metrics/tables", waiting(this::scrapeTables)),
                Endpoint.of("GET", "/healthz", waiting(this::alive)).withoutToken(),
                Endpoint.of("GET", "/readyz", waiting(this::ready)).withoutToken());
    }

    private Answer history(Exchange exchange) {
        exchange.grant().require(Role.READ, Grant.EVERYWHERE);
        return Answer.json(history.samples());
    }

    private Answer scrape(Exchange exchange) throws IOException {
        exchange.grant().require(Role.READ, Grant.EVERYWHERE);
        return metrics.scrape(fetchStatus(exchange), exchange.await(tables.ofThisNode()));
    }

    private Answer scrapeTables(Exchange exchange) throws IOException {
        List<TableName> wanted = Stream.of(exchange.parameters()
                        .only("tables")
                        .text("tables")
                        .orElseThrow(() -> new TidewaterException(
                                ErrorCode.BAD_REQUEST, "name the tables, as in ?tables=web.clicks,web.visits"))
                        .split(",", -1))
                .map(name -> TableName.parse(name.strip()))
                .distinct()
                .toList();
        if (wanted.size() > TableMetrics.MOST_ASKED_FOR) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "one scrape takes at most " + TableMetrics.MOST_ASKED_FOR + " tables");
        }
        wanted.forEach(table -> exchange.grant().require(Role.READ, table.namespace()));
        return Metrics.page(exchange.await(tables.of(wanted)));
    }

    /** The status comes from the protocol's thread, so getting one shows that the thread still turns. */
    private Answer alive(Exchange exchange) {
        fetchStatus(exchange);
        return text("ok");
    }

    private Answer ready(Exchange exchange) {
        health.whyNotReady(fetchStatus(exchange)).ifPresent(reason -> {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, reason);
        });
        return text("ready");
    }

    private Reply.Status fetchStatus(Exchange exchange) {
        return exchange.await(status.apply(exchange.grant())
                        .thenApply(Optional::of)
                        .completeOnTimeout(Optional.empty(), STUCK_SECONDS, TimeUnit.SECONDS))
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.UNAVAILABLE, "the protocol's thread has not answered for " + STUCK_SECONDS + " s"));
    }

    private static Answer text(String line) {
        return new Answer(200, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }
}
