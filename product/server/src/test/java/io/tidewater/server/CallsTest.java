package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.Limits;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.channels.ServerSocketChannel;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.Resolver.class)
class CallsTest {
    private static final String STATUS = "{'op': 'status'}";

    private final SharedCluster shared;
    private final Http http;

    CallsTest(SharedCluster shared) {
        this.shared = shared;
        this.http = shared.first;
    }

    @Test
    void aNodeForwardsUnlessAskedToAnswerDirectly() {
        String table = shared.nameOnSecond("forwarding");
        http.createTable(table);
        String describe = "{'op': 'describe_table', 'table': '" + table + "'}";

        assertThat(http.calls(describe).getFirst().at("/definition/name").asText())
                .isEqualTo(table);

        JsonNode direct =
                http.with("Tidewater-Routing", "direct").calls(describe).getFirst();
        assertThat(direct.path("code").asText()).isEqualTo("moved");
        assertThat(direct.at("/route/address").asText()).isEqualTo(shared.second.address());
    }

    @Test
    void forwardedAppendsToOneStreamKeepTheirOrderAndARepeatAddsNothing() {
        String table = shared.nameOnSecond("order");
        String stream = openStream(table);
        String[] appends = IntStream.range(0, 20)
                .mapToObj(i -> append(stream, "'offset': " + i * 3 + ",", Http.rows(i * 3L, i * 3L + 3)))
                .toArray(String[]::new);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(http.calls(appends))
                    .extracting(reply -> reply.path("next_offset").asInt())
                    .isEqualTo(IntStream.rangeClosed(1, 20).mapToObj(i -> i * 3).toList());
        }
        assertThat(http.count(table)).isEqualTo(60);
    }

    @Test
    void anAppendWithoutAnOffsetIsRefusedAndNotTakenForARepeat() {
        String stream = openStream("calls.offsetless");
        http.calls(append(stream, "'offset': 0,", Http.rows(0, 5)));

        JsonNode reply = http.calls(append(stream, "", Http.rows(5, 7))).getFirst();

        assertThat(reply.path("code").asText()).isEqualTo("bad_request");
        assertThat(reply.path("message").asText()).contains("\"offset\" is missing");
    }

    @Test
    void aMalformedCallSpoilsOnlyItself() {
        Map<String, String> causes = Map.ofEntries(
                Map.entry("null", "must be an object"),
                Map.entry("[1, {'a': []}]", "must be an object"),
                Map.entry("{}", "\"op\" is missing"),
                Map.entry("{'op': 'dance', 'steps': [{}, []]}", "no op \"dance\""),
                Map.entry("{'op': 'describe_table'}", "\"table\" is missing"),
                Map.entry("{'table': null, 'op': 'describe_table', 'more': {}}", "\"table\" is missing"),
                Map.entry("{'op': 'describe_table', 'table': 'nodot'}", "not a table name"),
                Map.entry("{'op': 'seal', 'table': 'a.b', 'tablet': -1}", "tablet is -1"),
                Map.entry("{'op': 'seal', 'table': 'a.b', 'tablet': 0.5}", "\"tablet\""),
                Map.entry("{'op': 'seal', 'table': 'a.b', 'tablet': 99999999999}", "\"tablet\""),
                Map.entry("{'op': 'seal', 'table': 'a.b', 'tablet': {'x': [1]}, 'trigger': true}", "\"tablet\""),
                Map.entry("{'op': 'seal', 'table': 'a.b', 'tablet': 0, 'table_id': '\\ud800'}", "valid Unicode"),
                Map.entry("{'op': 'routes', 'doubted': [null], 'wait_millis': 0}", "\"doubted.0\" is missing"),
                Map.entry("{'op': 'routes', 'doubted': [{}], 'wait_millis': 0}", "\"doubted.0.shard\" is missing"),
                Map.entry("{'op': 'ping', 'sender': {'address': 'x'}}", "\"sender.run\" is missing"));

        causes.forEach((call, cause) -> {
            List<JsonNode> replies = http.calls(STATUS, call, STATUS);
            assertThat(replies)
                    .as(call)
                    .extracting(reply -> reply.path("result").asText())
                    .containsExactly("status", "error", "status");
            assertThat(replies.get(1).path("code").asText()).as(call).isEqualTo("bad_request");
            assertThat(replies.get(1).path("message").asText()).as(call).contains(cause);
        });
    }

    @Test
    void aBodyThatIsNoRequestFailsWhole() {
        for (String body :
                List.of("", "[]", "{}", "{'calls': 1}", "{'calls': [", "{'calls': [{'op'", "{'calls': []} 1")) {
            var response = http.post("/v1/calls", quoted(body));
            assertThat(response.status()).as(body).isEqualTo(400);
            assertThat(response.code()).as(body).isEqualTo("bad_request");
        }
        assertThat(http.calls()).isEmpty();
    }

    @Test
    void damagedCborIsAlwaysAnsweredAndNeverAsTheNodesOwnFault() throws IOException {
        var table = TableName.parse("calls.absent");
        byte[] valid = Wire.CBOR.writeValueAsBytes(new Wire.Request(List.of(
                new Call.Seal(table, "id", 0, true),
                new Call.Append(table, "id", 0, "s", 1, 0, 1, 0, "c", RowFormat.JSONL, new byte[9]))));
        var random = new Random(1);
        for (int round = 0; round < 300; round++) {
            byte[] damaged = valid.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();

            var response = http.with("Content-Type", "application/cbor")
                    .send("POST", "/v1/calls", damaged, HttpResponse.BodyHandlers.ofByteArray());

            assertThat(response.statusCode()).as("round " + round).isIn(200, 400, 413);
            if (response.statusCode() == 200) {
                assertThat(Wire.CBOR.readTree(response.body()).findValuesAsText("code"))
                        .as("round " + round)
                        .doesNotContain("internal");
            }
        }
    }

    @Test
    void tooManyCallsAreRefused() {
        String calls = (STATUS + ",").repeat(Limits.MAX_CALLS_PER_REQUEST) + STATUS;

        assertThat(http.post("/v1/calls", quoted("{'calls': [" + calls + "]}")).code())
                .isEqualTo("limit_exceeded");
    }

    @Test
    void aSenderWhoAsksFirstIsToldToGoOnOrNotToBother() throws IOException {
        byte[] body = quoted("{'calls': []}").getBytes(UTF_8);
        try (Socket small = asking(body.length);
                Socket huge = asking(Limits.MAX_REQUEST_BYTES + 1)) {
            assertThat(Http.statusOn(small)).isEqualTo(100);
            small.getOutputStream().write(body);
            assertThat(Http.statusOn(small)).isEqualTo(200);

            assertThat(Http.statusOn(huge)).isEqualTo(413);
        }
    }

    @Test
    void aChunkedBodyIsRefusedOnceItPassesTheLimit() throws IOException {
        try (Socket socket = http.open("POST /v1/calls HTTP/1.1", "Host: localhost", "Transfer-Encoding: chunked")) {
            byte[] mebibyte = ("100000\r\n" + " ".repeat(1 << 20) + "\r\n").getBytes(UTF_8);
            for (int sent = 0; sent <= Limits.MAX_REQUEST_BYTES; sent += 1 << 20) {
                socket.getOutputStream().write(mebibyte);
            }

            assertThat(Http.statusOn(socket)).isEqualTo(413);
        }
    }

    @Test
    void aRelayGoesOnlyToMembers() throws IOException {
        try (var stranger = ServerSocketChannel.open()) {
            stranger.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .configureBlocking(false);
            String relay = "{'op': 'relay', 'address': '%s', 'call': {'op': 'status'}}";

            List<JsonNode> replies = http.calls(
                    relay.formatted(shared.second.address()),
                    relay.formatted("http://127.0.0.1:" + stranger.socket().getLocalPort()));

            assertThat(replies)
                    .extracting(reply -> reply.path("result").asText())
                    .containsExactly("status", "error");
            assertThat(stranger.accept()).isNull();
        }
    }

    private Socket asking(long length) throws IOException {
        return http.open(
                "POST /v1/calls HTTP/1.1", "Host: localhost", "Expect: 100-continue", "Content-Length: " + length);
    }

    /** Creates the table, and gives the fields that name a stream of it. */
    private String openStream(String table) {
        String fields =
                "'table': '%s', 'table_id': '%s', 'tablet': 0, 'stream': 's'".formatted(table, http.createTable(table));
        JsonNode opened = http.calls("{'op': 'open_stream', " + fields + ", 'writer': 'w', 'epoch': 0}")
                .getFirst();
        return fields + ", 'token': " + opened.at("/stream/token");
    }

    private static String append(String stream, String offset, String rows) {
        return "{'op': 'append', %s, %s 'sequence': 1, 'schema_id': 0, 'format': 'jsonl', 'rows': '%s'}"
                .formatted(stream, offset, Base64.getEncoder().encodeToString(rows.getBytes(UTF_8)));
    }
}
