package io.tidewater.bench;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.connection.Service;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.Gate;
import io.tidewater.server.calls.ConnectApi;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Dispatch;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import io.tidewater.server.http.HttpListener;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** A deliberately broken server: a real node behind a proxy that changes its calls and replies. */
final class FaultyNode implements Service, AutoCloseable {
    private final HttpListener port = new HttpListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, 1, new Connections(1000));
    private final HttpTransport transport = new HttpTransport(HttpOptions.defaults());
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String nodeUrl;
    private final UnaryOperator<Call<?>> changeCall;
    private final BiFunction<Call<?>, Reply, Reply> changeReply;

    /** {@code changeReply} is given each call as the client sent it. */
    FaultyNode(String nodeUrl, UnaryOperator<Call<?>> changeCall, BiFunction<Call<?>, Reply, Reply> changeReply) {
        this.changeCall = changeCall;
        this.changeReply = changeReply;
        this.nodeUrl = nodeUrl;
        var budget = new Budget(1 << 30, 100_000);
        var calls = new ConnectApi(
                (_, _, _) -> this,
                new Sessions.Port(url(), new RouteFeed(), budget, budget, Runnable::run, Sessions.ALLOWANCE_BYTES),
                _ -> null);
        var scans = Endpoint.of("POST", "/v1/tables/{table}/scan", Handler.waiting(this::scan));
        port.serve(new Dispatch(List.of(calls.endpoint(), scans), Gate.forLoopback(url()), budget));
    }

    String url() {
        return "http://127.0.0.1:" + port.port();
    }

    @Override
    public void check(Call<?> call) {}

    @Override
    public CompletableFuture<? extends Reply> answer(Call<?> call) {
        return transport
                .send(nodeUrl, List.of(changeCall.apply(call)))
                .thenApply(replies -> changeReply.apply(call, replies.getFirst()));
    }

    private Answer scan(Exchange exchange) {
        var request = HttpRequest.newBuilder(URI.create(
                        nodeUrl + "/v1/tables/" + exchange.parameters().table() + "/scan"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(exchange.takeBody()))
                .build();
        HttpResponse<byte[]> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
        return new Answer(
                response.statusCode(),
                response.headers().firstValue("Content-Type").orElseThrow(),
                response.body());
    }

    @Override
    public void close() {
        port.close();
        transport.close();
        http.shutdownNow();
    }
}
