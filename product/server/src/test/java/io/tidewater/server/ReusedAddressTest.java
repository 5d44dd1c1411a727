package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.blob.Ports;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node's port does about senders that take it for another process. */
class ReusedAddressTest {
    private static final List<Call<?>> STATUS = List.of(new Call.GetStatus());
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aClientNeitherCallsNorScansAnotherClusterAtItsNodesAddress(@TempDir Path dir) throws IOException {
        var listen = Map.of("listen", "127.0.0.1:" + Ports.free());
        try (var ours = new TestCluster(dir.resolve("ours"), listen);
                var theirs = new TestCluster(dir.resolve("theirs"), listen);
                var client = new HttpTransport(HttpOptions.defaults())) {
            NodeServer node = ours.startNode();
            assertThat(client.send(node.address(), STATUS)).succeedsWithin(PATIENCE);
            node.close();
            new Http(theirs.startNode().address()).createTable("web.clicks");

            assertThat(client.send(node.address(), STATUS))
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("another cluster");
            assertThat(client.download(node.address(), "/v1/tables/web.clicks/scan", Map.of())
                            .accepted())
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("another process");
        }
    }

    @Test
    void aNodeThatHasNoHeartbeatHereHasItsCallsRefused(@TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of());
                var stranger = new HttpTransport(HttpOptions.defaults().withHeader("Tidewater-Node", "stranger"))) {
            assertThat(stranger.send(cluster.startNode().address(), STATUS).join())
                    .singleElement()
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        }
    }
}
