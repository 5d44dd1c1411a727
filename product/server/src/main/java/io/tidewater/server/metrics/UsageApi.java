package io.tidewater.server.metrics;

import static io.tidewater.server.http.Handler.waiting;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.server.access.Grant;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The whole cluster's usage by namespace, as JSON and as metrics. */
public final class UsageApi {
    private record Figure(String name, String help, ToLongFunction<NamespaceUsage> measure) {}

    private static final List<Figure> FIGURES = List.of(
            new Figure("tables", "Tables that it has", NamespaceUsage::tables),
            new Figure("held_rows", "Rows that they hold", NamespaceUsage::rowsHeld),
            new Figure("held_bytes", "The size of their data files and unmerged rows", NamespaceUsage::bytesHeld),
            new Figure("written_rows", "Rows written since the first day began", NamespaceUsage::rowsWritten),
            new Figure("written_bytes", "Their size before compression", NamespaceUsage::bytesWritten),
            new Figure("read_rows", "Rows that scans have given since then", NamespaceUsage::rowsRead),
            new Figure("store_writes", "PUT and LIST requests to the store since then", NamespaceUsage::storeWrites),
            new Figure("store_reads", "GET requests to the store since then", NamespaceUsage::storeReads));

    private final BiFunction<Call.Usage, Grant, CompletableFuture<Reply.Usage>> usage;

    public UsageApi(BiFunction<Call.Usage, Grant, CompletableFuture<Reply.Usage>> usage) {
        this.usage = usage;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("GET", "/v1/usage", waiting(exchange -> Answer.json(fetch(exchange)))),
                Endpoint.of("GET", "/metrics/usage", waiting(this::scrape)));
    }

    private Reply.Usage fetch(Exchange exchange) {
        Parameters query = exchange.parameters().only("namespace", "days");
        var call = new Call.Usage(
                query.text("namespace").map(List::of).orElse(null),
                query.number("days", 1, Call.Usage.MAX_DAYS)
                        .map(Math::toIntExact)
                        .orElse(1));
        return exchange.await(usage.apply(call, exchange.grant()));
    }

    private Answer scrape(Exchange exchange) throws IOException {
        Reply.Usage all = fetch(exchange);
        GaugeSnapshot unanswered = gauge("unanswered_shards", "Shards whose tables are left out of what is held")
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(all.unanswered().size())
                        .build())
                .build();
        return Metrics.page(Stream.concat(
                        Stream.of(unanswered), FIGURES.stream().map(figure -> {
                            var gauge = gauge(figure.name, figure.help);
                            all.namespaces()
                                    .forEach(each -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                                            .labels(Labels.of("namespace", each.name()))
                                            .value((double) figure.measure.applyAsLong(each))
                                            .build()));
                            return gauge.build();
                        }))
                .toList());
    }

    private static GaugeSnapshot.Builder gauge(String name, String help) {
        return GaugeSnapshot.builder().name(Metrics.PREFIX + "usage_" + name).help(help);
    }
}
