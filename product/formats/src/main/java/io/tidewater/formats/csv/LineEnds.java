package io.tidewater.formats.csv;

import java.io.IOException;
import java.io.Reader;

/** Text that knows, once it has been read to its end, whether that end lies inside a line. */
final class LineEnds extends Reader {
    private final Reader text;
    private char last = '\n';
    private boolean ended;

    LineEnds(Reader text) {
        this.text = text;
    }

    boolean endedInsideALine() {
        return ended && last != '\n' && last != '\r';
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        int count = text.read(into, offset, length);
        last = count > 0 ? into[offset + count - 1] : last;
        ended |= count < 0;
        return count;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
