package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import java.io.IOException;
import java.io.Reader;

/**
 * The escapes in the text exports of PostgreSQL, MySQL and ClickHouse. MySQL puts a backslash before a real separator, line
 * break or quote, at which the CSV parser would end the value. This reader disguises those, and {@link #unescape} restores them.
 */
final class Backslashes extends Reader {
    private static final String LETTERS = "ntrbfv0";
    private static final String MEANINGS = "\n\t\r\b\f\013\0";

    /** Added to an ASCII character, this gives the second half of a surrogate pair, which no text has after a backslash. */
    private static final char DISGUISE = Character.MIN_LOW_SURROGATE;

    private final Reader text;
    private final char separator;
    private boolean escaped;

    Backslashes(Reader text, char separator) {
        this.text = text;
        this.separator = separator;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        int count = text.read(into, offset, length);
        for (int at = offset; at < offset + count; at++) {
            char c = into[at];
            if (escaped && (c == separator || c == '"' || c == '\n' || c == '\r')) {
                into[at] = (char) (DISGUISE + c);
            }
            escaped = !escaped && c == '\\';
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    /** Replaces a value's escapes in place, and gives its new end. */
    static int unescape(char[] value, int from, int to) {
        int end = from;
        for (int at = from; at < to; at++) {
            if (value[at] != '\\') {
                value[end++] = value[at];
            } else if (++at < to && isEscape(value[at])) {
                char c = value[at];
                int letter = LETTERS.indexOf(c);
                value[end++] = letter >= 0 ? MEANINGS.charAt(letter) : c >= DISGUISE ? (char) (c - DISGUISE) : c;
            } else {
                throw new BadRowException("a backslash here starts no escape that a database writes:"
                        + " if backslashes in this file are plain text, give --quoting csv or none");
            }
        }
        return end;
    }

    /** Whether the value has backslashes, and a database could have written every one of them. */
    static boolean mayHaveEscapes(char[] value, int from, int to) {
        boolean any = false;
        for (int at = from; at < to; at++) {
            if (value[at] == '\\') {
                any = true;
                if (++at < to && !isEscape(value[at])) {
                    return false;
                }
            }
        }
        return any;
    }

    private static boolean isEscape(char c) {
        return LETTERS.indexOf(c) >= 0 || "\\'\"".indexOf(c) >= 0 || Character.isLowSurrogate(c);
    }
}
