package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.scan.ScanRequest;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path dir;

    @Test
    void aWipedNodeComesBackWithEveryRow() {
        var cluster = new LocalCluster(ClusterOptions.in(dir).withNodes(1));
        try (cluster;
                var client = Tidewater.connect(cluster.start().node(0).url())) {
            client.createTable("shop.orders", "id long");
            try (var orders = client.stream("shop.orders", "till")) {
                orders.append(List.of(Map.of("id", 1), Map.of("id", 2)));
            }

            cluster.node(0).wipe();
            cluster.node(0).start();
            cluster.awaitSettled();

            assertThat(dir.resolve("node-0.pid"))
                    .hasContent("" + cluster.node(0).pid().orElseThrow());
            assertThat(client.count("shop.orders", ScanRequest.all())).isEqualTo(2);
        }
        assertThat(cluster.members()).noneMatch(Member::isAlive);
    }

    @Test
    void itGetsReadyWithTheCallersOwnTokensAndCertificates() {
        var own = new Credentials(dir.resolve("own"));
        var settings = new HashMap<>(own.nodeSettings());
        settings.replaceAll((_, file) ->
                Path.of("").toAbsolutePath().relativize(Path.of(file)).toString());
        var options = ClusterOptions.in(dir.resolve("a/b/c/d/e/f/g/h")).withNodes(1);

        try (var cluster = new LocalCluster(options.withNodeSettings(settings))) {
            assertThat(cluster.start().urls()).singleElement().asString().startsWith("https://");
        }
    }

    @Test
    void aNodeThatCannotStartFailsTheClusterInItsOwnWords() {
        var cluster = new LocalCluster(ClusterOptions.in(dir).withNodes(1).withNodeSettings(Map.of("scans", "many")));

        assertThatThrownBy(cluster::start).hasMessageContainingAll("node-0 has stopped", "--scans has a bad value");
        assertThat(cluster.members()).noneMatch(Member::isAlive);
    }

    @Test
    void aPortInUseIsNamedBeforeAnythingStarts() throws IOException {
        var cluster = new LocalCluster(ClusterOptions.in(dir));
        int port = cluster.node(1).port();

        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(cluster::start).hasMessage("port " + port + ", which node-1 needs, is in use");
        }
        assertThat(cluster.blob().log()).doesNotExist();
    }
}
