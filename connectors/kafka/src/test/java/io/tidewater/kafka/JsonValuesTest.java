package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line of JSON gives the same row through Kafka's converter and the sink as through a POST. */
@Timeout(300)
class JsonValuesTest {
    private static final List<String> VALUES = List.of(
            "0",
            "-0",
            "-0.0",
            "[-0.0]",
            "1",
            "1.0",
            "1.50",
            "19.99",
            "1e3",
            "1E-7",
            "1e400",
            "1e-400",
            "16777217",
            "9007199254740993",
            "9007199254740993.0",
            "1.00000000000000000001",
            "1.123456789012345678",
            "1234567890123456.78",
            "1.00000005960464477539062500001",
            "18446744073709551617",
            "true",
            "null",
            "\"AP8=\"",
            "\"no base\"",
            "\"007\"",
            "[\"AP8=\", null]",
            "[1.10, 18446744073709551617]",
            "{\"z\": 1.10, \"a\": \"AP8=\"}",
            "{\"AP8=\": \"AP8=\"}",
            "[[\"AP8=\", \"AP8=\"]]",
            "[{\"key\": \"AP8=\", \"value\": \"AP8=\"}]");

    private static TestNode node;
    private static HttpClient http;
    private static int namespaces;

    private final String namespace = "n" + namespaces++;
    private final String sunk = namespace + ".sunk";
    private final String posted = namespace + ".posted";
    private final FakeTopic topic = new FakeTopic("lines");

    @BeforeAll
    static void startNode(@TempDir Path dir) throws IOException {
        node = TestNode.start(dir);
        http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    @AfterAll
    static void stopNode() throws IOException {
        http.close();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "boolean",
                "long",
                "float",
                "double",
                "decimal(38,18)",
                "decimal(18,2)",
                "string",
                "binary",
                "list<binary>",
                "list<decimal(38,2)>",
                "struct<a binary, z string>",
                "map<string, string>",
                "map<binary, binary>"
            })
    void aColumnStoresAndRefusesTheSameValues(String type) throws Exception {
        List.of(sunk, posted).forEach(table -> node.client().createTable(table, "id long, v " + type));
        for (String value : VALUES) {
            send("{\"id\": " + topic.end + ", \"v\": " + value + "}");
        }

        List<String> deadLetters = catchUp();

        assertThat(scan(sunk)).hasSizeGreaterThan(1).isEqualTo(scan(posted));
        assertThat(deadLetters).hasSize(VALUES.size() - scan(sunk).size()).allMatch(why -> why.contains("column \"v"));
    }

    @Test
    void newColumnsGetTheSameTypes() throws Exception {
        for (String table : List.of(sunk, posted)) {
            node.client().createTable(table, "id long");
            node.client().gainColumns(table, true);
        }
        send("{\"z\": 1, \"y\": 1.5, \"x\": 18446744073709551617, \"w\": [{\"v\": 1.123456789012345678}]}");

        assertThat(catchUp()).isEmpty();

        assertThat(node.client().describeTable(sunk).schema())
                .isEqualTo(node.client().describeTable(posted).schema());
        assertThat(scan(sunk)).isEqualTo(scan(posted));
    }

    @Test
    void aNumberThatATransformHasMovedKeepsItsDigitsUnlessItCouldBeAnother() {
        node.client().createTable(sunk, "moved decimal(38,18)");
        topic.write(Map.of("moved", 1.0), "{\"v\": 1.000000000000000001}".getBytes(UTF_8));
        topic.write(Map.of("moved", 1L), "{\"v\": 1, \"w\": 18446744073709551617}".getBytes(UTF_8));

        assertThat(catchUp()).singleElement().asString().contains("offset 1", "column \"moved\"", "a transform hides");
        assertThat(node.client().scan(sunk).readAll().rows())
                .containsExactly(Map.of("moved", new BigDecimal("1.000000000000000001")));
    }

    @Test
    void aCastOrMovedNumberIsStoredAsItsOwnTextOrRefused() {
        node.client().createTable(sunk, "s string, d double");
        topic.write(Map.of("s", "-1"), "{\"s\": 18446744073709551615}".getBytes(UTF_8));
        topic.write(Map.of("s", "-1"), "{\"moved\": 18446744073709551615}".getBytes(UTF_8));
        topic.write(Map.of("d", -1.0), "{\"d\": 18446744073709551615}".getBytes(UTF_8));
        topic.write(Map.of("s", 1.1), "{\"a\": 1.10, \"b\": 1.1}".getBytes(UTF_8));
        topic.write(Map.of("d", 1.1), "{\"a\": 1.10, \"b\": 1.1}".getBytes(UTF_8));
        topic.write(Map.of("s", "7"), "{\"s\": 7, \"dropped\": 18446744073709551615}".getBytes(UTF_8));

        assertThat(catchUp()).hasSize(3);
        assertThat(node.client().scan(sunk).readAll().rows())
                .map(row -> row.values().toString())
                .containsExactlyInAnyOrder("[18446744073709551615, null]", "[null, 1.1]", "[7, null]");
    }

    private void send(String line) throws Exception {
        topic.writeJson(line);
        post(posted + "/rows", line);
    }

    private List<String> catchUp() {
        var worker = new FakeWorker(
                topic,
                Map.of(
                        "tidewater.url",
                        node.address(),
                        SinkSettings.TOKEN,
                        TestNode.ADMIN,
                        "tidewater.kafka.bootstrap.servers",
                        "unused",
                        "tidewater.table",
                        sunk,
                        "errors.tolerance",
                        "all",
                        "errors.deadletterqueue.topic.name",
                        "bad"));
        worker.catchUp().kill();
        return worker.deadLetters;
    }

    private static List<String> scan(String table) throws Exception {
        return post(table + "/scan", "{}").lines().sorted().toList();
    }

    /** Repeats a request that the node was too busy for. */
    private static String post(String path, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(node.address() + "/v1/tables/" + path))
                .header("Authorization", "Bearer " + TestNode.ADMIN)
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response;
        do {
            response = http.send(request, HttpResponse.BodyHandlers.ofString());
        } while (response.statusCode() == 429 || response.statusCode() == 503);
        return response.body();
    }
}
