package io.tidewater.scenarios.rig;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Stands between nodes and the store, and holds back chosen requests, so that a test can stop at a step, or refuses them. */
public final class StoreGate implements AutoCloseable {
    private static final Set<String> DROPPED_HEADERS =
            Set.of("host", "connection", "content-length", "expect", "transfer-encoding", "date", "authorization");
    private static final int BACKLOG = 4096;
    private static final byte[] ACCESS_DENIED =
            "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>".getBytes(StandardCharsets.UTF_8);

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(BACKLOG));
    }

    /** A request from the node named {@code sender}. */
    public record Request(String sender, String method, String path, byte[] body) {
        public boolean puts(String part) {
            return method.equals("PUT") && path.contains(part);
        }

        public boolean lists() {
            return method.equals("GET") && path.matches("/[^/]+/?");
        }

        public boolean gets(String part) {
            return method.equals("GET") && path.contains(part);
        }
    }

    /** A request that changes the store, and the status that it got. */
    public record Write(Request request, int status) {
        public boolean succeeded() {
            return status < 300;
        }
    }

    private final String store;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer server;
    private final AtomicInteger held = new AtomicInteger();
    private final List<Write> writes = new ArrayList<>();
    private Predicate<Request> holds = _ -> false;
    private volatile Predicate<Request> refuses = _ -> false;
    private volatile Predicate<Request> throttles = _ -> false;
    private volatile boolean recording;

    StoreGate(String store) {
        this.store = store;
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** From now on holds exactly these requests, and lets the others go. The test is made for one at a time. */
    public synchronized void hold(Predicate<Request> which) {
        holds = which;
        notifyAll();
    }

    /** From now on answers exactly these requests as S3 answers a key without the permission. */
    public void refuse(Predicate<Request> which) {
        refuses = which;
    }

    /** From now on answers exactly these requests with a 429. */
    public void throttle(Predicate<Request> which) {
        throttles = which;
    }

    public void open() {
        throttle(_ -> false);
        refuse(_ -> false);
        hold(_ -> false);
    }

    public int held() {
        return held.get();
    }

    /** From now on writes reach the store one at a time, so that {@link #writes} has them in their true order. */
    public void record() {
        recording = true;
    }

    public List<Write> writes() {
        synchronized (writes) {
            return List.copyOf(writes);
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            var request = new Request(
                    exchange.getRequestHeaders().getFirst("Authorization").replaceAll(".*Credential=([^/]*).*", "$1"),
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().getPath(),
                    exchange.getRequestBody().readAllBytes());
            awaitPassage(request);
            if (throttles.test(request)) {
                exchange.sendResponseHeaders(429, -1);
                return;
            }
            if (refuses.test(request)) {
                exchange.sendResponseHeaders(403, ACCESS_DENIED.length);
                exchange.getResponseBody().write(ACCESS_DENIED);
                return;
            }
            HttpResponse<byte[]> response = recording && !request.method().equals("GET")
                    ? forwardAndRecord(exchange, request)
                    : forward(exchange, request);
            response.headers().map().forEach((name, values) -> {
                if (isPassedOn(name)) {
                    exchange.getResponseHeaders().put(name, values);
                }
            });
            exchange.sendResponseHeaders(
                    response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
            exchange.getResponseBody().write(response.body());
        } catch (InterruptedException _) {
            // The gate is closing, and the request never reaches the store.
        }
    }

    private synchronized void awaitPassage(Request request) throws InterruptedException {
        while (holds.test(request)) {
            held.incrementAndGet();
            wait();
            held.decrementAndGet();
        }
    }

    private HttpResponse<byte[]> forwardAndRecord(HttpExchange exchange, Request request)
            throws IOException, InterruptedException {
        synchronized (writes) {
            HttpResponse<byte[]> response = forward(exchange, request);
            writes.add(new Write(request, response.statusCode()));
            return response;
        }
    }

    private HttpResponse<byte[]> forward(HttpExchange exchange, Request request)
            throws IOException, InterruptedException {
        var copy = HttpRequest.newBuilder(URI.create(store + exchange.getRequestURI()))
                .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (isPassedOn(name)) {
                values.forEach(value -> copy.header(name, value));
            }
        });
        return http.send(copy.build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    private static boolean isPassedOn(String header) {
        return !DROPPED_HEADERS.contains(header.toLowerCase(Locale.ROOT));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
        http.shutdownNow();
    }
}
