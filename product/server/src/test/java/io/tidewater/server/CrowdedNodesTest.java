package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CrowdedNodesTest {
    private static final int LIMIT = 64;
    private static final int JOBS = 66;
    private static final int TABLES = 12;

    @Test
    void moreJobsThanANodeMayHaveConnectionsAllWriteToEveryNode(@TempDir Path dir) throws IOException {
        var jobs = new ArrayList<Tidewater>();
        try (var cluster = new TestCluster(dir, Map.of("connections", Integer.toString(LIMIT)))) {
            List<Http> nodes = Stream.generate(
                            () -> new Http(cluster.startNode().address()))
                    .limit(2)
                    .toList();
            Http first = nodes.getFirst();
            TestCluster.awaitSettled(first, 2);
            List<String> tables =
                    IntStream.range(0, TABLES).mapToObj(i -> "web.t" + i).toList();
            tables.forEach(first::createTable);

            var writers = new ArrayList<TableWriter>();
            for (int job = 0; job < JOBS; job++) {
                jobs.add(Tidewater.connect(nodes.get(job % 2).address()));
                for (String table : tables) {
                    writers.add(jobs.getLast().stream(table, "job" + job));
                }
            }
            for (int id = 0; id < 3; id++) {
                for (TableWriter writer : writers) {
                    writer.append(List.of(Map.of("id", id, "url", "u")), null);
                }
            }
            writers.forEach(TableWriter::close);

            assertThat(tables).allMatch(table -> first.count(table) == 3 * JOBS);
            assertThat(nodes).allMatch(node -> node.metric("tidewater_connections_shed_total") == 0);
        } finally {
            jobs.forEach(Tidewater::close);
        }
    }
}
