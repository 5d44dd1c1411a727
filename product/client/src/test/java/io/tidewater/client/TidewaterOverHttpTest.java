package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.protocol.routing.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TidewaterOverHttpTest {
    private static final String SCAN = "/v1/tables/web.clicks/scan";
    private static final List<Call<?>> STATUS = List.of(new Call.GetStatus());
    private static final RowBatch LARGE = RowBatch.builder(Schema.parse("url string"))
            .addRow("x".repeat(1 << 20))
            .build();

    private HttpServer server;
    private String url;

    @BeforeEach
    void startNode() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        url = "http://127.0.0.1:" + server.getAddress().getPort();
        server.start();
    }

    @AfterEach
    void stopNode() {
        server.stop(0);
    }

    private Reply routes() {
        return new Reply.Routes(
                List.of(new Route("all", 0, HashSpace.SIZE, url)), List.of(url), List.of("run"), "ours");
    }

    private static void respond(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static ScanStream.Writer beginScan(HttpExchange exchange, int batches) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        var writer = new ScanStream.Writer(exchange.getResponseBody(), LARGE.schema());
        for (int i = 0; i < batches; i++) {
            writer.write(LARGE);
        }
        return writer;
    }

    /** Only its scans reach the server. */
    private Tidewater connect() {
        return Tidewater.builder(url)
                .wrapTransport(wire -> (address, calls) -> CompletableFuture.completedFuture(List.of(routes())))
                .build();
    }

    @Test
    void aStoppedNodeIsToldApartAndNamedWhenTheConnectTimeoutEnds() {
        server.stop(0);
        try (var transport = new HttpTransport(HttpOptions.defaults());
                var tidewater = Tidewater.builder(url)
                        .connectTimeout(Duration.ofMillis(500))
                        .build()) {
            assertThatThrownBy(transport.send(url, STATUS)::join).hasCauseInstanceOf(Transport.ConnectionRefused.class);
            assertThatThrownBy(tidewater::status).hasMessageStartingWith("no node answered in 0.5 s at " + url);
        }
    }

    @Test
    void aScanOutlastsAProxysErrorAndStreamsMoreThanItBuffers() {
        var attempts = new AtomicInteger();
        server.createContext(SCAN, exchange -> {
            if (attempts.incrementAndGet() == 1) {
                respond(exchange, 502, "<html>Bad Gateway</html>".getBytes(StandardCharsets.UTF_8));
            } else {
                beginScan(exchange, 40).finish();
                exchange.close();
            }
        });
        try (var tidewater = connect()) {
            assertThat(tidewater.scan("web.clicks").count()).isEqualTo(40);
        }
    }

    @Test
    void aScanThatEndsEarlyFails() {
        server.createContext(SCAN, exchange -> {
            beginScan(exchange, 2);
            exchange.close();
        });
        try (var tidewater = connect()) {
            assertThatThrownBy(tidewater.scan("web.clicks")::readAll).hasMessageContaining("cut off after 2 rows");
        }
    }

    @Test
    void aRefusedScanKeepsItsCode() {
        server.createContext(
                SCAN,
                exchange -> respond(
                        exchange,
                        404,
                        Wire.JSON.writeValueAsBytes(Reply.Failure.of(ErrorCode.NO_SUCH_TABLE, "no table"))));
        try (var tidewater = connect()) {
            assertThatThrownBy(() -> tidewater.scan("web.clicks"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_TABLE);
        }
    }

    @Test
    void aMistypedUrlIsRefusedAtOnce() {
        assertThatThrownBy(() -> Tidewater.connect("htp://node:7400")).hasMessageContaining("is not a node's URL");
        assertThatThrownBy(() -> Tidewater.connect(" , ")).hasMessageContaining("at least one");
    }
}
