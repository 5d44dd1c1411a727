package io.tidewater.client.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.link.Dialer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Checks each node's certificate and host name, in BoringSSL if Netty's build of it is on the class path. It is a class
 * apart so that plain HTTP never loads it.
 */
public final class Tls {
    /** The application protocol that a node offers first when it dials a peer. The peer then answers it ahead of clients. */
    public static final String PEER_PROTOCOL = "tidewater-peer";

    private final SslContext context;

    Tls(@Nullable Path caFile) {
        this(caFile, false);
    }

    Tls(@Nullable Path caFile, boolean asPeer) {
        try {
            var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            if (caFile != null) {
                builder.trustManager(caFile.toFile());
            }
            if (asPeer) {
                builder.applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        PEER_PROTOCOL,
                        ApplicationProtocolNames.HTTP_1_1));
            }
            context = builder.build();
        } catch (SSLException | IllegalArgumentException unusable) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "cannot set up TLS: " + unusable.getMessage(), unusable);
        }
    }

    private Tls(SslContext context) {
        this.context = context;
    }

    /** Trusts the JDK's authorities, and those in these PEM files. */
    static Tls alsoTrusting(List<Path> files) {
        try {
            var usual = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            usual.init((KeyStore) null);
            var all = new ArrayList<>(List.of(((X509TrustManager) usual.getTrustManagers()[0]).getAcceptedIssuers()));
            for (Path file : files) {
                try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
                    CertificateFactory.getInstance("X.509")
                            .generateCertificates(in)
                            .forEach(each -> all.add((X509Certificate) each));
                }
            }
            return new Tls(SslContextBuilder.forClient()
                    .endpointIdentificationAlgorithm("HTTPS")
                    .trustManager(all)
                    .build());
        } catch (IOException | GeneralSecurityException unusable) {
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
