package io.tidewater.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.InternetProtocolFamily;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.spi.transport.Transport;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Epoll where there is one, and otherwise NIO, with hooks on accepting and on polling, which Vert.x's options lack. */
final class PortTransport implements Transport, io.vertx.core.transport.Transport {
    private final Transport base;
    private final Connections connections;
    private final Consumer<Channel> equip;
    private final UnaryOperator<ChannelHandler> ahead;
    private final Supplier<PacedPolling.Load> load;

    /**
     * @param equip sees each accepted connection before any event loop does
     * @param ahead is given what sets up Vert.x's handlers, and makes the handler that a new connection gets instead
     */
    PortTransport(
            Connections connections,
            Consumer<Channel> equip,
            UnaryOperator<ChannelHandler> ahead,
            Supplier<PacedPolling.Load> load) {
        this.load = load;
        this.equip = equip;
        this.ahead = ahead;
        var preferred = io.vertx.core.transport.Transport.nativeTransport();
        this.base = (preferred != null && preferred.available() ? preferred : NIO).implementation();
        this.connections = connections;
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        base.configure(config, domainSocket, bootstrap);
        bootstrap.handler(connections.newDoor(equip));
        ChannelHandler httpServer = bootstrap.config().childHandler();
        bootstrap.childHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel accepted) {
                accepted.pipeline().addLast(ahead.apply(httpServer));
            }
        });
    }

    @Override
    public EventLoopGroup eventLoopGroup(int type, int threads, ThreadFactory factory, int ioRatio) {
        IoHandlerFactory plain = ioHandlerFactory();
        IoHandlerFactory paced = executor -> new PacedPolling(plain.newHandler(executor), load);
        return new MultiThreadIoEventLoopGroup(threads, factory, type == IO_EVENT_LOOP_GROUP ? paced : plain);
    }

    @Override
    public IoHandlerFactory ioHandlerFactory() {
        return base.ioHandlerFactory();
    }

    @Override
    @SuppressWarnings("deprecation")
    public DatagramChannel datagramChannel(InternetProtocolFamily family) {
        return base.datagramChannel(family);
    }

    @Override
    public ChannelFactory<? extends DatagramChannel> datagramChannelFactory() {
        return base.datagramChannelFactory();
    }

    @Override
    public ChannelFactory<? extends Channel> channelFactory(boolean domainSocket) {
        return base.channelFactory(domainSocket);
    }

    @Override
    public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domainSocket) {
        return base.serverChannelFactory(domainSocket);
    }

    @Override
    public String name() {
        return "port";
    }

    @Override
    public boolean available() {
        return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
        return null;
    }

    @Override
    public Transport implementation() {
        return this;
    }
}
