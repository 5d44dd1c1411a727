package io.tidewater.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.handler.codec.TooLongFrameException;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PostDates;
import io.tidewater.server.access.RequestHead;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.SocketAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509KeyManager;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.jspecify.annotations.Nullable;

/** The node's one port and the event loops behind it. */
public final class HttpListener implements AutoCloseable {

    /** Thousands of jobs connect in one instant, and a dropped SYN costs a second. The kernel may cap this. */
    private static final int ACCEPT_BACKLOG = 16_384;

    /** Longer than the ten minutes between a batch job's checkpoints. */
    private static final Duration IDLE_LIMIT = Duration.ofMinutes(30);

    /** Room for the longest cursor and the longest stream name, with every byte escaped. */
    private static final int MAX_LINE_BYTES = 64 << 10;

    private static final Duration LAST_ANSWERS = Duration.ofSeconds(2);

    private static final Reply.Failure STARTING = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the node is starting");

    /** Paths whose clients expect failures in a form of their own. */
    public record Dialect(String pathPrefix, Function<Reply.Failure, Answer> refusal) {}

    /** By path prefix. Made before the port opens, or waiting clients would have every event loop set up the JSON writer at once. */
    private final Map<String, Answer> whileStarting = new LinkedHashMap<>();

    private final PortTransport transport;
    private final Connections connections;
    private final Vertx vertx;
    private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
    private final List<Executor> queues = new CopyOnWriteArrayList<>();
    private @Nullable PortTls encryption;
    private volatile @Nullable Dispatch dispatch;
    private volatile PacedPolling.Load load = new PacedPolling.Load(this::callsUnderWay, Duration.ZERO);

    /** Binds at once, because a node needs its port to know its own name. Until {@link #serve} it refuses plain requests, and keeps TLS clients waiting. */
    public HttpListener(
            InetSocketAddress address,
            @Nullable KeyCertOptions tls,
            int eventLoops,
            Connections connections,
            Dialect... dialects) {
        for (Dialect dialect : dialects) {
            whileStarting.put(dialect.pathPrefix(), dialect.refusal().apply(STARTING));
        }
        whileStarting.put("", Endpoint.plainRefusal(STARTING));
        this.connections = connections;
        transport = new PortTransport(
                connections,
                this::equip,
                server -> new FirstRequest(server, connections, () -> dispatch, IDLE_LIMIT),
                () -> load);
        vertx = Vertx.builder()
                .withTransport(transport)
                .with(new VertxOptions()
                        .setEventLoopPoolSize(eventLoops)
                        .setFileSystemOptions(new FileSystemOptions()
                                .setClassPathResolvingEnabled(false)
                                .setFileCachingEnabled(false)))
                .build();
        HttpServerOptions options = options();
        String host = address.getAddress().getHostAddress();
        var shared = address.getPort() == 0
                ? SocketAddress.sharedRandomPort(1, host)
                : SocketAddress.inetSocketAddress(address);
        Supplier<Deployable> oneLoop = () -> _ -> newServer(options).listen(shared);
        try {
            if (tls != null) {
                encryption = new PortTls(
                        (X509KeyManager) tls.getKeyManagerFactory(vertx).getKeyManagers()[0],
                        Runtime.getRuntime().availableProcessors());
                queues.add(encryption.behindHandshakes());
            }
            vertx.deployVerticle(oneLoop, new DeploymentOptions().setInstances(eventLoops))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (Exception | LinkageError e) {
            vertx.close();
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + cause.getMessage(),
                    cause);
        }
    }

    public int port() {
        return servers.getFirst().actualPort();
    }

    /** Makes sockets that the port's event loops can run. */
    public ChannelFactory<? extends Channel> channels() {
        return transport.channelFactory(false);
    }

    /** Refuses a certificate with which nobody could reach this port at that URL. */
    public void requireCertifiedFor(String url) {
        if (encryption != null) {
            requireCertified(encryption.chain(), url);
        }
    }

