package io.tidewater.store.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;

/**
 * All of a request but its body. Connections write it as it is, without an encoder's checks, so any text that this package did not
 * make itself must first pass {@link #requireSendable}.
 *
 * @param target the encoded path and query
 */
public record RequestHead(HttpMethod method, String target, Map<String, String> headers) {
    /** Refuses a header that would break out of its line. */
    public static void requireSendable(String name, String value) {
        if (name.isEmpty()
                || HttpHeaderValidationUtil.validateToken(name) >= 0
                || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
            throw new IllegalArgumentException("the header " + name + " has a character that HTTP does not allow");
        }
    }

    /**
     * The head in HTTP/1.1.
     *
     * @param origin what goes before the target, for a proxy
     * @param moreLines headers that end with their line breaks
     */
    public String text(String origin, String moreLines) {
        var text = new StringBuilder(768);
        text.append(method.name()).append(' ').append(origin).append(target).append(" HTTP/1.1\r\n");
        headers.forEach(
                (name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
        return text.append(moreLines).append("\r\n").toString();
    }
}
