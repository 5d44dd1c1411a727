package io.tidewater.blob.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** An answer. {@code length} is its Content-Length, which for a HEAD describes a body that is not sent. */
public record S3Reply(int status, Map<String, String> headers, long length, InputStream body) implements AutoCloseable {
    public static S3Reply empty(int status, Map<String, String> headers) {
        return new S3Reply(status, headers, 0, InputStream.nullInputStream());
    }

    public static S3Reply of(int status, String contentType, byte[] body) {
        return new S3Reply(status, Map.of("Content-Type", contentType), body.length, new ByteArrayInputStream(body));
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
