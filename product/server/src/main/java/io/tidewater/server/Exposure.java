package io.tidewater.server;

import static io.tidewater.server.settings.ServerSettings.invalid;

import io.tidewater.client.http.HttpOptions;
import io.tidewater.server.access.Gate;
import io.tidewater.server.access.Tokens;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a node listens, what it is called, and whom it lets in. Unsafe combinations fail before anything is bound. */
final class Exposure {
    private final ServerSettings settings;
    private final HostAndPort listen;
    private final InetSocketAddress socket;
    private final @Nullable Tokens tokens;
    private final @Nullable PemKeyCertOptions tls;

    Exposure(ServerSettings settings) {
        this.settings = settings;
        listen = settings.get(Options.LISTEN);
        socket = new InetSocketAddress(listen.host(), listen.port());
        tokens = settings.find(Options.TOKENS_FILE).map(Tokens::read).orElse(null);
        tls = settings.find(Options.TLS_CERT)
                        .or(() -> settings.find(Options.TLS_KEY))
                        .isEmpty()
                ? null
                : new PemKeyCertOptions()
                        .setCertValue(pem(settings.get(Options.TLS_CERT)))
                        .setKeyValue(pem(settings.get(Options.TLS_KEY)));
        if (socket.isUnresolved()) {
            throw invalid("cannot listen on " + listen.host() + ": the name has no address");
        }
        if (tokens == null && !socket.getAddress().isLoopbackAddress()) {
            throw invalid("listening on " + listen.host() + " needs --tokens-file, because others can reach it");
        }
        if (socket.getAddress().isAnyLocalAddress()
                && settings.find(Options.ADVERTISE).isEmpty()) {
            throw invalid("listening on " + listen.host() + " needs --advertise: the address that others should use");
        }
        var _ = address(listen.port());
    }

    InetSocketAddress socket() {
        return socket;
    }

    @Nullable
    PemKeyCertOptions tls() {
        return tls;
    }

    boolean sendsTokensInClear() {
        return tls == null && !socket.getAddress().isLoopbackAddress();
    }

    /** The base URL that names this node in routes and claims. */
    String address(int boundPort) {
        String given = settings.find(Options.ADVERTISE).orElse(listen.host() + ":" + boundPort);
        String scheme = tls == null ? "http://" : "https://";
        String url = (given.contains("://") ? given : scheme + given).replaceFirst("/$", "");
        if (!url.matches("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?")) {
            throw invalid("write --advertise as HOST:PORT, or as a URL without a path");
        }
        if (URI.create(url).getHost() == null) {
            throw invalid("clients and peers cannot connect to " + url
                    + ": set --advertise to an IP address, or to a host name of letters, digits, hyphens and dots");
        }
        if (URI.create(url).getPort() > 65_535) {
            throw invalid("the port in --advertise may be at most 65535");
        }
        return url.matches(".*:\\d+") || given.contains("://") ? url : url + ":" + boundPort;
    }

    Gate gate(String address) {
        return tokens == null ? Gate.forLoopback(address) : Gate.of(tokens);
    }

    HttpOptions towardsPeers(String address) {
        return HttpOptions.defaults()
                .withToken(tokens == null ? null : tokens.nodeToken())
                .withCaFile(settings.find(Options.TLS_CA).orElse(null))
                .withHeader("Tidewater-Routing", "direct")
                .withHeader("Tidewater-Node", address);
    }

    private static Buffer pem(Path file) {
        return Buffer.buffer(ServerSettings.readText(file));
    }
}
