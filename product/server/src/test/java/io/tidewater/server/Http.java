package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Talks to one server as a user of curl would. */
record Http(String address, Map<String, String> headers, HttpClient client) {
    private static final HttpClient PLAIN =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Response(int status, String text) {
        JsonNode json() {
            try {
                return Wire.JSON.readTree(text);
            } catch (IOException e) {
                throw new AssertionError("not JSON: " + text, e);
            }
        }

        /** The body of a response that must have succeeded. */
        JsonNode ok() {
            assertThat(status).as(text).isBetween(200, 299);
            return json();
        }

        String code() {
            return json().path("code").asText();
        }
    }

    Http(String address) {
        this(address, Map.of(), PLAIN);
    }

    Http with(String header, String value) {
        var all = new HashMap<>(headers);
        all.put(header, value);
        return new Http(address, all, client);
    }

    Http as(String token) {
        return with("Authorization", "Bearer " + token);
    }

    Response get(String path) {
        return send("GET", path, "");
    }

    Response post(String path, String body) {
        return send("POST", path, body);
    }

    Response send(String method, String path, String body) {
        var response = send(method, path, body.getBytes(UTF_8), HttpResponse.BodyHandlers.ofString());
        return new Response(response.statusCode(), response.body());
    }

    <T> HttpResponse<T> send(String method, String path, byte[] body, HttpResponse.BodyHandler<T> handler) {
        var request = HttpRequest.newBuilder(URI.create(address + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach(request::header);
        try {
            return client.send(request.build(), handler);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The replies to calls that are written as JSON with single quotes. */
    List<JsonNode> calls(String... calls) {
        return post("/v1/calls", quoted("{'calls': [" + String.join(",", calls) + "]}"))
                .ok()
                .path("replies")
                .valueStream()
                .toList();
    }

    /** Creates a table of {@code id} and {@code url}, and gives its id. */
    String createTable(String table) {
        return createTable(table, 1);
    }

    String createTable(String table, int tablets) {
        String body =
                "{'table': '%s', 'columns': 'id long not null, url string', 'tablets': %d}".formatted(table, tablets);
        return post("/v1/tables", quoted(body)).ok().at("/definition/id").asText();
    }

    /** Opens the stream, and appends rows with the ids from {@code from} up to {@code to}. */
    void append(String table, String stream, long from, long to) {
        append(table, stream, rows(from, to));
    }

    void append(String table, String stream, String jsonLines) {
        String path = "/v1/tables/" + table + "/streams/" + stream;
        JsonNode opened = post(path + "/open", "").ok();
        post(
                        path + "/append?handle=" + opened.path("handle").asText() + "&offset="
                                + opened.path("next_offset"),
                        jsonLines)
                .ok();
    }

    long count(String table) {
        return post("/v1/tables/" + table + "/scan", "{\"count\": true}")
                .ok()
                .path("count")
                .asLong();
    }

    double metric(String name) {
        return get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

    /** Sends a request's head as written, for what HTTP clients will not do. */
    Socket open(String... lines) throws IOException {
        URI uri = URI.create(address);
        var socket = new Socket(uri.getHost(), uri.getPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write((String.join("\r\n", lines) + "\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    /** Reads one response's head, and gives its status. */
    static int statusOn(Socket socket) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).as("the connection closed after " + head).isNotNegative();
            head.append((char) next);
        }
        return Integer.parseInt(head, 9, 12, 10);
    }

    static String rows(long from, long to) {
        return LongStream.range(from, to)
                .mapToObj(id -> "{\"id\":" + id + ",\"url\":\"/page/" + id + "\"}\n")
                .collect(Collectors.joining());
    }

    static String quoted(String json) {
        return json.replace('\'', '"');
    }
}
