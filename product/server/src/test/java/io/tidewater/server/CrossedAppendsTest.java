package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Behind a load balancer, each node is sent large appends for the other's tables. */
@Timeout(120)
class CrossedAppendsTest {
    private static final int TABLES = 6;
    private static final int ROWS = 300;

    @Test
    void bodiesThatFillBothNodesAreStillPassedOn(@TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of("request-memory", "4MiB"))) {
            List<Http> nodes = Stream.generate(
                            () -> new Http(cluster.startNode().address()))
                    .limit(2)
                    .toList();
            TestCluster.awaitSettled(nodes.getFirst(), 2);
            List<String> tables =
                    IntStream.range(0, TABLES).mapToObj(i -> "web.t" + i).toList();
            tables.forEach(nodes.getFirst()::createTable);
            String threeMegabytes = ("{\"id\": 1, \"url\": \"" + "u".repeat(10_000) + "\"}\n").repeat(ROWS);

            for (String one : tables) {
                for (String other : tables) {
                    var beside =
                            CompletableFuture.runAsync(() -> nodes.getFirst().append(one, "a", threeMegabytes));
                    nodes.getLast().append(other, "b", threeMegabytes);
                    beside.join();
                }
            }

            assertThat(tables).allMatch(table -> nodes.getFirst().count(table) == 2 * TABLES * ROWS);
        }
    }
}
