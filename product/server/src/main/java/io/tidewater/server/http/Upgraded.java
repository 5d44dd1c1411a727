package io.tidewater.server.http;

import io.netty.channel.ChannelHandler;

/** Takes over the binary messages of a connection that has become a WebSocket. Confined to its event loop. */
public interface Upgraded extends ChannelHandler {
    /** Whether nothing is under way, and nothing has come since this was last asked. */
    boolean hasBeenIdle();

    void close();
}
