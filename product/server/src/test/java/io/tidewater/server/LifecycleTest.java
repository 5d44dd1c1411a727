package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LifecycleTest {
    @TempDir
    Path dir;

    @Test
    void aPlannedStopHandsOverAndNoLookUpFails() throws IOException {
        try (var cluster = new TestCluster(dir, Map.of())) {
            var http = new Http(cluster.startNode().address());
            NodeServer leaving = cluster.startNode();
            TestCluster.awaitSettled(http, 2);
            List<String> names = IntStream.range(0, 8).mapToObj(i -> "t" + i).toList();
            for (String name : names) {
                http.createTable("moving." + name);
                http.append("moving." + name, "s", 0, 5);
            }

            var stopped = CompletableFuture.runAsync(leaving::close, Thread::startVirtualThread);
            do {
                names.forEach(name ->
                        http.get("/iceberg/v1/namespaces/moving/tables/" + name).ok());
            } while (!stopped.isDone());

            assertThat(names).allMatch(name -> http.count("moving." + name) == 5);
            assertThat(http.metric("tidewater_shards")).isEqualTo(4);
            assertThat(http.metric("tidewater_silent_nodes")).isZero();
        }
    }

    @Test
    void aFailedStartSaysWhyAndRowsOutliveARestart() throws IOException {
        try (var cluster = new TestCluster(dir, Map.of())) {
            NodeServer first = cluster.startNode();
            var http = new Http(first.address());
            http.createTable("kept.rows");
            http.append("kept.rows", "s", 0, 5);
            Map<String, String> samePort =
                    Map.of("listen", URI.create(first.address()).getAuthority());

            assertThatThrownBy(() -> cluster.startNode(samePort))
                    .hasMessageContaining("cannot listen on " + samePort.get("listen"));
            assertThatThrownBy(() -> cluster.startNode(
                            Map.of("dir", dir.resolve("node-0").toString())))
                    .hasMessageContaining("another node is using");
            first.close();

            assertThat(new Http(cluster.startNode().address()).count("kept.rows"))
                    .isEqualTo(5);
        }
    }
}
