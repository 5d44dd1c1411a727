package io.tidewater.server.http;

import io.netty.channel.ChannelHandler;
import io.tidewater.server.access.Grant;
import java.time.Duration;

/** Takes over the binary messages of a connection that has become a WebSocket. Confined to its event loop. */
public interface Upgraded extends ChannelHandler {
    /** Comes before it joins the connection. */
    void grantedTo(Grant grant);

    /** Whether nothing is under way. */
    boolean isIdle();

    /** The time since anything came. */
    Duration quietFor();

    void close();
}
