package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static io.tidewater.server.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.Tidewater;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with tight budgets. */
class OverloadTest {
    private static final String SCAN = "/v1/tables/big.rows/scan";
    private static final int ROWS = 600_000;

    private static TestCluster cluster;
    private static Http http;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = new TestCluster(
                dir,
                Map.of(
                        "request-memory",
                        "64KiB",
                        "waiting-requests",
                        "3",
                        "scans",
                        "1",
                        "connections",
                        "100",
                        "metadata-memory",
                        "1KiB"));
        http = new Http(cluster.startNode().address());
        TestCluster.awaitSettled(http, 1);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void waitingRequestsAreBoundedAndLeavingFreesTheirPlaces() throws IOException {
        String poll = quoted("{'op': 'routes', 'wait_millis': 60000, 'doubted': "
                + http.get("/v1/status").ok().path("routes") + "}");
        String body = "{\"calls\": [" + String.join(",", poll, poll, poll) + "]}";
        try (Socket polling = post("/v1/calls", body.length())) {
            polling.getOutputStream().write(body.getBytes(UTF_8));
            eventually("the polls wait", () -> http.metric("tidewater_waiting_requests") == 3);

            var refused = http.get("/v1/tables");
            assertThat(refused.status()).isEqualTo(429);
            assertThat(refused.json().path("retry_after_millis").asLong()).isPositive();
            assertThat(http.get("/healthz").status()).isEqualTo(200);
        }
        awaitIdle();
        http.get("/v1/tables").ok();
    }

    @Test
    void bodiesInFlightAreBoundedByWhatHasArrivedAndNotByWhatWasAnnounced() throws IOException {
        String padded = "{\"calls\": []}" + " ".repeat(10_000);
        try (Socket stalled = post("/v1/calls", 1_000_000)) {
            eventually("the head has arrived", () -> http.metric("tidewater_waiting_requests") == 1);
            http.post("/v1/calls", padded).ok();

            stalled.getOutputStream().write(new byte[60_000]);
            eventually("the bytes have arrived", () -> http.metric("tidewater_request_bytes") == 60_000);
            assertThat(http.post("/v1/calls", padded).code()).isEqualTo("busy");
        }
        awaitIdle();
        http.post("/v1/calls", padded).ok();
    }

    @Test
    void aLargeBodyThatSmallOnesKeepPassingGetsIn() throws IOException {
        String large = "{\"calls\": []}" + " ".repeat(70_000);
        try (Socket stalled = post("/v1/calls", 30_000)) {
            stalled.getOutputStream().write(new byte[20_000]);
            eventually("the bytes have arrived", () -> http.metric("tidewater_request_bytes") == 20_000);
            assertThat(http.post("/v1/calls", large).code()).isEqualTo("busy");

            for (int small = 0; small < 14; small++) {
                http.post("/v1/calls", large.substring(0, 10_000)).ok();
            }

            http.post("/v1/calls", large).ok();
        }
        awaitIdle();
    }

    @Test
    void aFloodOfConnectionsDisplacesIdleOnesAndNotThoseInUse() throws IOException {
        var flood = new ArrayList<Socket>();
        URI node = URI.create(http.address());
        try (Socket inUse = post("/v1/calls", 12);
                Socket peer = http.open(
                        "HEAD /iceberg/v1/namespaces/none HTTP/1.1", "Host: localhost", "Tidewater-Node: any")) {
            assertThat(Http.statusOn(peer)).isEqualTo(404);
            eventually("the head has arrived", () -> http.metric("tidewater_waiting_requests") == 1);
            while (flood.size() < 400) {
                flood.add(new Socket(node.getHost(), node.getPort()));
            }
            flood.getFirst().setSoTimeout(60_000);
            assertThat(flood.getFirst().getInputStream().read()).isEqualTo(-1);

            inUse.getOutputStream().write("{\"calls\":[]}".getBytes(UTF_8));
            peer.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            assertThat(Http.statusOn(inUse)).isEqualTo(200);
            assertThat(Http.statusOn(peer)).isEqualTo(200);
            eventually("the excess is shed", () -> http.metric("tidewater_connections_shed_total") >= 300);
        } finally {
            for (Socket socket : flood) {
                socket.close();
            }
        }
        awaitIdle();
    }

    @Test
    void aReaderWhoStallsHoldsNoThreadAndLeavesNothingBehind() throws IOException {
        http.createTable("big.rows");
        http.append("big.rows", "s", 0, ROWS);
        try (Socket stalled = post(SCAN, 0)) {
            assertThat(Http.statusOn(stalled)).isEqualTo(200);

            assertThat(http.count("big.rows")).isEqualTo(ROWS);
            eventually("only the stalled scan is left", () -> http.metric("tidewater_waiting_requests") == 1);
        }
        awaitIdle();
    }

    @Test
    void aScanThatFailsMidwayNeverLooksComplete() {
        http.post(
                        "/v1/tables",
                        quoted(
                                "{'table': 'big.damaged', 'columns': 'id long, url string', 'partition_by': ['bucket(100, id)']}"))
                .ok();
        try (var store = CloudStore.open(cluster.store, cluster.endpoint());
                var client = Tidewater.connect(http.address())) {
            http.append("big.damaged", "s", 0, 100_000);
            client.checkpoint("big.damaged");
            // The last of a hundred files lies beyond what a scan reads ahead, so rows go out before it is missed.
            List<String> last = store.stripes().getFirst().list("objects/", "").join().keys().stream()
                    .filter(key -> key.contains("-d99-"))
                    .toList();
            assertThat(last).hasSize(1);
            store.stripes().getFirst().delete(last).join();

            assertThatThrownBy(() -> http.post("/v1/tables/big.damaged/scan", ""))
                    .isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> {
                        try (var scan = client.scan("big.damaged")) {
                            scan.forEach(_ -> {});
                        }
                    })
                    .hasMessageContaining(".parquet")
                    .isInstanceOfSatisfying(
                            TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
        }
    }

    private static Socket post(String path, int length) throws IOException {
        return http.open("POST " + path + " HTTP/1.1", "Host: localhost", "Content-Length: " + length);
    }

    private static void awaitIdle() {
        eventually(
                "nothing is held",
                () -> http.metric("tidewater_waiting_requests") + http.metric("tidewater_request_bytes") == 0);
    }
}
