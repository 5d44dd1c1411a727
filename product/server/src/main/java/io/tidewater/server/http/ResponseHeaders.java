package io.tidewater.server.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;

/** The headers of a response. */
final class ResponseHeaders {
    private static final CharSequence TYPE_OPTIONS = HttpHeaders.createOptimized("x-content-type-options");
    private static final CharSequence NO_SNIFF = HttpHeaders.createOptimized("nosniff");

    private ResponseHeaders() {}

    /** Users' text goes out in answers, and a browser must never take it for a page or a script. */
    static void describe(HttpServerResponse response, String contentType) {
        response.putHeader(HttpHeaders.CONTENT_TYPE, contentType).putHeader(TYPE_OPTIONS, NO_SNIFF);
        if (contentType.startsWith("text/html")) {
            response.putHeader(
                    "content-security-policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'");
        }
    }

    static void advise(HttpServerResponse response, Reply.Failure failure) {
        if (failure.retryAfterMillis() != null) {
            response.putHeader("retry-after", Long.toString(Math.ceilDiv(failure.retryAfterMillis(), 1000)));
        }
        if (failure.code() == ErrorCode.UNAUTHENTICATED) {
            response.putHeader("www-authenticate", "Bearer");
        }
    }
}
