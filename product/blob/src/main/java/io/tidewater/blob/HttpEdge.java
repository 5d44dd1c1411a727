package io.tidewater.blob;

import io.tidewater.blob.Clients.CutOffException;
import io.tidewater.blob.s3.S3Error;
import io.tidewater.blob.s3.S3Reply;
import io.tidewater.blob.s3.S3Request;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries requests and replies between Jetty and the service. Each request blocks a virtual thread of its own. */
final class HttpEdge extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(HttpEdge.class);
    private static final int BUFFER_BYTES = 256 << 10;

    private final BlobService service;

    HttpEdge(BlobService service) {
        this.service = service;
    }

    @Override
    public boolean handle(Request request, Response response, Callback done) {
        // A connection is not idle while its request waits for the profile's delay or the end of a cut.
        request.addIdleTimeoutListener(_ -> false);
        try (S3Reply reply = answer(request)) {
            limitConnection(request.getConnectionMetaData().getConnection(), reply, response);
            response.setStatus(reply.status());
            reply.headers().forEach(response.getHeaders()::put);
            response.getHeaders().put(HttpHeader.CONTENT_LENGTH, reply.length());
            if (!request.getMethod().equals("HEAD")) {
                sendBody(reply, response);
            }
            done.succeeded();
        } catch (IOException | InterruptedException | CutOffException noAnswer) {
            request.getConnectionMetaData().getConnection().getEndPoint().close();
            done.failed(new EofException(noAnswer));
        }
        return true;
    }

    private void limitConnection(Connection connection, S3Reply reply, Response response) {
        Profile profile = service.profile();
        connection.getEndPoint().setIdleTimeout(profile.idleTimeout().toMillis());
        if (profile.closesAfter(reply.status(), connection.getMessagesIn())) {
            response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
        }
    }

    private S3Reply answer(Request request) throws EOFException, InterruptedException, CutOffException {
        Map<String, String> headers = new HashMap<>();
        for (HttpField field : request.getHeaders()) {
            headers.merge(field.getLowerCaseName(), field.getValue(), (first, next) -> first + "," + next);
        }
        var uri = request.getHttpURI();
        try {
            return service.answer(S3Request.parse(
                    request.getMethod(),
                    uri.getPath(),
                    uri.getQuery(),
                    headers,
                    Content.Source.asInputStream(request)));
        } catch (S3Error refusal) {
            return refusal.reply();
        } catch (EOFException callerLeft) {
            throw callerLeft;
        } catch (IOException e) {
            LOG.warn("{} {} failed: {}", request.getMethod(), uri.getPath(), e.toString());
            return S3Error.internal(e.toString()).reply();
        }
    }

    private static void sendBody(S3Reply reply, Response response) throws IOException {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, reply.length())];
        for (long left = reply.length(); left > 0; ) {
            int count = reply.body().readNBytes(buffer, 0, buffer.length);
            if (count == 0) {
                throw new EOFException("the reply is cut short");
            }
            left -= count;
            Content.Sink.write(response, left == 0, ByteBuffer.wrap(buffer, 0, count));
        }
    }
}
