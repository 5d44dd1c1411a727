package io.tidewater.store.s3;

import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.ProxyOptions;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.utils.ProxyConfigProvider;

/**
 * Carries signed requests on one event loop. Cancelling a future closes its connection. Futures complete on the loop,
 * so whatever follows them must be brief. Thread-safe.
 */
final class ObjectTransport implements AutoCloseable {
    /** Far above what the queues in front let through, so that a log write never waits for a connection. */
    private static final int CONNECTIONS = 2048;

    /** A large body goes out in slices, with a turn for other requests between them. */
    private static final int SLICE_BYTES = 512 << 10;

    /** Below the 20 s after which S3 closes an idle connection, perhaps just as a request sets out on it. */
    private static final int KEEP_ALIVE_SECONDS = 15;

    private static final int SILENCE_SECONDS = 60;

    record Response(int status, byte[] body) {}

    private final Vertx vertx;
    private final Context loop;
    private final HttpClient client;

    ObjectTransport() {
        vertx = Vertx.vertx(new VertxOptions()
                .setPreferNativeTransport(true)
                .setEventLoopPoolSize(1)
                .setUseDaemonThread(true)
                .setAddressResolverOptions(new AddressResolverOptions().setRoundRobinInetAddress(true))
                .setFileSystemOptions(new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)));
        loop = vertx.getOrCreateContext();
        var options = new HttpClientOptions()
                .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
                .setIdleTimeout(SILENCE_SECONDS)
                .setMaxChunkSize(SLICE_BYTES);
        useConfiguredProxy(options);
        client = vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setHttp1MaxSize(CONNECTIONS))
                // A connection's failure already reaches its request, and need not be logged as well.
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
    }

    CompletableFuture<Response> send(SdkHttpRequest signed, byte[] body) {
        var options = new RequestOptions()
                .setMethod(HttpMethod.valueOf(signed.method().name()))
                .setSsl(signed.protocol().equals("https"))
                .setHost(signed.host())
                .setPort(signed.port())
                .setURI(signed.encodedPath());
        signed.forEachHeader((name, values) -> values.forEach(value -> options.addHeader(name, value)));
        var response = new CompletableFuture<Response>();
        loop.runOnContext(_ -> client.request(options)
                .onFailure(response::completeExceptionally)
                .onSuccess(request -> exchange(request, body, response)));
        return response;
    }

    @Override
    public void close() {
        vertx.close();
    }

    private void exchange(HttpClientRequest request, byte[] body, CompletableFuture<Response> response) {
        request.exceptionHandler(response::completeExceptionally);
        request.response().onFailure(response::completeExceptionally).onSuccess(head -> receive(head, response));
        response.whenComplete((answer, failure) -> {
            // A refusal can come before the whole body has gone, which leaves the connection of no further use.
            if (failure != null || (body.length > SLICE_BYTES && answer.status() != 200)) {
                request.connection().close();
            }
        });
        write(request, body, 0, response);
    }

    private static void write(HttpClientRequest request, byte[] body, int from, CompletableFuture<?> response) {
        if (response.isDone()) {
            return;
        }
        int length = Math.min(SLICE_BYTES, body.length - from);
        Buffer slice = BufferInternal.buffer(Unpooled.wrappedBuffer(body, from, length));
        if (from + length == body.length) {
            request.end(slice);
        } else {
            request.write(slice).onSuccess(_ -> write(request, body, from + length, response));
        }
    }

    private static void receive(HttpClientResponse head, CompletableFuture<Response> response) {
        String length = head.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (length == null) {
            head.body()
                    .onFailure(response::completeExceptionally)
                    .onSuccess(body -> response.complete(new Response(head.statusCode(), body.getBytes())));
            return;
        }
        var body = ByteBuffer.allocate(Integer.parseInt(length));
        head.handler(chunk -> {
                    chunk.getBytes(body.array(), body.position());
                    body.position(body.position() + chunk.length());
                })
                .end()
                .onFailure(response::completeExceptionally)
                .onSuccess(_ -> {
                    if (body.hasRemaining()) {
                        response.completeExceptionally(new EOFException("the store's reply was cut short"));
                    } else {
                        response.complete(new Response(head.statusCode(), body.array()));
                    }
                });
    }

    /** The proxy that the SDK's own client finds, in system properties or the environment. */
    private static void useConfiguredProxy(HttpClientOptions options) {
        var proxy = ProxyConfigProvider.fromSystemEnvironmentSettings(true, true, "http");
        if (proxy != null && proxy.host() != null) {
            options.setProxyOptions(new ProxyOptions()
                    .setHost(proxy.host())
                    .setPort(proxy.port() > 0 ? proxy.port() : 80)
                    .setUsername(proxy.userName().orElse(null))
                    .setPassword(proxy.password().orElse(null)));
            proxy.rawNonProxyHosts().forEach(options::addNonProxyHost);
        }
    }
}
