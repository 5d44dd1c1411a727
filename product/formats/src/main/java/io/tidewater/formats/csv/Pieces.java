package io.tidewater.formats.csv;

import java.io.CharArrayReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a text into pieces at line breaks, and can go back to reading it as one text from any piece on. Not thread-safe. */
final class Pieces {
    private static final int FIRST_CHARACTERS = 32 << 10;

    /** A failed read loses what it had decoded, and the message must still name a line close to the fault. */
    private static final int CHARACTERS_AT_ONCE = 16 << 10;

    private final Reader text;
    private final int size;
    private final Deque<char[]> spare = new ArrayDeque<>();

    /** What has been read, and is in no piece yet. */
    private char[] buffer;

    private int length;
    private long linesBefore;
    private boolean ended;

    /** What reading failed with. It is thrown once all that came before it has been read. */
    private @Nullable Exception failure;

    Pieces(CsvText source, int size) {
        this.text = source.reader();
        this.linesBefore = source.linesBefore();
        this.size = size;
        this.buffer = new char[Math.min(size, FIRST_CHARACTERS)];
    }

    /** Reads ahead, and says whether the text is too short to be worth cutting. */
    boolean fitInOne() {
        fill();
        return length < size;
    }

    /** Null once no whole line is left, and also where reading has failed or a line is longer than a piece. */
    @Nullable
    Piece next() {
        fill();
        Piece piece = Piece.cutFrom(buffer, length, linesBefore);
        int cut = piece.length();
        if (cut == 0 || failure != null) {
            return null;
        }
        linesBefore += piece.lines();
        buffer = spare.isEmpty() ? new char[size] : spare.pop();
        length -= cut;
        System.arraycopy(piece.characters(), cut, buffer, 0, length);
        return piece;
    }

    /** Takes back a piece that nobody reads any more. */
    void recycle(Piece piece) {
        spare.push(piece.characters());
    }

    /** The text from the first of these pieces on. They must be the last ones that were cut. */
    CsvText rest(CsvText source, List<Piece> unread) {
        var parts = new ArrayDeque<Reader>();
        unread.forEach(piece -> parts.add(piece.reader()));
        parts.add(new CharArrayReader(buffer, 0, length));
        return source.stretch(
                new Joined(parts),
                unread.isEmpty() ? linesBefore : unread.getFirst().linesBefore());
    }

    private void fill() {
        try {
            while (length < size && !ended && failure == null) {
                buffer = length < buffer.length ? buffer : Arrays.copyOf(buffer, Math.min(size, 4 * length));
                int count = text.read(buffer, length, Math.min(CHARACTERS_AT_ONCE, buffer.length - length));
                ended = count < 0;
                length += Math.max(0, count);
            }
        } catch (IOException | RuntimeException e) {
            failure = e;
        }
    }

    private final class Joined extends Reader {
        private final Deque<Reader> parts;

        Joined(Deque<Reader> parts) {
            this.parts = parts;
        }

        @Override
        public int read(char[] into, int offset, int most) throws IOException {
            for (; !parts.isEmpty(); parts.pop()) {
                int count = parts.element().read(into, offset, most);
                if (count >= 0) {
                    return count;
                }
            }
            return switch (failure) {
                case null -> ended ? -1 : text.read(into, offset, most);
                case IOException e -> throw e;
                default -> throw (RuntimeException) failure;
            };
        }

        @Override
        public void close() {}
    }
}
