package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;
import io.tidewater.api.error.TidewaterException;
import org.jspecify.annotations.Nullable;

/** One request's hold on a connection, and what becomes of its response. Used on the transport's thread only. */
abstract class Exchange {
    private @Nullable Channel channel;
    private boolean aborted;

    abstract void onHead(HttpResponse head);

    /** The buffer is only lent. */
    abstract void onContent(ByteBuf content);

    abstract void onEnd();

    abstract void onFailure(TidewaterException cause);

    final void attach(@Nullable Channel connection) {
        channel = connection;
    }

    final boolean aborted() {
        return aborted;
    }

    /** HTTP/1.1 can take a request back only by closing its connection. */
    final void abort() {
        aborted = true;
        if (channel != null) {
            channel.close();
        }
    }

    final void setReading(boolean reading) {
        if (channel != null) {
            channel.config().setAutoRead(reading);
        }
    }
}
