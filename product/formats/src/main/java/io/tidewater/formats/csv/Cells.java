package io.tidewater.formats.csv;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The record that the parser read last. Its values lie end to end in one array, so that none needs a string. */
final class Cells extends AbstractBaseCsvCallbackHandler<Cells> {
    /** What the text exports of databases write for a null. */
    static final String DATABASE_NULL = "\\N";

    private final boolean spaced;
    private final boolean escaped;
    private final boolean escapedInQuotes;

    /** A file that spells its nulls in some other way means the empty string by an empty value. */
    private final boolean emptyIsText;

    private final char @Nullable [] nullText;
    private char[] text = new char[256];
    private int[] offsets = new int[17];
    private boolean[] quoted = new boolean[16];
    private int count;

    /** Whether some value of this record was spelt as a null, which shows that the record is a row. */
    private boolean hasMarkedNull;

    private boolean isEmptyLine;

    /** @param spaced whether the spaces before a value are no part of it */
    Cells(boolean spaced, CsvOptions options) {
        this.spaced = spaced;
        this.escaped = options.quoting() == CsvOptions.Quoting.BACKSLASH;
        this.escapedInQuotes = options.quoting() == CsvOptions.Quoting.ESCAPED;
        this.emptyIsText = escaped || options.nullText() != null;
        String mark = options.nullText() == null && options.hasEscapes() ? DATABASE_NULL : options.nullText();
        this.nullText = mark == null ? null : mark.toCharArray();
    }

    long line() {
        return Math.max(1, getStartingLineNumber());
    }

    int count() {
        return count;
    }

    char[] text() {
        return text;
    }

    int from(int cell) {
        return offsets[cell];
    }

    int to(int cell) {
        return offsets[cell + 1];
    }

    /** An empty cell is null, unless it is quoted. */
    boolean isNull(int cell) {
        return from(cell) == to(cell) && !quoted[cell];
    }

    @Nullable
    String value(int cell) {
        return isNull(cell) ? null : textOf(cell);
    }

    String textOf(int cell) {
        return new String(text, from(cell), to(cell) - from(cell));
    }

    boolean isBlank(int cell) {
        return endOfSpaces(text, from(cell), to(cell)) == to(cell);
    }

    boolean hasContent() {
        for (int cell = 0; cell < count && !isEmptyLine; cell++) {
            if (quoted[cell] || !isBlank(cell)) {
                return true;
            }
        }
        return hasMarkedNull;
    }

    boolean isDatabaseNull(int cell) {
        int at = from(cell);
        return to(cell) - at == 2 && text[at] == '\\' && text[at + 1] == 'N' && !quoted[cell];
    }

    boolean mayHaveDatabaseEscapes(int cell) {
        return !quoted[cell] && Backslashes.mayHaveEscapes(text, from(cell), to(cell));
    }

    /** Whether it is quoted, and has backslashes that are all spelt as escapes. */
    boolean mayHaveQuotedEscapes(int cell) {
        return quoted[cell] && mayHaveEscapes(from(cell), to(cell));
    }

    /**
     * Whether an export with escapes cannot have this value. It would have doubled a backslash that starts no escape, and would
     * have put one before a quote between quotes. {@code C:\temp} shows nothing, since it is spelt like a label and an escaped tab.
     */
    boolean isUnlikeAnExport(int cell) {
        int from = from(cell);
        int to = to(cell);
        for (int at = from; at < to; at++) {
            if (text[at] == '\\') {
                return !(isDatabaseNull(cell) || mayHaveDatabaseEscapes(cell) || mayHaveQuotedEscapes(cell));
            } else if (text[at] == '"' && quoted[cell]) {
                return true;
            }
        }
        return false;
    }

    boolean spansLines() {
        for (int cell = 0; cell < count; cell++) {
            for (int at = from(cell); quoted[cell] && at < to(cell); at++) {
                if (text[at] == '\n' || text[at] == '\r') {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether some quoted value has backslashes, and they and its quotes are all spelt as Spark would escape them. */
    boolean mayHaveEscapes() {
        for (int cell = 0; cell < count; cell++) {
            if (mayHaveQuotedEscapes(cell)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayHaveEscapes(int from, int to) {
        boolean any = false;
        boolean escaped = false;
        for (int at = from; at < to; at++) {
            char c = text[at];
            if (escaped ? c != '\\' && c != '"' : c == '"') {
                return false;
            }
            escaped = !escaped && c == '\\';
            any |= escaped;
        }
        return any && !escaped;
    }

    /** The record with commas between its values, which reads the same without any flag for its layout. */
    String asPlainCsv() {
        return IntStream.range(0, count)
                .mapToObj(cell ->
                        isNull(cell) || textOf(cell).matches("[\\w.:/+-]+") ? textOf(cell) : quoted(textOf(cell)))
                .collect(Collectors.joining(","));
    }

    static String quoted(String value) {
        return '"' + value.replace("\"", "\"\"") + '"';
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
        count = 0;
        hasMarkedNull = false;
        isEmptyLine = false;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
        int from = spaced && !isQuoted ? endOfSpaces(buffer, offset, offset + length) : offset;
        int at = offsets[count];
        int end = at + offset + length - from;
        if (end > text.length || count == quoted.length) {
            grow(end);
        }
        System.arraycopy(buffer, from, text, at, end - at);
        quoted[count] = isQuoted;
        if (isQuoted) {
            offsets[count + 1] = escapedInQuotes ? Backslashes.unescape(text, at, end) : end;
        } else {
            offsets[count + 1] = nullText == null ? end : interpret(nullText, at, end);
        }
        count++;
    }

    /** Applies the mark for nulls and the escapes to the value that has just been copied, and gives its new end. */
    private int interpret(char[] mark, int from, int to) {
        if (Arrays.equals(text, from, to, mark, 0, mark.length)) {
            hasMarkedNull = true;
            return from;
        }
        if (escapedInQuotes && IntStream.range(from, to).anyMatch(at -> text[at] == '\\')) {
            throw new BadRowException("a backslash outside quotes is text to some programs and an escape to others:"
                    + " export the file with quotes around every text");
        }
        quoted[count] = from == to && emptyIsText;
        return escaped ? Backslashes.unescape(text, from, to) : to;
    }

    private void grow(int characters) {
        if (count > Limits.MAX_COLUMNS || characters > Limits.MAX_BATCH_BYTES) {
            throw new BadRowException("a row may have at most " + Limits.MAX_COLUMNS + " values and "
                    + (Limits.MAX_BATCH_BYTES >> 20) + " MiB");
        }
        if (characters > text.length) {
            text = Arrays.copyOf(text, Math.clamp(2L * text.length, characters, Limits.MAX_BATCH_BYTES));
        }
        if (count == quoted.length) {
            quoted = Arrays.copyOf(quoted, Math.min(2 * count, Limits.MAX_COLUMNS + 1));
            offsets = Arrays.copyOf(offsets, quoted.length + 1);
        }
    }

    @Override
    protected void handleEmpty() {
        isEmptyLine = true;
        handleField(0, text, 0, 0, false);
    }

    @Override
    protected Cells buildRecord() {
        return this;
    }

    private static int endOfSpaces(char[] text, int from, int to) {
        int at = from;
        while (at < to && Character.isWhitespace(text[at])) {
            at++;
        }
        return at;
    }
}
