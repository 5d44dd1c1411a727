package io.tidewater.client.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.link.Dialer;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Checks each node's certificate and host name, in BoringSSL if Netty's build of it is on the class path. It is a class
 * apart so that plain HTTP never loads it.
 */
final class Tls {
    private final SslContext context;

    Tls(@Nullable Path caFile) {
        try {
            var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            if (caFile != null) {
                builder.trustManager(caFile.toFile());
            }
            context = builder.build();
        } catch (SSLException | IllegalArgumentException unusable) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "cannot set up TLS: " + unusable.getMessage(), unusable);
        }
    }

    ChannelHandler handlerFor(Channel channel, Endpoint endpoint) {
        SslHandler handler = context.newHandler(channel.alloc(), endpoint.host(), endpoint.port());
        handler.setHandshakeTimeoutMillis(Dialer.LONGEST_QUEUE.toMillis());
        return handler;
    }
}
