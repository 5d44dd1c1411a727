package io.tidewater.client.http;

import io.tidewater.api.cluster.Zones;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How to speak to nodes.
 *
 * @param token sent as a bearer token
 * @param caFile PEM certificates to trust for {@code https} addresses, in place of the JDK's
 * @param authorities what that file held when it was given
 * @param headers sent with every request
 */
public record HttpOptions(
        @Nullable String token,
        @Nullable Path caFile,
        @Nullable Tls authorities,
        Map<String, String> headers) {
    public static HttpOptions defaults() {
        return new HttpOptions(null, null, null, Map.of());
    }

    public HttpOptions withToken(@Nullable String bearer) {
        return new HttpOptions(bearer, caFile, authorities, headers);
    }

    /** Reads the PEM certificates now, so that what becomes of the file later does not matter. */
    public HttpOptions withCaFile(@Nullable Path file) {
        return new HttpOptions(token, file, file == null ? null : new Tls(file), headers);
    }

    /** The same for a node, whose handshakes say that they come from a peer. Without a file it trusts the JDK's authorities. */
    public HttpOptions asPeerTrusting(@Nullable Path file) {
        return new HttpOptions(token, file, new Tls(file, true), headers);
    }

    public HttpOptions withHeader(String name, String value) {
        var all = new TreeMap<>(headers);
        all.put(name, value);
        return new HttpOptions(token, caFile, authorities, all);
    }

    /** Tells nodes the sender's zone, if it has one. */
    public HttpOptions inZone(@Nullable String zone) {
        return zone == null ? this : withHeader(Zones.HEADER, zone);
    }

    /** Leaves the token out. */
    @Override
    public String toString() {
        return "HttpOptions[caFile=" + caFile + ", headers=" + headers.keySet() + "]";
    }
}
