package io.tidewater.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.core.connection.PostDates.Moment;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when each request of one connection began to arrive, so that time which it then spends waiting cannot make it look new.
 * Confined to the connection's event loop.
 *
 * <p>A request is dated when its headers are read, since its body may follow much later. A client may also <em>pipeline</em>, which is
 * to send a request before the last one is answered. The node then stops reading, and cannot tell how long later requests lie in
 * the socket. So they all get the date of the first one that had to wait.
 */
final class RequestDates extends ChannelInboundHandlerAdapter {
    private final Supplier<@Nullable Moment> clock;
    private @Nullable Moment date;
    private boolean taken;
    private boolean pipelined;

    private RequestDates(Supplier<@Nullable Moment> clock) {
        this.clock = clock;
    }

    /** @param clock gives the earliest moment at which bytes that are read now can have arrived, or null while the node starts */
    static void keepFor(HttpConnection connection, Supplier<@Nullable Moment> clock) {
        ChannelHandlerContext last = ((ConnectionBase) connection).channelHandlerContext();
        last.pipeline().addBefore(last.name(), null, new RequestDates(clock));
    }

    private static @Nullable RequestDates of(HttpConnection connection) {
        return ((ConnectionBase) connection).channel().pipeline().get(RequestDates.class);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (pipelined || !(message instanceof HttpRequest)) {
            context.fireChannelRead(message);
            return;
        }
        date = clock.get();
        taken = false;
        context.fireChannelRead(message);
        pipelined = !taken;
    }

    /**
     * The date of the request whose turn has come, or null if it came while the node was starting or its connection has closed. Vert.x
     * hands a request over as soon as it is read, unless it must wait behind another.
     */
    static @Nullable Moment take(HttpConnection connection) {
        RequestDates dates = of(connection);
        if (dates == null) {
            return null;
        }
        dates.taken = true;
        return dates.date;
    }

    static boolean isPipelined(HttpConnection connection) {
        RequestDates dates = of(connection);
        return dates != null && dates.pipelined;
    }
}
