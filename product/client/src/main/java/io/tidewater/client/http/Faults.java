package io.tidewater.client.http;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.tidewater.api.error.Defects;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.protocol.routing.Transport;
import java.io.IOException;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import org.jspecify.annotations.Nullable;

/** Gives what goes wrong on the wire a code, which decides whether it is retried. */
final class Faults {
    private Faults() {}

    static TidewaterException ofConnection(String address, Throwable thrown) {
        if (Defects.isDefect(thrown)) {
            // The call is sent again on a new connection, so nothing else would show this.
            InternalLoggerFactory.getInstance(Faults.class)
                    .warn("The connection to {} failed unexpectedly", address, thrown);
        }
        for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return new TidewaterException(
                        ErrorCode.UNAUTHENTICATED,
                        "the certificate of " + address + " is not trusted: " + cause.getMessage(),
                        thrown);
            }
            // The JDK throws the same class when a connection times out, which says nothing about the process.
            if (cause instanceof ConnectException
                    && String.valueOf(cause.getMessage()).contains("refused")) {
                return new Transport.ConnectionRefused(address);
            }
        }
        return new TidewaterException(
                ErrorCode.UNAVAILABLE, "the connection to " + address + " failed: " + thrown.getMessage(), thrown);
    }

    /** A node explains a refusal in the body. Anything else comes from a proxy, or from some other server. */
    static TidewaterException ofResponse(String address, HttpResponse head, byte[] body) {
        if (parse(body) instanceof Reply.Failure failure && failure.code() != null) {
            return failure.toException();
        }
        int status = head.status().code();
        ErrorCode code = switch (status) {
            case 401 -> ErrorCode.UNAUTHENTICATED;
            case 403 -> ErrorCode.FORBIDDEN;
            case 413 -> ErrorCode.LIMIT_EXCEEDED;
            case 429 -> ErrorCode.BUSY;
            default -> status == 408 || status >= 500 ? ErrorCode.UNAVAILABLE : ErrorCode.BAD_REQUEST;
        };
        return new TidewaterException(code, address + " answered HTTP " + head.status() + ", not as a Tidewater node");
    }

    private static @Nullable Reply parse(byte[] body) {

        try {
            return Wire.JSON.readValue(body, Reply.class);
        } catch (IOException notAReply) {
            return null;
        }
    }
}
