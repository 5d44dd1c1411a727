package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A small request whose replies would be large gets some of them, and is told to ask again for the rest. */
@ExtendWith(SharedCluster.Resolver.class)
class LargeRepliesTest {
    private final SharedCluster shared;
    private final Http http;

    LargeRepliesTest(SharedCluster shared) {
        this.shared = shared;
        this.http = shared.first;
    }

    @Test
    void describesOfAWideTable() {
        String columns = IntStream.range(0, 2000)
                .mapToObj(i -> "c".repeat(200) + i + " long")
                .collect(Collectors.joining(", "));
        http.post("/v1/tables", Http.quoted("{'table': 'replies.wide', 'columns': '" + columns + "'}"))
                .ok();

        assertSomeAreBusy("{'op': 'describe_table', 'table': 'replies.wide'}", "table");
    }

    @Test
    void listingsOfAnotherNodesStreams() {
        String table = shared.nameOnSecond("replies");
        http.createTable(table);
        String id = http.get("/v1/tables/" + table).ok().at("/definition/id").asText();
        http.calls(IntStream.range(0, 500)
                .mapToObj(stream -> """
                    {'op': 'open_stream', 'table': '%s', 'table_id': '%s', 'tablet': 0, 'stream': '%s',
                     'writer': 'w', 'epoch': 0}""".formatted(table, id, "s".repeat(1000) + stream))
                .toArray(String[]::new));

        assertSomeAreBusy(
                "{'op': 'list_streams', 'table': '%s', 'table_id': '%s', 'tablet': 0}".formatted(table, id), "streams");
    }

    /** It asks several times, which shows that the memory comes back. */
    private void assertSomeAreBusy(String call, String result) {
        for (int round = 0; round < 3; round++) {
            List<JsonNode> replies = http.calls(Collections.nCopies(300, call).toArray(String[]::new));
            assertThat(replies.stream()
                            .map(reply -> reply.path(reply.has("code") ? "code" : "result")
                                    .asText())
                            .distinct())
                    .containsExactlyInAnyOrder(result, "busy");
        }
    }
}
