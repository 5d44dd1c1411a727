package io.tidewater.server.http;

import io.netty.channel.ChannelHandler;
import io.tidewater.server.access.Grant;

/** Takes over the binary messages of a connection that has become a WebSocket. Confined to its event loop. */
public interface Upgraded extends ChannelHandler {
    /** Comes before it joins the connection. */
    void grantedTo(Grant grant);

    /** Whether nothing is under way, and nothing has come since this was last asked. */
    boolean hasBeenIdle();

    void close();
}
