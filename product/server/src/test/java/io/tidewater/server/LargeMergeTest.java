package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.cluster.HashSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Input within the stated limits that makes a merge very large in one way or another. */
@Timeout(300)
class LargeMergeTest {
    @TempDir
    Path dir;

    @Test
    void aMergeWhoseListOfFilesExceedsARequestIsPublishedFromAnotherNode() throws IOException {
        int rows = 5000;
        String widest = Character.toString(0x1F30A).repeat(16);
        String columns =
                IntStream.range(0, 100).mapToObj(i -> "c" + i + " string").collect(joining(", "));
        String values = IntStream.range(0, 100)
                .mapToObj(i -> "'c" + i + "': '" + widest + "'")
                .collect(joining(", "));
        try (var cluster = new TestCluster(dir, Map.of("merge-size", "256MiB"))) {
            var http = new Http(cluster.startNode().address());
            cluster.startNode();
            TestCluster.awaitSettled(http, 2);
            String table = IntStream.range(0, 100)
                    .mapToObj(i -> "wide.t" + i)
                    .filter(name -> liesOnTwoNodes(http, name, "id long, " + columns))
                    .findFirst()
                    .orElseThrow();

            IntStream.range(0, 100)
                    .mapToObj(i -> "s" + i)
                    .filter(stream -> HashSpace.tabletOf(stream, 2) == 1)
                    .limit(2)
                    .forEach(stream -> http.append(
                            table,
                            stream,
                            quoted(LongStream.range(0, rows / 2)
                                    .mapToObj(id ->
                                            "{'id': " + (id * 1000 + stream.hashCode() % 1000) + ", " + values + "}")
                                    .collect(joining("\n")))));
            http.post("/v1/tables/" + table + "/checkpoint", "").ok();

            assertThat(rowsInBase(http, table)).isEqualTo(rows);
        }
    }

    private static boolean liesOnTwoNodes(Http http, String table, String columns) {
        http.post(
                        "/v1/tables",
                        quoted("{'table': '%s', 'columns': '%s', 'tablets': 2, 'partition_by': ['id']}"
                                .formatted(table, columns)))
                .ok();
        String read = "{'op': 'read_tablet', 'table': '" + table + "', 'tablet': %d}";
        List<JsonNode> tablets = http.calls(read.formatted(0), read.formatted(1));
        return !tablets.get(0).path("owner").equals(tablets.get(1).path("owner"));
    }

    private static long rowsInBase(Http http, String table) {
        return http.post("/v1/tables/" + table + "/scan", quoted("{'count': true, 'base_only': true}"))
                .json()
                .path("count")
                .asLong();
    }
}
