package io.tidewater.formats.csv;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.formats.csv.CsvOptions.EmptyRows;
import io.tidewater.formats.csv.CsvOptions.Quoting;
import io.tidewater.formats.text.Encodings;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The header and rows of a CSV input. Columns without a name or a value are passed over. */
final class CsvInput {
    private static final String HEADER_HINT =
            "the first line must name the columns, so pass over any title with --skip-lines";

    private static final String INDEX_HINT = "name that column, or in pandas save with index=False";

    private static final String QUOTING_HINT = "if quotes in this file are plain text, give --quoting none";

    /** The parser needs some quote. No value can start with the second half of a surrogate pair. */
    private static final char NO_QUOTE = Character.MIN_LOW_SURROGATE;

    /** What spreadsheets, R, pandas and databases write for a missing value. In a text column they are text. */
    private static final Set<String> MISSING = Set.of("", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "None", "\\N");

    private final Charset encoding;
    private final int skippedLines;
    private final Dialect dialect;
    private final boolean quotingInDoubt;
    private final EmptyRows emptyRows;
    private final Cells cells = new Cells();
    private final Iterator<Cells> records;
    private final List<String> names = new ArrayList<>();

    /** Where each named column is in a record. */
    private final int[] positions;

    /** Which places in the header have a name. */
    private final boolean[] named;

    private final BitSet textPositions = new BitSet();

    CsvInput(InputStream in, CsvOptions options) throws IOException {
        var bytes = new BufferedInputStream(in);
        encoding = Encodings.markedIn(bytes).orElse(options.encoding());
        skippedLines = options.skipLines();
        var text = new BufferedReader(new InputStreamReader(bytes, encoding.newDecoder()));
        try {
            for (int left = skippedLines; left > 0; left--) {
                text.readLine();
            }
            dialect = Dialect.of(text, options);
        } catch (CharacterCodingException e) {
            throw wronglyEncoded();
        }
        quotingInDoubt = options.quoting() == null && dialect.mayBeUnquoted();
        emptyRows = options.emptyRows();
        records = CsvReader.builder()
                .quoteCharacter(options.quoting() == Quoting.NONE ? NO_QUOTE : '"')
                .skipEmptyLines(false)
                .fieldSeparator(dialect.separator())
                .trimWhitespacesAroundQuotes(dialect.spaced())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .maxBufferSize(Limits.MAX_BATCH_BYTES)
                .build(cells, text)
                .iterator();
        if (!nextWithContent() || (dialect.declared() && !nextWithContent())) {
            throw new BadRowException("the input is empty: it has not even a header line");
        }
        named = new boolean[cells.values.size()];
        for (int i = 0; i < named.length; i++) {
            named[i] = !isBlank(cells.values.get(i));
            if (named[i]) {
                names.add(String.valueOf(cells.values.get(i)).strip());
            }
        }
        positions = IntStream.range(0, named.length).filter(i -> named[i]).toArray();
    }

    /** Whether a cell, without its surrounding spaces, stands for null in a column that is not text. */
    static boolean isMissing(String stripped) {
        return stripped.length() <= 4 && MISSING.contains(stripped);
    }

    static BadRowException inHeader(BadRowException e) {
        return e.withHint(HEADER_HINT);
    }

    List<String> names() {
        return names;
    }

    long line() {
        return skippedLines + cells.line();
    }

    /** Says that the nth name is a column of text, in which spaces and separators may be meant. */
    void holdsText(int column) {
        textPositions.set(positions[column]);
    }

