package io.tidewater.formats.csv;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a CSV file cannot say about itself, and where a wrong guess would go unnoticed. A null means that the user has not said.
 *
 * @param encoding a byte-order mark overrides it
 * @param skipLines how many lines stand above the header, or above the first row if there is no header
 * @param header whether the first line names the columns
 * @param separator the character between values
 * @param nullText an unquoted value that stands for null in every column
 * @param origin what is known of the input apart from its contents
 */
public record CsvOptions(
        Charset encoding,
        int skipLines,
        @Nullable Boolean header,
        @Nullable Separator separator,
        Notation notation,
        @Nullable Quoting quoting,
        @Nullable String nullText,
        EmptyRows emptyRows,
        Origin origin) {
    public static final CsvOptions DEFAULTS = new CsvOptions(StandardCharsets.UTF_8, 0, new Notation(null, null));

    public enum Separator {
        COMMA(','),
        SEMICOLON(';'),
        TAB('\t'),
        BAR('|');

        final char character;

        Separator(char character) {
            this.character = character;
        }
    }

    /** How a value holds a separator or a line break. */
    public enum Quoting {
        /** Double quotes enclose it. */
        CSV,
        /** It cannot. Quotes and backslashes are text like any other. */
        NONE,
        /** A backslash escapes it, as in the text exports of PostgreSQL, MySQL and ClickHouse. */
        BACKSLASH,
        /** Double quotes enclose it, and a backslash escapes a quote within them, as in Spark's CSV and MySQL's {@code ENCLOSED BY}. */
        ESCAPED
    }

    /**
     * What the name or the kind of an input says about it.
     *
     * @param namedSeparator the separator that the file's name or media type stands for, if any
     * @param namedBySpark whether the file's name is one that Spark gives, which by default escapes with backslashes
     * @param unendedLine null if the input is known to be whole. Otherwise it hears of a last line that has no line break,
     *     which is not read, since it may be half a row
     */
    public record Origin(
            @Nullable Separator namedSeparator,
            boolean namedBySpark,
            @Nullable Consumer<UnendedLine> unendedLine) {
        public static final Origin UNKNOWN = new Origin(null, false, null);

        /** A name such as {@code titles.tsv} stands for a separator. A {@code .csv} may have any. */
        public static Origin ofFile(String plainName, @Nullable Consumer<UnendedLine> unendedLine) {
            String name = plainName.toLowerCase(Locale.ROOT);
            return new Origin(
                    name.endsWith(".tsv") ? Separator.TAB : name.endsWith(".psv") ? Separator.BAR : null,
                    name.matches("(?s)(.*/)?part-\\d{5,}-[^/]*\\p{XDigit}{12}[^/]*[-.]c\\d{3,}\\.csv"),
                    unendedLine);
        }
    }

    /** A row of empty cells is a spreadsheet's padding, or else a row of nulls. */
    public sealed interface EmptyRows {
        record Kept() implements EmptyRows {}

        /** {@code lines} hears the line of each, and {@code rowOfSpaces} of one that is kept for spaces in a text column. */
        record Skipped(LongConsumer lines, Runnable rowOfSpaces) implements EmptyRows {}
    }

    /**
     * A last line that has no line break.
     *
     * @param asInput the header and that line as CSV with commas, or nothing if the line cannot be a whole row
     */
    public record UnendedLine(long line, List<String> asInput) {}

    public CsvOptions(Charset encoding, int skipLines, Notation notation) {
        this(
                encoding,
                skipLines,
                null,
                null,
                notation,
                null,
                null,
                new EmptyRows.Skipped(_ -> {}, () -> {}),
                Origin.UNKNOWN);
    }

    /** The same, but the last line needs no line break. */
    public CsvOptions ofWholeInput() {
        var whole = new Origin(origin.namedSeparator, origin.namedBySpark, null);
        return new CsvOptions(encoding, skipLines, header, separator, notation, quoting, nullText, emptyRows, whole);
    }

    /** The same, but the first line is a header unless the user has said that it is none. */
    public CsvOptions assumingHeader() {
        return new CsvOptions(
                encoding, skipLines, !lacksHeader(), separator, notation, quoting, nullText, emptyRows, origin);
    }

    boolean lacksHeader() {
        return Boolean.FALSE.equals(header);
    }

    boolean hasQuotes() {
        return quoting != Quoting.NONE && quoting != Quoting.BACKSLASH;
    }

    boolean hasEscapes() {
        return quoting == Quoting.BACKSLASH || quoting == Quoting.ESCAPED;
    }
}
