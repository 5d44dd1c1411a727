package io.tidewater.formats.csv;

import java.io.CharArrayReader;
import java.io.Reader;

/**
 * Some lines of a CSV input: the first {@code length} of the characters.
 *
 * @param lines how many line breaks it has. A carriage return alone is one too, as it is for the parser
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Piece(char[] characters, int length, long linesBefore, int lines) {
    /**
     * The characters up to their last line feed that seems to lie outside quotes. A quote in the middle of a value, as in 12",
     * spoils that count, so a quote that stays open for half of the characters is forgotten.
     */
    static Piece cutFrom(char[] characters, int length, long linesBefore) {
        int lines = 0;
        int quotes = 0;
        int end = 0;
        int linesAtEnd = 0;
        for (int at = 0; at < length; at++) {
            char c = characters[at];
            if (c > '"' || c == ' ') {
                continue;
            }
            quotes += c == '"' ? 1 : 0;
            lines += c == '\n' || (c == '\r' && at + 1 < length && characters[at + 1] != '\n') ? 1 : 0;
            if (c == '\n' && (quotes % 2 == 0 || at - end > length / 2)) {
                quotes = 0;
                end = at + 1;
                linesAtEnd = lines;
            }
        }
        return new Piece(characters, end, linesBefore, linesAtEnd);
    }

    Reader reader() {
        return new CharArrayReader(characters, 0, length);
    }
}
