package io.tidewater.formats.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.formats.batch.EmptyInputException;
import io.tidewater.formats.batch.UnnamedIndex;
import io.tidewater.formats.csv.CsvOptions.EmptyRows;
import io.tidewater.formats.csv.CsvOptions.Quoting;
import io.tidewater.formats.csv.CsvOptions.UnendedLine;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The header and rows of a CSV input. Columns without a name are passed over if they are empty, or come first and number the rows. */
final class CsvInput {
    private static final String HEADER_HINT =
            "pass over a title with --skip-lines, or give --no-header if no line names the columns";

    private static final String INDEX_HINT = "name that column, or " + UnnamedIndex.HINT;

    private static final String QUOTING_HINT = "if quotes in this file are plain text, give --quoting none";

    private static final String ESCAPE_HINT = "Spark escapes with backslashes by default, so give --quoting escaped";

    /** The parser needs some quote. No value can start with the second half of a surrogate pair. */
    private static final char NO_QUOTE = Character.MIN_LOW_SURROGATE;

    /** What spreadsheets, R, pandas and databases write for a missing value. In a text column they are text. */
    private static final Set<String> MISSING = Set.of("", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "None", "\\N");

    private final Charset encoding;
    private final long skippedLines;
    private final Dialect dialect;
    private final boolean quotingUnsaid;
    private final boolean quotingInDoubt;
    private final boolean escapesInDoubt;
    private final EmptyRows emptyRows;
    private final @Nullable Consumer<UnendedLine> unendedLine;
    private final Consumer<String> notes;
    private final Notation notation;
    private final Executor reports;
    private final boolean mayStartWithNames;
    private final LineEnds lineEnds;
    private final boolean lacksHeader;
    private final DatabaseText databaseText;
    private final Cells cells;
    private final Iterator<Cells> records;
    private final List<String> names = new ArrayList<>();

    /** Where each named column is in a record. */
    private final int[] positions;

    /** Which places in the header have a name. */
    private final boolean[] named;

    private final BitSet textPositions = new BitSet();
    private String header = "";
    private boolean droppedIndex;

    /**
     * Reads an input from its start.
     *
     * @param namesFor gives the names of the columns for an input without a header, whose first row has so many values
     * @param reports runs each call that tells a listener of something that was left out
     */
    CsvInput(CsvText text, IntFunction<List<String>> namesFor, Consumer<String> notes, Executor reports)
            throws IOException {
        this(text, null, namesFor, notes, reports);
    }

    /** Reads a later stretch of the same input, which starts with a record. Thread-safe. */
    CsvInput later(CsvText stretch, Executor itsReports) throws IOException {
        return new CsvInput(stretch, this, _ -> names, notes, itsReports);
    }

    private CsvInput(
            CsvText source,
            @Nullable CsvInput start,
            IntFunction<List<String>> namesFor,
            Consumer<String> notes,
            Executor reports)
            throws IOException {
        this.notes = notes;
        this.reports = reports;
        CsvOptions options = source.options();
        Reader text = source.reader();
        notation = options.notation();
        encoding = source.encoding();
        skippedLines = source.linesBefore();
        dialect = source.dialect();
        mayStartWithNames = start == null && options.lacksHeader();
        quotingUnsaid = options.quoting() == null;
        quotingInDoubt = quotingUnsaid && dialect.mayBeUnquoted();
        escapesInDoubt = quotingUnsaid && options.origin().namedBySpark();
        emptyRows = options.quoting() == Quoting.BACKSLASH ? new EmptyRows.Kept() : options.emptyRows();
        lacksHeader = options.lacksHeader();
        databaseText = new DatabaseText(options, dialect);
        unendedLine = options.origin().unendedLine();
        lineEnds = new LineEnds(options.hasEscapes() ? new Backslashes(text, dialect.separator()) : text);
        cells = new Cells(dialect.spaced(), options);
        records = CsvReader.builder()
                .quoteCharacter(options.hasQuotes() ? '"' : NO_QUOTE)
                .skipEmptyLines(false)
                .fieldSeparator(dialect.separator())
                .trimWhitespacesAroundQuotes(dialect.spaced())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .maxBufferSize(Limits.MAX_BATCH_BYTES)
                .build(cells, lineEnds)
                .iterator();
        if (start != null) {
            names.addAll(start.names);
            named = start.named;
            positions = start.positions;
            return;
        }
        if (lacksHeader) {
            names.addAll(namesFor.apply(dialect.width()));
            named = new boolean[names.size()];
            Arrays.fill(named, true);
            positions = IntStream.range(0, named.length).toArray();
            header = names.stream().map(Cells::quoted).collect(Collectors.joining(","));
            return;
        }
        if (!nextWithContent() || (dialect.declared() && !nextWithContent())) {
            throw new EmptyInputException("a header line");
        }
        named = new boolean[cells.count()];
        for (int i = 0; i < named.length; i++) {
            named[i] = !cells.isBlank(i);
            if (named[i]) {
                names.add(cells.textOf(i).strip());
            }
        }
        positions = IntStream.range(0, named.length).filter(i -> named[i]).toArray();
        header = unendedLine == null ? "" : cells.asPlainCsv();
        // pandas saves a frame without columns as one empty name.
        if (names.isEmpty()) {
            throw nextWithContent()
                    ? inHeader(new BadRowException("the first line names no column"))
                    : new EmptyInputException("a column's name");
        }
    }

    /** Whether a cell, without its surrounding spaces, stands for null in a column that is not text. */
    static boolean isMissing(String stripped) {
        return stripped.length() <= 4 && MISSING.contains(stripped);
    }

    /** For a first line that names none of the table's columns. */
    static BadRowException inUnknownHeader(BadRowException e) {
        return e.withHint(HEADER_HINT + ", or --header if it names columns for the table to gain");
    }

