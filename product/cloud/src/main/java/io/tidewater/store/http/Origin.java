package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.resolver.NameResolver;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.ProxyConfigProvider;

/** How to reach one host of the store: directly or through a proxy, and with TLS or without. Thread-safe. */
final class Origin {
    private final URI url;
    private final String host;
    private final int port;
    private final Bootstrap sockets;
    private final @Nullable SslContext tls;
    private final @Nullable ProxyConfigProvider proxy;
    private final HttpHeaders proxyHeaders = new DefaultHttpHeaders();
    private final String proxyLines;
    private final Addresses addresses;

    Origin(URI url, Bootstrap sockets, @Nullable SslContext tls, NameResolver<InetAddress> resolver) {
        this.url = url;
        this.host = url.getHost().replaceAll("^\\[|]$", "");
        this.port = url.getPort() > 0 ? url.getPort() : (tls == null ? 80 : 443);
        this.sockets = sockets;
        this.tls = tls;
        this.proxy = configuredProxy(url.getScheme(), host, port);
        this.addresses = new Addresses(proxy == null ? host : proxy.host(), resolver);
        if (proxy != null && proxy.userName().isPresent()) {
            String user = proxy.userName().get() + ":" + proxy.password().orElse("");
            proxyHeaders.set(
                    HttpHeaderNames.PROXY_AUTHORIZATION,
                    "Basic " + Base64.getEncoder().encodeToString(user.getBytes(UTF_8)));
        }
        this.proxyLines = proxyHeaders.entries().stream()
                .map(header -> header.getKey() + ": " + header.getValue() + "\r\n")
                .collect(joining());
    }

    Addresses addresses() {
        return addresses;
    }

    String authority() {
        return url.getAuthority();
    }

    /** The head as it is sent. A proxy that is not asked for a tunnel needs the whole URL in each request. */
    byte[] encode(RequestHead head) {
        String text = proxy != null && tls == null ? head.text(url.toString(), proxyLines) : head.text("", "");
        return text.getBytes(ISO_8859_1);
    }

    /** Completes on the loop, once the connection is ready for a request. */
    CompletableFuture<Channel> connect(EventLoop loop, InetAddress address) {
        var peer = new InetSocketAddress(address, proxy == null ? port : (proxy.port() > 0 ? proxy.port() : 80));
        boolean tunnels = proxy != null && tls != null;
        var ready = new CompletableFuture<Channel>();
        ChannelFuture connected = sockets.clone(loop)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tunnels) {
                            channel.pipeline().addLast(new HttpProxyHandler(peer, proxyHeaders));
                        }
                        if (tls != null) {
                            // The name is what the certificate must show, and what finds a session to resume.
                            SslHandler secure = tls.newHandler(channel.alloc(), host, port);
                            // Each slice is encrypted into one buffer, and not into one for each record.
                            secure.setWrapDataSize(0);
                            channel.pipeline().addLast(secure);
                        }
                        channel.pipeline().addLast(new UntilReady(ready));
                    }
                })
                .connect(tunnels ? InetSocketAddress.createUnresolved(host, port) : peer);
        connected.addListener(_ -> {
            SslHandler secure = connected.channel().pipeline().get(SslHandler.class);
            Future<?> last = connected.isSuccess() && secure != null ? secure.handshakeFuture() : connected;
            last.addListener(_ -> {
                if (last.isSuccess()) {
                    ready.complete(connected.channel());
                } else {
                    ready.completeExceptionally(explained(last.cause()));
                }
            });
        });
        return ready;
    }

    /** BoringSSL reports a certificate that is refused as a "general problem", with the reason as its cause. */
    private static Throwable explained(Throwable failure) {
        return failure instanceof SSLException && failure.getCause() instanceof CertificateException refusal
                ? new SSLException("the store's certificate is not accepted: " + refusal.getMessage(), failure)
                : failure;
    }

    /** Gives a failure to whoever waits for the connection, which would otherwise be logged as unhandled. */
    private static final class UntilReady extends ChannelInboundHandlerAdapter {
        private final CompletableFuture<Channel> ready;

        UntilReady(CompletableFuture<Channel> ready) {
            this.ready = ready;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ready.completeExceptionally(explained(cause));
            if (ready.isCompletedExceptionally()) {
                context.close();
            } else {
                context.fireExceptionCaught(cause);
            }
        }
    }

    /** From system properties or the environment. One that is set for plain HTTP alone serves for both. */
    private static @Nullable ProxyConfigProvider configuredProxy(String scheme, String host, int port) {
        for (String each : new String[] {scheme, "http"}) {
            var proxy = ProxyConfigProvider.fromSystemEnvironmentSettings(true, true, each);
            if (proxy != null && proxy.host() != null) {
                boolean exempt = proxy.nonProxyHosts().stream().anyMatch(entry -> NoProxy.covers(entry, host, port));
                return exempt ? null : proxy;
            }
        }
        return null;
    }
}
