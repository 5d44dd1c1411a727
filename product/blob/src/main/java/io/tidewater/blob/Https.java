package io.tidewater.blob;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ReferenceCountUtil;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** A second port, on which the blob service speaks TLS, as S3 does beside its plain one. The files are PEM. */
public record Https(InetSocketAddress listen, Path certificate, Path key) {
    /**
     * Uses BoringSSL where it loads. A burst opens thousands of connections at once, which S3 spreads over a fleet, and
     * with the JDK's RSA a bench would measure this service's cores.
     */
    SslConnectionFactory connections() {
        SslContext context = context();
        var engines = new SslContextFactory.Server() {
            @Override
            public SSLEngine newSSLEngine(String host, int port) {
                return context.newEngine(ByteBufAllocator.DEFAULT);
            }

            @Override
            public SSLEngine newSSLEngine() {
                return context.newEngine(ByteBufAllocator.DEFAULT);
            }
        };
        var connections = new SslConnectionFactory(engines, "http/1.1");
        connections.setEnsureSecureRequestCustomizer(false);
        connections.setDirectBuffersForDecryption(true);
        connections.setDirectBuffersForEncryption(true);
        connections.addEventListener(new Connection.Listener() {
            @Override
            public void onClosed(Connection connection) {
                ReferenceCountUtil.release(((SslConnection) connection).getSSLEngine());
            }
        });
        return connections;
    }

    private SslContext context() {
        try {
            return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                    .build();
        } catch (SSLException | IllegalArgumentException unusable) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "cannot set up TLS: " + unusable.getMessage(), unusable);
        }
    }
}