    private static BadRowException inHeader(BadRowException e) {
        return e.withHint(HEADER_HINT);
    }

    Notation notation() {
        return notation;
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
        } while (!cells.hasContent() && passesOverEmptyRecord());
        if (quotingInDoubt && cells.spansLines() && linesLookLikeRows()) {
            throw new BadRowException("a quote on this line takes in later lines that look like rows of their own: give"
                    + " --quoting none if quotes in this file are plain text, or --quoting csv if they enclose values");
        }
        if (escapesInDoubt && cells.mayHaveEscapes()) {
            throw new BadRowException("a backslash between quotes may be text or an escape: " + ESCAPE_HINT
                    + ", or give --quoting csv if backslashes in this file are plain text");
        }
        if (cells.count() != positions.length || named.length != positions.length) {
            try {
                checkUnnamedCells();
            } catch (BadRowException e) {
                // MySQL puts a backslash before a separator or a line break within a value.
                boolean mayBeEscaped = quotingInDoubt
                        && IntStream.range(0, cells.count())
                                .anyMatch(i -> cells.textOf(i).endsWith("\\"));
                throw mayBeEscaped ? e.withHint("for a database's text export, give --quoting backslash") : e;
            }
        }
        return true;
    }

    private void checkUnnamedCells() {
        int count = cells.count();
        if (count <= positions[positions.length - 1]) {
            throw new BadRowException("the row has " + count + " values, and the "
                    + (lacksHeader ? "table " : "header ") + named.length + " columns");
        }
        if (separatorMayBeText() && cells.isBlank(1)) {
            throw new BadRowException(
                    "the row has a \"" + dialect.separator() + "\", which may be part of its one value: quote"
                            + " the value, or end the header with that separator too");
        }
        for (int i = 0; i < count; i++) {
            if ((i < named.length && named[i]) || cells.isBlank(i)) {
                continue;
            }
            if (lacksHeader) {
                throw new BadRowException(
                        "the row has " + count + " values, and the table " + named.length + " columns");
            }
            boolean index = i < positions[0];
            if (!index || !UnnamedIndex.isRowNumber(cells.text(), cells.from(i), cells.to(i))) {
                throw new BadRowException("value " + (i + 1) + ", " + Lexer.show(cells.textOf(i))
                        + ", has no column name above it: "
                        + (index ? INDEX_HINT : "quote values that hold the separator") + "; " + HEADER_HINT);
            }
            if (!droppedIndex) {
                droppedIndex = true;
                reports.execute(() -> notes.accept(UnnamedIndex.NOTE));
            }
        }
    }

    /** Whether its first record is the input's first, and was said to be no header. */
    boolean mayStartWithNames() {
        return mayStartWithNames;
    }

    DatabaseText databaseText() {
        return databaseText;
    }

    /** The current row, which {@link #nextRow} changes. */
    Cells cells() {
        return cells;
    }

    /** Which of a row's cells is under the nth name. */
    int cellOf(int column) {
        return positions[column];
    }

    /** A blank line is a row only where there is a single column. */
    private boolean passesOverEmptyRecord() {
        if (cells.count() <= positions[positions.length - 1]) {
            return true;
        }
        if (emptyRows instanceof EmptyRows.Skipped skipped && !separatorMayBeText()) {
            if (textPositions.stream().anyMatch(i -> !cells.isNull(i))) {
                reports.execute(skipped.rowOfSpaces());
                return false;
            }
            long line = line();
            reports.execute(() -> skipped.lines().accept(line));
            return true;
        }
        return false;
    }

    /** A header of one name does not show which separator the file has. */
    private boolean separatorMayBeText() {
        return named.length == 1 && cells.count() > 1 && textPositions.get(0);
    }

    /** Whether the record would be several rows if its quotes were text. */
    private boolean linesLookLikeRows() {
        String text = IntStream.range(0, cells.count())
                .mapToObj(cells::textOf)
                .collect(Collectors.joining(String.valueOf(dialect.separator()), "\"", "\""));
        return text.lines()
                        .filter(line -> dialect.separatorsIn(line) >= positions[positions.length - 1])
                        .count()
                > 1;
    }

    private boolean nextWithContent() throws IOException {
        while (nextRecord()) {
            if (cells.hasContent()) {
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
            // The parser reads no further than it must, so a record that has met the end is the last.
            if (unendedLine != null && lineEnds.endedInsideALine()) {
                boolean whole = !header.isEmpty() && cells.count() > positions[positions.length - 1];
                unendedLine.accept(new UnendedLine(line(), whole ? List.of(header, cells.asPlainCsv()) : List.of()));
                return false;
            }
            return true;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CharacterCodingException) {
                throw CsvText.notIn(encoding);
            }
            throw e.getCause();
        } catch (CsvParseException e) {
            if (unendedLine != null && lineEnds.endedInsideALine() && !quotingInDoubt) {
                unendedLine.accept(new UnendedLine(line(), List.of()));
                return false;
            }
            Throwable cause = e.getCause() == null ? e : e.getCause();
            // The parser counts lines from where it began, which need not be the start of the file.
            String reason = String.valueOf(cause.getMessage())
                    .replaceAll(" \\(record starting at line \\d+\\)| starting (?:at|in) line \\d+", "");
            var invalid = new BadRowException("not valid CSV: " + reason);
            if (escapesInDoubt) {
                throw invalid.withHint(ESCAPE_HINT);
            }
            if (quotingInDoubt) {
                throw invalid.withHint(QUOTING_HINT);
            }
            throw quotingUnsaid && reason.contains("after closing quote")
                    ? invalid.withHint("if a backslash escapes a quote in this file, give --quoting escaped")
                    : invalid;
        }
    }
}
