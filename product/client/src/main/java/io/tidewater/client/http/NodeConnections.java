package io.tidewater.client.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.util.NetUtil;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * One transport's connections to one node. A request never queues for a connection, because the one ahead of it may be
 * a long poll: it takes an idle one or opens another. Used on the transport's thread only.
 */
final class NodeConnections {
    /** Bounds what a frozen node can hold of this process's file descriptors. */
    private static final int MAX_OPEN = 4_096;

    /** Load balancers commonly forget a connection after a minute, sometimes without telling either end. */
    private static final Duration MAX_IDLE = Duration.ofSeconds(50);

    /** Spare connections are left by a slow spell, and a node that thousands of clients use has few to spare. */
    private static final Duration MAX_SPARE = Duration.ofSeconds(3);

    /**
     * A request that was received but never read waits on a socket that sends nothing, so one lost reset would strand it
     * until its timeout. A probe draws another. A connection in steady use sends none.
     */
    private static final int PROBE_AFTER_SECONDS = 3;

    private final String address;
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final @Nullable Tls tls;
    private final Set<Channel> open = new HashSet<>();
    private final Deque<Connection> idle = new ArrayDeque<>();
    private int kept;
    private boolean sweepDue;
    private boolean closed;

    NodeConnections(String address, Endpoint endpoint, EventLoop loop, @Nullable Tls tls) {
        this.address = address;
        this.endpoint = endpoint;
        this.loop = loop;
        this.tls = tls;
    }

    Endpoint endpoint() {
        return endpoint;
    }

    /** Until this is called the node has only been asked for routes, and even the last connection to it is spare. */
    void keepOne() {
        kept = 1;
    }

    void begin(FullHttpRequest request, Exchange exchange) {
        while (!idle.isEmpty() && idle.getLast().idleNanos() > MAX_IDLE.toNanos()) {
            idle.removeLast().channel().close();
        }
        Connection connection = idle.pollFirst();
        if (connection != null) {
            connection.begin(request, exchange);
        } else if (open.size() >= MAX_OPEN) {
            exchange.onFailure(
                    new TidewaterException(ErrorCode.BUSY, MAX_OPEN + " requests are waiting for " + address));
        } else if (NetUtil.isValidIpV4Address(endpoint.host())) {
            connect(resolve(), request, exchange);
        } else {
            // A name look-up blocks, and this thread serves other clients too.
            CompletableFuture.supplyAsync(this::resolve)
                    .thenAcceptAsync(resolved -> connect(resolved, request, exchange), loop);
        }
    }

    private InetSocketAddress resolve() {
        return new InetSocketAddress(endpoint.host(), endpoint.port());
    }

    private void connect(InetSocketAddress remote, FullHttpRequest request, Exchange exchange) {
        if (closed || exchange.aborted() || remote.isUnresolved()) {
            String why = remote.isUnresolved() ? "no host is called " + endpoint.host() : "the request was abandoned";
            exchange.onFailure(new TidewaterException(ErrorCode.UNAVAILABLE, why));
            return;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channelFactory(NioSocketChannel::new)
                .disableResolver()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        equip(channel);
                    }
                })
                .connect(remote);
        Channel channel = connecting.channel();
        // A socket that could not be opened, for want of descriptors, gives a channel that cannot even be closed.
        if (channel.isRegistered()) {
            exchange.attach(channel);
        }
        connecting.addListener(done -> {
            if (done.isSuccess()) {
                channel.pipeline().get(Connection.class).begin(request, exchange);
            } else {
                exchange.attach(null);
                exchange.onFailure(Faults.ofConnection(address, done.cause()));
            }
        });
    }

    private void equip(Channel channel) {
        // Unlike a bootstrap's options, these are passed over in silence on a system that lacks them.
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_AFTER_SECONDS);
        channel.config().setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), PROBE_AFTER_SECONDS);
        var connection = new Connection(address, channel, this::rest);
        if (tls != null) {
            channel.pipeline().addLast(tls.handlerFor(channel, endpoint));
        }
        channel.pipeline().addLast(new HttpClientCodec(), connection);
        open.add(channel);
        channel.closeFuture().addListener(done -> {
            open.remove(channel);
            idle.remove(connection);
        });
    }

    private void rest(Connection connection) {
        idle.addFirst(connection);
        sweepLater();
    }

    private void sweepLater() {
        if (idle.size() > kept && !sweepDue) {
            sweepDue = true;
            loop.schedule(this::sweep, MAX_SPARE.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void sweep() {
        sweepDue = false;
        while (idle.size() > kept && idle.getLast().idleNanos() > MAX_SPARE.toNanos()) {
            idle.removeLast().channel().close();
        }
        sweepLater();
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(Channel::close);
    }
}
