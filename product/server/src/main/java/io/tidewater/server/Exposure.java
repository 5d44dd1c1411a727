package io.tidewater.server;

import static io.tidewater.server.settings.ServerSettings.invalid;

import io.tidewater.client.http.HttpOptions;
import io.tidewater.server.access.Gate;
import io.tidewater.server.access.Tokens;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.HttpListener;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a node listens, what it is called, and whom it lets in. Unsafe combinations fail before anything is bound. */
final class Exposure {
    private final ServerSettings settings;
    private final HostAndPort listen;
    private final InetSocketAddress socket;
    private final Map<Path, String> textsAtStart = new HashMap<>();
    private final @Nullable PemKeyCertOptions tls;
    private volatile @Nullable Tokens tokens;
    private volatile HttpOptions trusting;
    private @Nullable HttpOptions towardsPeers;

    Exposure(ServerSettings settings) {
        this.settings = settings;
        listen = settings.get(Options.LISTEN);
        socket = new InetSocketAddress(listen.host(), listen.port());
        tokens = settings.find(Options.TOKENS_FILE)
                .map(file -> Tokens.parse(file, textAtStart(file)))
                .orElse(null);
        settings.find(Options.TLS_CA).ifPresent(this::textAtStart);
        tls = settings.find(Options.TLS_CERT)
                        .or(() -> settings.find(Options.TLS_KEY))
                        .isEmpty()
                ? null
                : pair(textAtStart(settings.get(Options.TLS_CERT)), textAtStart(settings.get(Options.TLS_KEY)));
        trusting = trusting(settings.find(Options.TLS_CA).orElse(null), tls != null);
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
        if (sendsTokensInClear() && !settings.get(Options.PLAINTEXT)) {
            throw invalid("listening on " + listen.host() + " without TLS would send tokens and rows unencrypted: set"
                    + " --tls-cert and --tls-key, or add --plaintext if something else protects the network");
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
        return tokens == null ? Gate.forLoopback(address) : Gate.of(() -> Objects.requireNonNull(tokens));
    }

    /** The same object until the node's token or its authorities change. */
    synchronized HttpOptions towardsPeers(String address) {
        if (towardsPeers == null) {
            Tokens known = tokens;
            towardsPeers = trusting.withToken(known == null ? null : known.nodeToken())
                    .withHeader("Tidewater-Routing", "direct")
                    .withHeader("Tidewater-Node", address)
                    .inZone(settings.protocol().zone());
        }
        return towardsPeers;
    }

    /** Takes up new tokens, certificates and authorities as their files change, until the result is closed. */
    FileWatch keepCurrent(String address, HttpListener listener, Connections connections) {
        var watch = new FileWatch();
        settings.find(Options.TOKENS_FILE)
                .ifPresent(file -> follow(watch, List.of(file), texts -> {
                    Tokens next = Tokens.parse(file, texts.getFirst());
                    // First, or a new token's request could be admitted and then cut.
                    connections.keepOnly(next.grants());
                    tokens = next;
                    renewTowardsPeers();
                }));
        settings.find(Options.TLS_CA)
                .ifPresent(file -> follow(watch, List.of(file), _ -> {
                    // Fails if the file holds no certificates.
                    trusting = trusting(file, tls != null);
                    renewTowardsPeers();
                }));
        if (tls != null) {
            follow(
                    watch,
                    List.of(settings.get(Options.TLS_CERT), settings.get(Options.TLS_KEY)),
                    texts -> listener.present(pair(texts.getFirst(), texts.getLast()), address));
        }
        return watch;
    }

    /** A cluster without TLS is spared loading it. */
    private static HttpOptions trusting(@Nullable Path authorities, boolean tls) {
        return tls
                ? HttpOptions.defaults().asPeerTrusting(authorities)
                : HttpOptions.defaults().withCaFile(authorities);
    }

    private void follow(FileWatch watch, List<Path> files, Consumer<List<String>> apply) {
        watch.follow(files, files.stream().map(this::textAtStart).toList(), apply);
    }

    private synchronized void renewTowardsPeers() {
        towardsPeers = null;
    }

    private String textAtStart(Path file) {
        return textsAtStart.computeIfAbsent(file, ServerSettings::readText);
    }

    private static PemKeyCertOptions pair(String certificates, String key) {
        return new PemKeyCertOptions().setCertValue(Buffer.buffer(certificates)).setKeyValue(Buffer.buffer(key));
    }
}
