package io.tidewater.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A deliberately broken server: a real node behind a proxy that changes its calls and replies. */
final class FaultyNode implements AutoCloseable {
    private static final String CALLS = "/v1/calls";

    private final HttpServer server;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String nodeUrl;
    private final UnaryOperator<Call<?>> changeCall;
    private final BiFunction<Call<?>, Reply, Reply> changeReply;

    /** {@code changeReply} is given each call as the client sent it. */
    FaultyNode(String nodeUrl, UnaryOperator<Call<?>> changeCall, BiFunction<Call<?>, Reply, Reply> changeReply)
            throws IOException {
        this.changeCall = changeCall;
        this.changeReply = changeReply;
        this.nodeUrl = nodeUrl;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024, "/", this::relay);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void relay(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            String type = exchange.getRequestHeaders().getFirst("Content-Type");
            if (exchange.getRequestURI().getPath().equals(CALLS) && type.equals("application/cbor")) {
                respond(exchange, 200, type, tamper(body, type));
            } else {
                HttpResponse<byte[]> response = post(exchange.getRequestURI().getRawPath(), type, body);
                String responseType =
                        response.headers().firstValue("Content-Type").orElseThrow();
                respond(exchange, response.statusCode(), responseType, response.body());
            }
        }
    }

    private byte[] tamper(byte[] body, String type) throws IOException {
        List<Call<?>> calls = Wire.CBOR.readValue(body, Wire.Request.class).calls();
        byte[] changed = Wire.CBOR.writeValueAsBytes(
                new Wire.Request(calls.stream().map(changeCall).toList()));
        List<Reply> replies = Wire.CBOR
                .readValue(post(CALLS, type, changed).body(), Wire.Response.class)
                .replies();
        return Wire.CBOR.writeValueAsBytes(new Wire.Response(IntStream.range(0, calls.size())
                .mapToObj(i -> changeReply.apply(calls.get(i), replies.get(i)))
                .toList()));
    }

    private HttpResponse<byte[]> post(String path, String type, byte[] body) {
        var request = HttpRequest.newBuilder(URI.create(nodeUrl + path))
                .header("Content-Type", type)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }

    private static void respond(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", type);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        server.stop(0);
        http.shutdownNow();
    }
}
