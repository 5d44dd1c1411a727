package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.SortedMap;

/** Percent-encoding as every store's signatures define it: everything but letters, digits and {@code -._~}. */
public final class Percent {
    private static final HexFormat ESCAPE = HexFormat.of().withUpperCase();

    private Percent() {}

    public static String encode(String text) {
        return encodePath(text).replace("/", "%2F");
    }

    /** The same, but slashes stay. */
    public static String encodePath(String path) {
        var encoded = new StringBuilder(path.length() + 8);
        for (byte each : path.getBytes(UTF_8)) {
            if ((each >= 'a' && each <= 'z')
                    || (each >= '-' && each <= '9')
                    || (each >= 'A' && each <= 'Z')
                    || each == '_'
                    || each == '~') {
                encoded.append((char) each);
            } else {
                ESCAPE.toHexDigits(encoded.append('%'), each);
            }
        }
        return encoded.toString();
    }

    /** Every name is followed by an equals sign. */
    public static String query(SortedMap<String, String> parameters) {
        return parameters.isEmpty()
                ? ""
                : parameters.entrySet().stream()
                        .map(parameter -> parameter.getKey() + "=" + encode(parameter.getValue()))
                        .collect(joining("&"));
    }
}
