package io.tidewater.blob;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.disk.ObjectDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.HostPort;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** A disk-backed stand-in for S3, for development, tests and benchmarks. */
public final class BlobServer implements AutoCloseable {
    private static final int ACCEPT_QUEUE = 4096;
    private static final int MOST_SELECTORS = 8;

    private final ObjectDisk disk;
    private final BlobService service;
    private final Server jetty;

    /** Serves plain HTTP alone, and syncs every write. */
    public static BlobServer start(
            Path directory, InetSocketAddress listen, Profile profile, @Nullable String secretKey) {
        return start(directory, listen, null, profile, secretKey, true);
    }

    /**
     * Returns once the service is listening.
     *
     * @param secretKey what requests must be signed with, under any access key id. Only loopback may go without
     * @param synced whether writes wait for the disk. A bench turns it off, or a burst would measure one disk
     */
    public static BlobServer start(
            Path directory,
            InetSocketAddress listen,
            @Nullable Https https,
            Profile profile,
            @Nullable String secretKey,
            boolean synced) {
        requireSafe(listen, secretKey);
        var ports = new ArrayList<>(List.of(new Port(listen, List.of(http()))));
        if (https != null) {
            requireSafe(https.listen(), secretKey);
            ports.add(new Port(https.listen(), List.of(https.connections(), http())));
        }
        BlobServer server;
        try {
            server = new BlobServer(new ObjectDisk(directory, synced), ports, profile, secretKey);
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "cannot open " + directory + ": " + e.getMessage(), e);
        }
        try {
            server.jetty.start();
        } catch (Exception e) {
            server.close();
            String reason = (e.getCause() == null ? e : e.getCause()).getMessage();
            String where = ports.stream()
                    .map(port -> port.address.getHostString() + ":" + port.address.getPort())
                    .collect(Collectors.joining(" and "));
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "cannot listen on " + where + ": " + reason, e);
        }
        return server;
    }

    private static void requireSafe(InetSocketAddress listen, @Nullable String secretKey) {
        if (listen.isUnresolved()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "cannot resolve the host " + listen.getHostString());
        }
        if (secretKey == null ? !listen.getAddress().isLoopbackAddress() : secretKey.isBlank()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the blob service needs a secret key to listen on " + listen.getHostString());
        }
    }

    private record Port(InetSocketAddress address, List<ConnectionFactory> protocols) {}

    private BlobServer(ObjectDisk disk, List<Port> ports, Profile profile, @Nullable String secretKey) {
        this.disk = disk;
        this.service = new BlobService(disk, profile, secretKey);

        var threads = new QueuedThreadPool();
        threads.setName("blob-http");
        threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        threads.setReservedThreads(0);
        jetty = new Server(threads);
        for (Port port : ports) {
            // A selector for each core, because handshakes run on them.
            int selectors = Math.min(MOST_SELECTORS, Runtime.getRuntime().availableProcessors());
            var connector = new ServerConnector(jetty, 1, selectors, port.protocols.toArray(ConnectionFactory[]::new));
            connector.setHost(port.address.getAddress().getHostAddress());
            connector.setPort(port.address.getPort());
            connector.setAcceptQueueSize(ACCEPT_QUEUE);
            connector.setIdleTimeout(profile.idleTimeout().toMillis());
            jetty.addConnector(connector);
        }
        jetty.setHandler(new HttpEdge(service));
    }

    private static HttpConnectionFactory http() {
        var http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // To S3, "//" and ".." are just characters of a key, and here no key becomes a file's path.
        http.setUriCompliance(UriCompliance.UNSAFE);
        // Signatures cover header values exactly as they were sent.
        http.setHeaderCacheCaseSensitive(true);
        http.setHeaderCacheSize(0);
        var connections = new HttpConnectionFactory(http);
        connections.setInputBufferSize(64 << 10);
        return connections;
    }

    public URI endpoint() {
        return endpoints().getFirst();
    }

    /** The plain one, and then the one with TLS if there is one. */
    public List<URI> endpoints() {
        return Arrays.stream(jetty.getConnectors())
                .map(ServerConnector.class::cast)
                .map(connector -> URI.create("%s://%s:%d"
                        .formatted(
                                connector.getProtocols().contains("ssl") ? "https" : "http",
                                HostPort.normalizeHost(connector.getHost()),
                                connector.getLocalPort())))
                .toList();
    }

    @Override
    public void close() {
        try (disk) {
            LifeCycle.stop(jetty);
            service.stop();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