    /** Moves to the next row, and says whether there is one. */
    boolean nextRow() throws IOException {
        do {
            if (!nextRecord()) {
                return false;
            }
        } while (!cells.hasContent && passesOverEmptyRecord());
        if (quotingInDoubt && cells.spansLines && linesLookLikeRows()) {
            throw new BadRowException("a quote on this line takes in later lines that look like rows of their own: give"
                    + " --quoting none if quotes in this file are plain text, or --quoting csv if they enclose values");
        }
        int count = cells.values.size();
        if (count <= positions[positions.length - 1]) {
            throw new BadRowException("the row has " + count + " values, and the header " + names.size() + " columns");
        }
        if (separatorMayBeText() && isBlank(cells.values.get(1))) {
            throw new BadRowException(
                    "the row has a \"" + dialect.separator() + "\", which may be part of its one value: quote"
                            + " the value, or end the header with that separator too");
        }
        for (int i = 0; i < count; i++) {
            if ((i >= named.length || !named[i]) && !isBlank(cells.values.get(i))) {
                throw new BadRowException("value " + (i + 1) + ", " + Lexer.show(String.valueOf(cells.values.get(i)))
                        + ", has no column name above it: "
                        + (i == 0 ? INDEX_HINT : "quote values that hold the separator") + "; " + HEADER_HINT);
            }
        }
        return true;
    }

    /** The row's value under the nth name. An empty cell is null, unless it is quoted. */
    @Nullable
    String cell(int column) {
        return cells.values.get(positions[column]);
    }

    /** A blank line is a row only where there is a single column. */
    private boolean passesOverEmptyRecord() {
        if (cells.values.size() <= positions[positions.length - 1]) {
            return true;
        }
        if (emptyRows instanceof EmptyRows.Skipped skipped && !separatorMayBeText()) {
            if (textPositions.stream().anyMatch(i -> cells.values.get(i) != null)) {
                skipped.rowOfSpaces().run();
                return false;
            }
            skipped.lines().accept(line());
            return true;
        }
        return false;
    }

    /** A header of one name does not show which separator the file has. */
    private boolean separatorMayBeText() {
        return named.length == 1 && cells.values.size() > 1 && textPositions.get(0);
    }

    /** Whether the record would be several rows if its quotes were text. */
    private boolean linesLookLikeRows() {
        String text = cells.values.stream()
                .map(value -> Objects.toString(value, ""))
                .collect(Collectors.joining(String.valueOf(dialect.separator()), "\"", "\""));
        return text.lines()
                        .filter(line -> dialect.separatorsIn(line) >= positions[positions.length - 1])
                        .count()
                > 1;
    }

    private boolean nextWithContent() throws IOException {
        while (nextRecord()) {
            if (cells.hasContent) {
                return true;
            }
        }
        return false;
    }

    private boolean nextRecord() throws IOException {
        try {
            if (!records.hasNext()) {
                return false;
            }
            records.next();
            return true;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CharacterCodingException) {
                throw wronglyEncoded();
            }
            throw e.getCause();
        } catch (CsvParseException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            var invalid = new BadRowException("not valid CSV: " + cause.getMessage());
            throw quotingInDoubt ? invalid.withHint(QUOTING_HINT) : invalid;
        }
    }

    private static boolean isBlank(@Nullable String cell) {
        return cell == null || cell.isBlank();
    }

    private BadRowException wronglyEncoded() {
        return new BadRowException("the text here, or soon after, is not " + encoding
                + ": name the file's encoding, as in --encoding windows-1252");
    }

    /** The current record. */
    private final class Cells extends AbstractBaseCsvCallbackHandler<Cells> {
        private final List<@Nullable String> values = new ArrayList<>();
        private boolean hasContent;
        private boolean spansLines;
        private long characters;

        long line() {
            return Math.max(1, getStartingLineNumber());
        }

        @Override
        protected void handleBegin(long startingLineNumber) {
            values.clear();
            hasContent = false;
            spansLines = false;
            characters = 0;
        }

        @Override
        protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
            characters += length;
            if (index > Limits.MAX_COLUMNS || characters > Limits.MAX_BATCH_BYTES) {
                throw new BadRowException("a row may have at most " + Limits.MAX_COLUMNS + " values and "
                        + (Limits.MAX_BATCH_BYTES >> 20) + " MiB");
            }
            String value = new String(buffer, offset, length);
            value = dialect.spaced() && !quoted ? value.stripLeading() : value;
            spansLines |= quotingInDoubt && quoted && (value.contains("\n") || value.contains("\r"));
            hasContent |= quoted || !value.isBlank();
            values.add(value.isEmpty() && !quoted ? null : value);
        }

        @Override
        protected void handleEmpty() {
            values.add(null);
        }

        @Override
        protected Cells buildRecord() {
            return this;
        }
    }
}
