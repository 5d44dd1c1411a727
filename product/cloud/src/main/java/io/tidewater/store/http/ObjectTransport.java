package io.tidewater.store.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.NoopDnsCache;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tidewater.api.bytes.Body;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.ExecutorScheduler;
import io.tidewater.store.Transfer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to the store. Log writes and heartbeats have a loop and connections of their own, so that a burst's
 * uploads and handshakes never stand before them. Cancelling a future closes its connection, unless a short answer soon comes. Futures complete on a loop,
 * so whatever follows them must be brief. Thread-safe.
 */
public final class ObjectTransport implements AutoCloseable {
    /** About what a node has in flight in a burst. Each costs a request in four seconds, and saves a handshake. */
    private static final int WARM_FOR_BULK = 768;

    /** No more uploads than this are sent to one bucket at a time. */
    private static final int WARM_FOR_A_BUCKET = 256;

    private static final int WARM_FOR_PROMPT = 24;

    /** Fewer loops would take less CPU, but on busy cores a thread gets only its share, and a lone one falls behind a burst. */
    private static final int CORES_A_BULK_LOOP = 2;

    /** Long enough for a lost SYN to be sent again. */
    private static final int CONNECT_MILLIS = 2500;

    private final EventLoopGroup promptLoop = new MultiThreadIoEventLoopGroup(
            1,
            (ThreadFactory) task -> ExecutorScheduler.newThread(
                    () -> FastThreadLocalThread.runWithFastThreadLocal(task), "store-prompt"),
            io());
    private final int bulkCount = Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_A_BULK_LOOP, 1, 8);
    private final EventLoopGroup bulkLoops =
            new MultiThreadIoEventLoopGroup(bulkCount, new DefaultThreadFactory("store-bulk", true), io()) {
                @Override
                protected IoEventLoop newChild(Executor threads, IoHandlerFactory io, Object... unused) {
                    return new BulkLoop(this, threads, io);
                }
            };
    private final Map<URI, Host> hosts = new ConcurrentHashMap<>();
    private final Set<URI> buckets = ConcurrentHashMap.newKeySet();

    /** One for all hosts, since they share the link. Spread over twenty, a burst's uploads would be many at none. */
    private final SendBacklog backlog = new SendBacklog();

    private final @Nullable Path authorities;
    private final Bootstrap sockets;
    private final DnsNameResolver resolver;
    private @Nullable SslContext tls;
    private volatile boolean keepsWarm;
    private volatile int affordable;

    /** The connections to one scheme, host and port. */
    public final class Host {
        private final ConnectionPool prompt;
        private final List<ConnectionPool> bulk;

        private Host(URI url) {
            boolean secure = url.getScheme().equals("https");
            var origin = new Origin(url, sockets, secure ? tls() : null, resolver);
            prompt = pool(promptLoop.next(), origin, backlog::followLogWrite, () -> secure ? WARM_FOR_PROMPT : 0);
            bulk = Stream.generate(() -> pool(
                            bulkLoops.next(), origin, backlog::follow, () -> secure ? warmForBulk() / bulkCount : 0))
                    .limit(bulkCount)
                    .toList();
        }

        public boolean isLinkFull() {
            return backlog.isLinkFull();
        }

        /** For what a log or a heartbeat waits on. */
        public Transfer<Answer> sendPromptly(Supplier<RequestHead> request, byte[] body) {
            return send(prompt, request, Body.of(body), null);
        }

        /** The same way, but the body's last byte waits for the future that {@code pause} gives. */
        public Transfer<Answer> sendSlowly(
                Supplier<RequestHead> request, byte[] body, Supplier<CompletableFuture<?>> pause) {
            return send(prompt, request, Body.of(body), pause);
        }

        /** A log's check, which must not wait behind uploads either. Unlike a heartbeat, it shows that a burst may come. */
        public Transfer<Answer> glance(Supplier<RequestHead> request) {
            bulk.forEach(ConnectionPool::expectRequests);
            return sendPromptly(request, Answer.NO_BODY);
        }

        /** A request and its hedge have the same key, and so meet in one pool. */
        public Transfer<Answer> sendInBulk(String key, Supplier<RequestHead> request, byte[] body) {
            return sendInBulk(key, request, Body.of(body));
        }

        public Transfer<Answer> sendInBulk(String key, Supplier<RequestHead> request, Body body) {
            return send(bulk.get(Math.floorMod(key.hashCode(), bulk.size())), request, body, null);
        }
    }

    /**
     * @param authorities a PEM file of the certificates to trust besides the JVM's own
     * @param nameServer null for the system's
     */
    public ObjectTransport(@Nullable Path authorities, @Nullable InetSocketAddress nameServer) {
        this.authorities = authorities;
        Class<? extends SocketChannel> socket = Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
        this.sockets = new Bootstrap()
                .channel(socket)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                // TLS stops encrypting at this mark, so a lower one would cut each slice into several system calls.
                .option(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(Connection.SLICE_BYTES, 2 * Connection.SLICE_BYTES));
        var names = new DnsNameResolverBuilder(promptLoop.next())
                .datagramChannelType(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
                .socketChannelType(socket)
                .resolveCache(NoopDnsCache.INSTANCE);
        if (nameServer != null) {
            names.nameServerProvider(new SingletonDnsServerAddressStreamProvider(nameServer))
                    .searchDomains(List.of());
        }
        this.resolver = names.build();
    }

    /** {@code url} is a bucket's. */
    public Host hostOf(URI url) {
        buckets.add(url);
        return hosts.computeIfAbsent(URI.create(url.getScheme() + "://" + url.getRawAuthority()), Host::new);
    }

    public EventLoop promptLoop() {
        return promptLoop.next();
    }

    /** From now on, hosts that use TLS have connections ready for a burst. */
    public void keepWarm() {
        // Idle connections must leave descriptors for clients.
        affordable = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? Math.clamp(unix.getMaxFileDescriptorCount() / 4, 0, WARM_FOR_BULK)
                : WARM_FOR_BULK;
        keepsWarm = true;
    }

    @Override
    public void close() {
        resolver.close();
        promptLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        bulkLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private int warmForBulk() {
        return Math.min(affordable, WARM_FOR_A_BUCKET * buckets.size());
    }

    private ConnectionPool pool(
            EventLoop loop, Origin origin, SendBacklog.Follower backlog, IntSupplier warmOverAllHosts) {
        return new ConnectionPool(
                loop, origin, backlog, () -> keepsWarm ? Math.ceilDiv(warmOverAllHosts.getAsInt(), hosts.size()) : 0);
    }

    /** The request is made on the loop, since its checksum and signature are most of its cost to the caller. */
    private static Transfer<Answer> send(
            ConnectionPool pool,
            Supplier<RequestHead> request,
            Body body,
            @Nullable Supplier<CompletableFuture<?>> pause) {
        var meter = new Meter();
        var answer = new Transfer<Answer>(meter);
        try {
            pool.loop().execute(() -> {
                try {
                    pool.send(new Connection.Exchange(request.get(), body, pause, answer, meter));
                } catch (RuntimeException e) {
                    answer.completeExceptionally(e);
                }
            });
        } catch (RejectedExecutionException closed) {
            answer.completeExceptionally(closed);
        }
        return answer;
    }

    /** BoringSSL where it loads, and otherwise the JDK's. One context holds the sessions that every loop resumes. */
    private synchronized SslContext tls() {
        if (tls == null) {
            try {
                var context = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
                tls = (authorities == null ? context : context.trustManager(trusted(authorities))).build();
            } catch (IOException | GeneralSecurityException e) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "cannot read the certificates to trust for the store; is AWS_CA_BUNDLE right? " + e,
                        e);
            }
        }
        return tls;
    }

    /** Many machines name a bundle for their other programs, which must not hide a trust store that the JVM was given. */
    private static List<X509Certificate> trusted(Path bundle) throws IOException, GeneralSecurityException {
        var own = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        own.init((KeyStore) null);
        var all = new ArrayList<>(List.of(((X509TrustManager) own.getTrustManagers()[0]).getAcceptedIssuers()));
        try (InputStream pem = new BufferedInputStream(Files.newInputStream(bundle))) {
            CertificateFactory.getInstance("X.509")
                    .generateCertificates(pem)
                    .forEach(each -> all.add((X509Certificate) each));
        }
        return all;
    }

    private static IoHandlerFactory io() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
