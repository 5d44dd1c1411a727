package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.Limits;
import io.tidewater.api.table.TableName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A node accepts what is exactly at a stated limit, and refuses one more with an answer that gives the limit. */
@ExtendWith(SharedCluster.Resolver.class)
class LimitsTest {
    private final Http http;

    LimitsTest(SharedCluster shared) {
        this.http = shared.first;
    }

    @Test
    void columns() {
        assertLimit(
                Limits.MAX_COLUMNS,
                count -> create(
                        "wide" + count,
                        IntStream.range(0, count)
                                .mapToObj(i -> "c" + i + " long")
                                .collect(joining(", "))));
    }

    @Test
    void nesting() {
        assertLimit(
                Limits.MAX_NESTING,
                depth -> create("deep" + depth, "c " + "list<".repeat(depth) + "long" + ">".repeat(depth)));
        assertThat(create("bottomless", "c " + "list<".repeat(100_000))
                        .path("code")
                        .asText())
                .isEqualTo("limit_exceeded");
    }

    @Test
    void names() {
        assertLimit(TableName.MAX_PART_LENGTH, "bad_request", length -> create("t".repeat(length), "c long"));
        assertLimit(Limits.MAX_COLUMN_NAME_LENGTH, length -> create("named" + length, "c".repeat(length) + " long"));
        String id = http.createTable("limits.streams");
        assertLimit(
                Limits.MAX_STREAM_NAME_LENGTH,
                length -> http.calls(opening(id, "s".repeat(length))).getFirst());
    }

    @Test
    void streams(@TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of())) {
            var own = new Http(cluster.startNode().address());
            String id = own.createTable("limits.streams");
            for (int from = 0; from < Limits.MAX_STREAMS_PER_TABLET; from += Limits.MAX_CALLS_PER_REQUEST) {
                own.calls(IntStream.range(from, from + Limits.MAX_CALLS_PER_REQUEST)
                        .mapToObj(i -> opening(id, "s" + (i + 1)))
                        .toArray(String[]::new));
            }
            assertLimit(
                    Limits.MAX_STREAMS_PER_TABLET,
                    number -> own.calls(opening(id, "s" + number)).getFirst());
        }
    }

    private static void assertLimit(int limit, IntFunction<JsonNode> ask) {
        assertLimit(limit, "limit_exceeded", ask);
    }

    private static void assertLimit(int limit, String code, IntFunction<JsonNode> ask) {
        assertThat(ask.apply(limit).get("code")).isNull();
        JsonNode refusal = ask.apply(limit + 1);
        assertThat(refusal.path("code").asText()).isEqualTo(code);
        assertThat(refusal.path("message").asText()).contains(Integer.toString(limit));
    }

    private JsonNode create(String name, String columns) {
        return http.post("/v1/tables", quoted("{'table': 'limits.%s', 'columns': '%s'}".formatted(name, columns)))
                .json();
    }

    private static String opening(String tableId, String stream) {
        return "{'op': 'open_stream', 'table': 'limits.streams', 'table_id': '%s', 'tablet': 0, 'stream': '%s', 'writer': 'w', 'epoch': 0}"
                .formatted(tableId, stream);
    }
}
