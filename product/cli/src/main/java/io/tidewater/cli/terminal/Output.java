package io.tidewater.cli.terminal;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;

/** Standard output. It tells a reader that has gone, which is no error, from a full disk, which is. */
final class Output extends FilterOutputStream {
    private volatile boolean readerHasGone;

    Output(OutputStream out) {
        super(out);
    }

    boolean readerHasGone() {
        return readerHasGone;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            out.write(bytes, offset, length);
        } catch (IOException e) {
            if (readerHasGone || isBrokenPipe(e)) {
                readerHasGone = true;
                throw new Terminal.Closed();
            }
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        flush();
    }

    /** Java gives only the system's words for an error, in the user's language, so this breaks a pipe to learn them. */
    private static boolean isBrokenPipe(IOException failure) throws IOException {
        Pipe pipe = Pipe.open();
        pipe.source().close();
        try (Pipe.SinkChannel sink = pipe.sink()) {
            sink.write(ByteBuffer.allocate(1));
            return false;
        } catch (IOException broken) {
            return String.valueOf(broken.getMessage()).equals(failure.getMessage());
        }
    }
}
