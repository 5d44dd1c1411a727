package io.tidewater.blob;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.disk.ObjectDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** A disk-backed stand-in for S3, for development, tests and benchmarks. */
public final class BlobServer implements AutoCloseable {
    /** Longer than clients keep an idle connection, so that they never send on one that is just being closed. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private static final int ACCEPT_QUEUE = 4096;

    private final ObjectDisk disk;
    private final BlobService service;
    private final ServerConnector connector;

    /**
     * Returns once the service is listening.
     *
     * @param secretKey what requests must be signed with, under any access key id. Only loopback may go without
     */
    public static BlobServer start(
            Path directory, InetSocketAddress listen, Profile profile, @Nullable String secretKey) {
        if (listen.isUnresolved()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "cannot resolve the host " + listen.getHostString());
        }
        if (secretKey == null ? !listen.getAddress().isLoopbackAddress() : secretKey.isBlank()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the blob service needs a secret key to listen on " + listen.getHostString());
        }
        BlobServer server;
        try {
            server = new BlobServer(new ObjectDisk(directory), listen, profile, secretKey);
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "cannot open " + directory + ": " + e.getMessage(), e);
        }
        try {
            server.connector.getServer().start();
        } catch (Exception e) {
            server.close();
            String reason = (e.getCause() == null ? e : e.getCause()).getMessage();
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "cannot listen on %s:%d: %s".formatted(listen.getHostString(), listen.getPort(), reason),
                    e);
        }
        return server;
    }

    private BlobServer(ObjectDisk disk, InetSocketAddress listen, Profile profile, @Nullable String secretKey) {
        this.disk = disk;
        this.service = new BlobService(disk, profile, secretKey);

        var threads = new QueuedThreadPool();
        threads.setName("blob-http");
        threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        threads.setReservedThreads(0);
        var http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // To S3, "//" and ".." are just characters of a key, and here no key becomes a file's path.
        http.setUriCompliance(UriCompliance.UNSAFE);
        // Signatures cover header values exactly as they were sent.
        http.setHeaderCacheCaseSensitive(true);
        http.setHeaderCacheSize(0);
        var connections = new HttpConnectionFactory(http);
        connections.setInputBufferSize(64 << 10);

        var jetty = new Server(threads);
        connector = new ServerConnector(jetty, connections);
        connector.setHost(listen.getAddress().getHostAddress());
        connector.setPort(listen.getPort());
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        jetty.addConnector(connector);
        jetty.setHandler(new HttpEdge(service));
    }

    public URI endpoint() {
        String host = connector.getHost();
        return URI.create("http://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + connector.getLocalPort());
    }

    @Override
    public void close() {
        try (disk) {
            LifeCycle.stop(connector.getServer());
            service.stop();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
