package io.tidewater.server.access;

import io.vertx.core.http.HttpServerRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of a request before its body.
 *
 * @param scheme {@code http} or {@code https}
 * @param headers gives the first value of a header
 */
public record RequestHead(String scheme, Function<CharSequence, @Nullable String> headers) {
    public static RequestHead of(HttpServerRequest request) {
        return new RequestHead(request.scheme(), request::getHeader);
    }

    public @Nullable String header(CharSequence name) {
        return headers.apply(name);
    }
}
