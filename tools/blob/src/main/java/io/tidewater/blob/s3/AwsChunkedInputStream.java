package io.tidewater.blob.s3;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Removes the aws-chunked framing in which the SDKs stream a body: chunks of {@code SIZE[;signature] CRLF BYTES CRLF},
 * then an empty chunk and trailers. Chunk signatures and trailing checksums are skipped, not checked.
 */
final class AwsChunkedInputStream extends InputStream {
    private static final int MOST_LINE_CHARS = 1024;

    private final InputStream framed;
    private long leftInChunk;
    private boolean ended;

    AwsChunkedInputStream(InputStream framed) {
        this.framed = new BufferedInputStream(framed);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (leftInChunk == 0 && !ended) {
            startChunk();
        }
        if (ended) {
            return -1;
        }
        int count = framed.read(into, offset, (int) Math.min(length, leftInChunk));
        if (count < 0) {
            throw malformed();
        }
        leftInChunk -= count;
        if (leftInChunk == 0 && !readLine().isEmpty()) {
            throw malformed();
        }
        return count;
    }

    private void startChunk() throws IOException {
        String size = readLine().split(";", 2)[0];
        if (!size.matches("\\p{XDigit}{1,12}")) {
            throw malformed();
        }
        leftInChunk = Long.parseLong(size, 16);
        if (leftInChunk == 0) {
            ended = true;
            framed.transferTo(OutputStream.nullOutputStream());
        }
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (int next = framed.read(); next != '\n'; next = framed.read()) {
            if (next < 0 || line.length() == MOST_LINE_CHARS) {
                throw malformed();
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private static S3Error malformed() {
        return new S3Error(400, "IncompleteBody", "The aws-chunked body is cut short or malformed.");
    }
}
