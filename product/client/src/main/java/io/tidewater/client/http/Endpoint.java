package io.tidewater.client.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;

/** A node's base URL, taken apart. */
public record Endpoint(boolean secure, String host, int port, String basePath) {
    /** Reads {@code http://host:port}, {@code https://host:port} or {@code host:port}. */
    public static Endpoint parse(String address) {
        String text = address.strip();
        try {
            var uri = new URI(text.contains("://") ? text : "http://" + text);
            String scheme = String.valueOf(uri.getScheme()).toLowerCase(Locale.ROOT);
            boolean secure = scheme.equals("https");
            if ((secure || scheme.equals("http")) && uri.getHost() != null && uri.getPort() <= 65_535) {
                int usualPort = secure ? 443 : 80;
                String path = uri.getRawPath();
                return new Endpoint(
                        secure,
                        uri.getHost(),
                        uri.getPort() < 0 ? usualPort : uri.getPort(),
                        path.endsWith("/") ? path.substring(0, path.length() - 1) : path);
            }
            throw new URISyntaxException(text, "no http or https host and port");
        } catch (URISyntaxException malformed) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "\"" + address + "\" is not a node's URL: write http://host:port",
                    malformed);
        }
    }

    String authority() {
        return host + ":" + port;
    }

    /** The address as nodes spell it. */
    @Override
    public String toString() {
        return (secure ? "https://" : "http://") + authority() + basePath;
    }
}
