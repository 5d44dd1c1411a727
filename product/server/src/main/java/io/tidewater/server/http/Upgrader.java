package io.tidewater.server.http;

import io.netty.channel.EventLoop;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.RequestHead;
import java.util.function.Function;

/** The handler of an endpoint that turns its connection into a WebSocket. */
@FunctionalInterface
public interface Upgrader extends Handler {
    /** Checks the request, and gives what makes its socket. It changes nothing, so it may be asked twice about one request. */
    Function<EventLoop, Upgraded> socketFor(RequestHead head, Parameters parameters, Grant grant);

    @Override
    default void handle(Exchange exchange) {
        exchange.upgrade(socketFor(exchange.head(), exchange.parameters(), exchange.grant()));
    }
}