    /** Shows another certificate to new connections, if it passes the checks that the first did. */
    public void present(KeyCertOptions tls, String url) {
        try {
            Objects.requireNonNull(encryption)
                    .present(
                            (X509KeyManager) tls.getKeyManagerFactory(vertx).getKeyManagers()[0],
                            chain -> requireCertified(chain, url));
        } catch (Exception e) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage()), e);
        }
    }

    private static void requireCertified(List<X509Certificate> chain, String url) {
        URI address = URI.create(url);
        if (!"https".equals(address.getScheme())) {
            return;
        }
        X509Certificate certificate = chain.getFirst();
        requireUnexpired("tls-cert", certificate);
        // Further up, a chain may have an old cross-signature that clients do without.
        chain.stream()
                .filter(link -> link.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .max(Comparator.comparing(X509Certificate::getNotAfter))
                .ifPresent(issuer -> requireUnexpired("the authority in tls-cert", issuer));
        try {
            // A certificate has neither an IPv6 address's brackets nor an absolute name's last dot.
            new DefaultHostnameVerifier().verify(address.getHost().replaceAll("[\\[\\]]|\\.$", ""), certificate);
        } catch (SSLException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "tls-cert is not for this node's address, so change it or set --advertise: " + e.getMessage());
        }
    }

    private static void requireUnexpired(String what, X509Certificate certificate) {
        Instant expiry = certificate.getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now())) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    what + " expired at " + expiry + ": renew it, or correct this machine's clock");
        }
    }

    /** Serves other nodes ahead of {@link #serve}. Without TLS they cannot be told from clients in time, and this does nothing. */
    public void servePeers(Dispatch ready) {
        if (encryption != null) {
            dispatch = ready;
            encryption.openToPeers();
        }
    }

    public void serve(Dispatch ready) {
        dispatch = ready;
        if (encryption != null) {
            encryption.open();
        }
    }

    /**
     * The same threads, which now answer some waiting handshakes before each task. A job that is not soon greeted dials a second
     * node, so late handshakes make more work, and late passes do not.
     */
    public Executor afterHandshakes(Executor threads) {
        PortTls tls = encryption;
        return tls == null
                ? threads
                : task -> threads.execute(() -> {
                    tls.helpWithHandshakes();
                    task.run();
                });
    }

    /** The threads that a connection, and each call on it, has to wait for. */
    public List<Executor> queues() {
        return List.copyOf(queues);
    }

    /** Stops accepting, gives requests under way a moment to be answered, and closes every connection. */
    @Override
    public void close() {
        connections.closeUpgraded();
        servers.stream()
                .map(server -> server.shutdown(LAST_ANSWERS.toMillis(), TimeUnit.MILLISECONDS))
                .toList()
                .forEach(stopped -> stopped.otherwiseEmpty().await());
        vertx.close().await();
        if (encryption != null) {
            encryption.close();
        }
    }

    /** Names what counts the calls on upgraded connections, and how often busy logs are written, for {@link PacedPolling}. */
    public void paceBy(LongSupplier upgradedCalls, Duration beat) {
        load = new PacedPolling.Load(() -> Math.max(callsUnderWay(), upgradedCalls.getAsLong()), beat);
    }

    private long callsUnderWay() {
        Dispatch ready = dispatch;
        return ready == null ? 0 : ready.callsUnderWay();
    }

    private PostDates.@Nullable Moment arrival() {
        Dispatch ready = dispatch;
        return ready == null ? null : ready.arrival();
    }

    private void equip(Channel accepted) {
        if (encryption != null) {
            accepted.pipeline().addFirst(encryption.newHandler());
        }
    }

    private HttpServer newServer(HttpServerOptions options) {
        HttpServer server = vertx.createHttpServer(options)
                .requestHandler(this::accept)
                .invalidRequestHandler(HttpListener::refuseUnreadable)
                .exceptionHandler(SocketFailures::log)
                .connectionHandler(connection -> {
                    RequestDates.keepFor(connection, this::arrival);
                    connection.exceptionHandler(SocketFailures::log);
                });
        servers.add(server);
        Context loop = vertx.getOrCreateContext();
        queues.add(task -> loop.runOnContext(_ -> task.run()));
        return server;
    }

    private void accept(HttpServerRequest request) {
        Dispatch ready = dispatch;
        Channel channel = Connections.channelOf(request.connection());
        Connections.OfLoop ofLoop = connections.on(channel);
        ofLoop.used(channel, request.response()::ended, ready != null && ready.isFromPeer(RequestHead.of(request)));
        if (ready != null) {
            ready.accept(request, ofLoop);
            return;
        }
        // A sender that tries again on this connection has not pipelined.
        var _ = RequestDates.take(request.connection());
        Answer refusal = whileStarting.entrySet().stream()
                .filter(form -> String.valueOf(request.path()).startsWith(form.getKey()))
                .findFirst()
                .orElseThrow()
                .getValue();
        ResponseHeaders.describe(request.response(), refusal.contentType());
        request.response().setStatusCode(refusal.status()).end(Buffer.buffer(refusal.body()));
    }

    /** Nothing shows where the next request would start, so the connection ends. */
    private static void refuseUnreadable(HttpServerRequest request) {
        Throwable why = request.decoderResult().cause();
        Answer refusal = Endpoint.plainRefusal(Reply.Failure.of(
                why instanceof TooLongFrameException ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.BAD_REQUEST,
                "the request's URL or headers cannot be read: " + why.getMessage()));
        ResponseHeaders.describe(request.response(), refusal.contentType());
        request.response()
                .setStatusCode(refusal.status())
                .putHeader("Connection", "close")
                .end(Buffer.buffer(refusal.body()))
                .onComplete(_ -> request.connection().close());
    }

    private static HttpServerOptions options() {
        return new HttpServerOptions()
                .setAcceptBacklog(ACCEPT_BACKLOG)
                .setTcpKeepAlive(true)
                .setIdleTimeout((int) IDLE_LIMIT.toSeconds())
                .setHttp2ClearTextEnabled(false)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxChunkSize(256 << 10);
    }
}
