package io.tidewater.cli.rows;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;

/**
 * Text from a pipe, whose end comes late if it lies inside a line. Ctrl-C reaches a whole pipeline, and the producer's death
 * ends the pipe before the JVM has acted on its own signal. Half a line would then pass for the last row.
 */
final class PipedLines extends InputStream {
    private static final Duration TIME_FOR_A_SIGNAL = Duration.ofSeconds(2);

    /** No text begins so, and gzip shows by itself that it was cut short. */
    private static final byte FIRST_OF_GZIP = 0x1f;

    private final InputStream in;
    private int first = -1;
    private boolean insideALine;

    PipedLines(InputStream in) {
        this.in = in;
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = in.read(bytes, offset, length);
        if (count > 0) {
            first = first < 0 ? Byte.toUnsignedInt(bytes[offset]) : first;
            insideALine = first != FIRST_OF_GZIP && bytes[offset + count - 1] != '\n';
        } else if (count < 0 && insideALine) {
            insideALine = false;
            try {
                Thread.sleep(TIME_FOR_A_SIGNAL);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        return count;
    }

    @Override
    public int available() throws IOException {
        return in.available();
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
