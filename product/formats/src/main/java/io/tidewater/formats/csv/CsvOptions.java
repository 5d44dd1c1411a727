package io.tidewater.formats.csv;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a CSV file cannot say about itself, and where a wrong guess would go unnoticed.
 *
 * @param encoding a byte-order mark overrides it
 * @param skipLines how many lines stand above the header
 * @param quoting null if nobody has said
 * @param namedSeparator the separator that the file's name stands for, if any
 * @param namedBySpark whether the file's name is one that Spark gives, which by default escapes with backslashes
 * @param unendedLine null if the input is known to be whole. Otherwise it hears of a last line that has no line break,
 *     which is not read, since it may be half a row
 */
public record CsvOptions(
        Charset encoding,
        int skipLines,
        Notation notation,
        @Nullable Quoting quoting,
        @Nullable Character namedSeparator,
        boolean namedBySpark,
        EmptyRows emptyRows,
        @Nullable Consumer<UnendedLine> unendedLine) {
    public static final CsvOptions DEFAULTS = new CsvOptions(StandardCharsets.UTF_8, 0, new Notation(null, null));

    /** Whether double quotes enclose a value, or are text like any other. */
    public enum Quoting {
        CSV,
        NONE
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
        this(encoding, skipLines, notation, null, null, false, new EmptyRows.Skipped(_ -> {}, () -> {}), null);
    }

    /** The same, but the last line needs no line break. */
    public CsvOptions ofWholeInput() {
        return new CsvOptions(encoding, skipLines, notation, quoting, namedSeparator, namedBySpark, emptyRows, null);
    }

    public static boolean isNamedBySpark(String fileName) {
        return fileName.matches("(?s)(.*/)?part-\\d{5,}-[^/]*\\p{XDigit}{12}[^/]*[-.]c\\d{3,}\\.csv(\\.gz)?");
    }

    /** The separator that a name such as {@code titles.tsv.gz} stands for. A {@code .csv} may have any. */
    public static @Nullable Character separatorNamedBy(String fileName) {
        String name = fileName.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
        if (name.endsWith(".tsv")) {
            return '\t';
        }
        return name.endsWith(".psv") ? Character.valueOf('|') : null;
    }
}
