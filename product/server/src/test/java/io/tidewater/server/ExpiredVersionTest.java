package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A version's objects may go between a look-up and their reading, which is no damage. */
class ExpiredVersionTest {
    /** Enough for maintenance to move some snapshots into a segment of the history. */
    private static final int COMMITS = 70;

    @Test
    void anObjectThatIsMissedOnceIsNotTakenForLost(@TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of("shards", "1"));
                var line = new StoreLine(cluster.endpoint())) {
            var warm = new Http(cluster.startNode().address());
            warm.createTable("slow.t");
            String pinned = "";
            for (int commit = 0; commit < COMMITS; commit++) {
                warm.append("slow.t", "s" + commit, 0, 1);
                pinned = warm.post("/v1/tables/slow.t/checkpoint", "")
                        .ok()
                        .path("pinned_name")
                        .asText();
            }

            try (NodeServer reader = cluster.startNode(Map.of("endpoint", line.endpoint()))) {
                var cold = new Http(reader.address());
                line.hideOnce(".metadata.json");
                assertThat(cold.post("/v1/tables/" + pinned + "/scan", "{\"count\": true}")
                                .status())
                        .as("read again, or expired if maintenance has replaced it")
                        .isIn(200, 404);

                line.hideOnce(".history.json");
                assertThat(cold.get("/iceberg/v1/namespaces/slow/tables/t")
                                .ok()
                                .at("/metadata/snapshots/0/sequence-number")
                                .asInt())
                        .isOne();
            }
        }
    }
}
