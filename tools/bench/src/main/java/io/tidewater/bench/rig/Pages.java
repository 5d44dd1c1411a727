package io.tidewater.bench.rig;

import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.cluster.Credentials;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Fetches the pages that a local cluster's nodes have for operators. A node that fails or is silent gives nothing. Thread-safe. */
public final class Pages implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Optional<Credentials> credentials;
    private final HttpClient http;

    public Pages(LocalCluster cluster) {
        credentials = cluster.credentials();
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        credentials.map(Credentials::context).ifPresent(builder::sslContext);
        http = builder.build();
    }

    public boolean isReady(Member node) {
        return get(node, "/readyz", PATIENCE).isPresent();
    }

    /** By name, with any labels as they are spelt. */
    public Optional<Map<String, Double>> metrics(Member node) {
        return get(node, "/metrics", PATIENCE)
                .map(page -> page.lines()
                        .filter(line -> line.matches("[^#].* [-\\d.E]+"))
                        .collect(Collectors.toMap(
                                line -> line.substring(0, line.lastIndexOf(' ')),
                                line -> Double.valueOf(line.substring(line.lastIndexOf(' '))))));
    }

    public Optional<Reply.Status> status(Member node) {
        return get(node, "/v1/status", PATIENCE).map(page -> {
            try {
                // The page lacks the field that tells one kind of reply from another.
                return Wire.JSON.treeToValue(
                        Wire.JSON.readTree(page).withObject("").put("result", "status"), Reply.Status.class);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    public Optional<String> get(Member node, String path, Duration patience) {
        var request = HttpRequest.newBuilder(URI.create(node.url() + path)).timeout(patience);
        credentials.ifPresent(own -> request.header("Authorization", "Bearer " + own.token()));
        try {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
