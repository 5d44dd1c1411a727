package io.tidewater.blob;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.disk.ObjectDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A disk-backed stand-in for S3, for development, tests and benchmarks. */
public final class BlobServer implements AutoCloseable {
    private static final int ACCEPT_QUEUE = 4096;
    private static final int MOST_LOOPS = 8;
    private static final int MOST_HEAD_BYTES = 16 << 10;
    private static final int MOST_READ_BYTES = 256 << 10;

    private final ObjectDisk disk;
    private final BlobService service;
    private final List<URI> endpoints = new ArrayList<>();
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            Math.min(MOST_LOOPS, Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("blob-http"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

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
        if (https != null) {
            requireSafe(https.listen(), secretKey);
        }
        SslContext tls = https == null ? null : https.context();
        BlobServer server;
        try {
            server = new BlobServer(new ObjectDisk(directory, synced), profile, secretKey);
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "cannot open " + directory + ": " + e.getMessage(), e);
        }
        try {
            server.listen(listen, null);
            if (https != null) {
                server.listen(https.listen(), tls);
            }
        } catch (RuntimeException e) {
            server.close();
            throw e;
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

    private BlobServer(ObjectDisk disk, Profile profile, @Nullable String secretKey) {
        this.disk = disk;
        this.service = new BlobService(disk, profile, secretKey);
    }

    private void listen(InetSocketAddress address, @Nullable SslContext tls) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(MOST_HEAD_BYTES, MOST_HEAD_BYTES, MOST_READ_BYTES))
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(new HttpServerCodec(MOST_HEAD_BYTES, MOST_HEAD_BYTES, MOST_READ_BYTES))
                                .addLast(new HttpServerExpectContinueHandler())
                                .addLast(new HttpEdge(service, channel));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "cannot listen on %s:%d: %s"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    bound.cause().getMessage()),
                    bound.cause());
        }
        int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
        endpoints.add(URI.create((tls == null ? "http://" : "https://")
                + NetUtil.toSocketAddressString(address.getAddress().getHostAddress(), port)));
    }

    public URI endpoint() {
        return endpoints().getFirst();
    }

    /** The plain one, and then the one with TLS if there is one. */
    public List<URI> endpoints() {
        return List.copyOf(endpoints);
    }

    @Override
    public void close() {
        try (disk) {
            service.stop();
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
