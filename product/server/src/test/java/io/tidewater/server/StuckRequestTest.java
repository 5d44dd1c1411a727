package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A request of {@code POST /v1/calls} has one response, which a call that is stuck must not hold for ever. */
class StuckRequestTest {
    @Test
    @Timeout(120)
    void aStuckCallGetsARetrySignalAndItsNeighbourItsReply(@TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of());
                var line = new StoreLine(cluster.endpoint())) {
            var http = new Http(cluster.startNode(Map.of("endpoint", line.endpoint()))
                            .address())
                    .with("Tidewater-Routing", "direct");
            TestCluster.awaitSettled(http, 1);
            http.createTable("web.clicks");
            line.setCut(true);

            var replies = http.calls("{'op': 'seal', 'table': 'web.clicks', 'tablet': 0}", "{'op': 'status'}");
            line.setCut(false);

            assertThat(replies.get(0).path("code").asText()).isEqualTo("unavailable");
            assertThat(replies.get(1).path("result").asText()).isEqualTo("status");
        }
    }
}
