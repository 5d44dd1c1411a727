package io.tidewater.client.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Opens one transport's sockets, with TLS where the address says so. Used on the transport's thread only. */
final class Sockets {
    /** Load balancers commonly forget an idle connection after a minute, without telling either end. */
    private static final int PROBE_AFTER_SECONDS = 30;

    /** The common pool is the application's, which may keep it busy for as long as it likes. */
    private static final Executor LOOK_UPS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            2,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("tidewater-look-up", true));

    private final LoopScheduler loop;
    private final ChannelFactory<? extends Channel> channels;
    private final Set<Channel> open = new HashSet<>();
    private volatile @Nullable Tls tls;
    private boolean closed;

    Sockets(LoopScheduler loop, ChannelFactory<? extends Channel> channels, @Nullable Tls tls) {
        this.channels = channels;
        this.loop = loop;
        this.tls = tls;
    }

    void secureWith(Tls other) {
        tls = other;
    }

    LoopScheduler loop() {
        return loop;
    }

    /** Completes on the loop, or fails with a {@link TidewaterException}. Cancelling it gives the socket up. */
    CompletableFuture<Channel> connect(String address, Endpoint endpoint) {
        if (endpoint.secure() && tls == null) {
            tls = new Tls((Path) null);
        }
        var connected = new CompletableFuture<Channel>();
        if (NetUtil.isValidIpV4Address(endpoint.host())) {
            connect(address, endpoint, resolve(endpoint), connected);
        } else {
            // A name look-up blocks, and this thread serves other clients too.
            CompletableFuture.supplyAsync(() -> resolve(endpoint), LOOK_UPS)
                    .thenAcceptAsync(resolved -> connect(address, endpoint, resolved, connected), loop);
        }
        return connected;
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(Channel::close);
    }

    private static InetSocketAddress resolve(Endpoint endpoint) {
        return new InetSocketAddress(endpoint.host(), endpoint.port());
    }

    private void connect(
            String address, Endpoint endpoint, InetSocketAddress remote, CompletableFuture<Channel> connected) {
        if (closed || connected.isDone() || remote.isUnresolved()) {
            String why = remote.isUnresolved() ? "no host is called " + endpoint.host() : "the client is closed";
            connected.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, why));
            return;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(loop.loop())
                .channelFactory(channels)
                .disableResolver()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        equip(channel);
                    }
                })
                .connect(remote);
        Channel channel = connecting.channel();
        connecting.addListener(done -> {
            if (done.isSuccess()) {
                // Not before, since every client keeps trying a node that is down, and an engine costs more than the
                // try.
                if (tls != null && endpoint.secure()) {
                    channel.pipeline().addLast(tls.handlerFor(channel, endpoint));
                }
                connected.complete(channel);
            } else {
                connected.completeExceptionally(Faults.ofConnection(address, done.cause()));
            }
        });
        connected.whenComplete((opened, thrown) -> {
            // A socket that could not be opened, for want of descriptors, gives a channel that cannot even be closed.
            if (thrown != null && channel.isRegistered()) {
                channel.close();
            }
        });
    }

    private void equip(Channel channel) {
        // Unlike a bootstrap's options, these are passed over in silence on a system that lacks them.
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_AFTER_SECONDS);
        open.add(channel);
        channel.closeFuture().addListener(done -> open.remove(channel));
    }
}
