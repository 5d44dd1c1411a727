package io.tidewater.blob;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** A second port, on which the blob service speaks TLS, as S3 does beside its plain one. The files are PEM. */
public record Https(InetSocketAddress listen, Path certificate, Path key) {
    /**
     * Uses BoringSSL where it loads. A burst opens thousands of connections at once, which S3 spreads over a fleet, and
     * with the JDK's RSA a bench would measure this service's cores.
     */
    SslContext context() {
        try {
            return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                    .build();
        } catch (SSLException | IllegalArgumentException unusable) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "cannot set up TLS: " + unusable.getMessage(), unusable);
        }
    }
}
