package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.TypeGuess;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the schema of a CSV input from all its rows, so that the last row cannot fail a load that the first began.
 *
 * <p>Taking a first row for a header would lose that row, and nothing in a file says which it is. So the first line makes columns
 * only if its user says that it is a header, if it names one of the table's columns, or if some column's type shows it.
 */
public final class CsvInference {
    /** A letter comes before any digit, unlike in 12kg or $5. */
    private static final Pattern WORD = Pattern.compile("[^\\p{L}\\p{Nd}]*+\\p{L}");

    /** Words that stand among numbers or booleans in a row, and that hardly any column is called. */
    private static final Pattern OTHER_VALUES = Pattern.compile("(?i)n/?a|nan|nat|null|nil|none|yes|#.*[!?]");

    /** What one piece of the input showed. */
    private record Seen(long firstLine, List<CsvColumnGuess> guesses) {}

    private final ParallelCsv<Seen> pieces;
    private final CsvInput input;
    private final CsvOptions options;
    private final long firstLine;
    private final List<CsvColumnGuess> guesses;

    private CsvInference(InputStream in, CsvOptions options, Consumer<String> notes, int pieceCharacters)
            throws IOException {
        this.pieces = new ParallelCsv<>(in, options, CsvInference::numberedNames, notes, pieceCharacters);
        this.input = pieces.head();
        this.options = options;
        this.firstLine = input.line();
        this.guesses = input.names().stream()
                .map(_ -> new CsvColumnGuess(options.notation()))
                .toList();
    }

    public static Schema infer(InputStream in, CsvOptions options, Consumer<String> notes) throws IOException {
        return infer(in, options, notes, ParallelCsv.PIECE_CHARACTERS);
    }

    static Schema infer(InputStream in, CsvOptions options, Consumer<String> notes, int pieceCharacters)
            throws IOException {
        var inference = new CsvInference(in, options, notes, pieceCharacters);
        inference.seeRows();
        inference.requireHeader();
        var fields = new ArrayList<Field>();
        for (int i = 0; i < inference.guesses.size(); i++) {
            String name = inference.input.names().get(i);
            fields.add(Field.optional(name, inference.guesses.get(i).finish().type()));
            inference.guesses.get(i).surprise(name).ifPresent(notes);
        }
        return Schema.of(fields);
    }

    /** Shows its cells as evidence, to which other inputs may add. An input without a header brings no column. */
    public static void show(
            InputStream in, Schema table, CsvOptions options, Consumer<String> notes, NewColumns columns)
            throws IOException {
        if (options.lacksHeader()) {
            return;
        }
        var inference = new CsvInference(in, options, notes, ParallelCsv.PIECE_CHARACTERS);
        List<String> names = inference.input.names();
        var known = new ColumnNames(table.fields());
        inference.seeRows();
        if (!inference.namesColumnsOf(table)) {
            inference.requireHeader();
        }
        for (int i = 0; i < names.size(); i++) {
            CsvColumnGuess guess = inference.guesses.get(i);
            columns.member(names.get(i)).ifPresent(place -> place.seeCells(guess.finish()));
            if (!known.has(names.get(i))) {
                guess.surprise(names.get(i)).ifPresent(notes);
            }
        }
    }

    private static List<String> numberedNames(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> "column" + number)
                .toList();
    }

    private void seeRows() throws IOException {
        for (Optional<Seen> seen = pieces.next(this::work); seen.isPresent(); seen = pieces.next(this::work)) {
            for (int i = 0; i < guesses.size(); i++) {
                guesses.get(i).join(seen.get().guesses.get(i), seen.get().firstLine);
            }
        }
        see(pieces.rest(), guesses);
    }

    private ParallelCsv.Work<Seen> work() {
        List<CsvColumnGuess> forks = guesses.stream().map(CsvColumnGuess::fork).toList();
        return piece -> {
            long line = piece.line();
            see(piece, forks);
            return Optional.of(new Seen(line, forks));
        };
    }

    private static void see(CsvInput rows, List<CsvColumnGuess> guesses) throws IOException {
        CsvColumnGuess[] columns = guesses.toArray(CsvColumnGuess[]::new);
        try {
            while (rows.nextRow()) {
                seeRow(rows, columns);
            }
        } catch (BadRowException e) {
            throw e.atLine(rows.line());
        }
    }

    private static void seeRow(CsvInput rows, CsvColumnGuess[] columns) {
        for (int i = 0; i < columns.length; i++) {
            columns[i].see(rows, i);
        }
    }

    private void requireHeader() {
        if (options.header() != null || IntStream.range(0, guesses.size()).anyMatch(this::showsHeader)) {
            return;
        }
        boolean title = guesses.size() == 1 && guesses.getFirst().holdsRows();
        throw new BadRowException(
                        title
                                ? "this looks like a title: pass over it with --skip-lines, or give --header if it names the only column"
                                : "nothing shows whether this line names the columns or is the first row: give --header or --no-header")
                .atLine(firstLine);
    }

    /**
     * A value may happen to spell one column's name, as in {@code 17,email}. So a line that also has a number or a date above others
     * must name all the columns. Those that are called like 2023 do not count, since files bring them in turn.
     */
    private boolean namesColumnsOf(Schema table) {
        var known = new ColumnNames(table.fields());
        var named = new ColumnNames(input.names().stream()
                .map(name -> Field.optional(name, Type.STRING))
                .toList());
        List<String> words = table.names().stream()
                .filter(name -> WORD.matcher(name).lookingAt())
                .toList();
        return (!words.isEmpty() && words.stream().allMatch(named::has))
                || (input.names().stream().anyMatch(known::has)
                        && IntStream.range(0, guesses.size())
                                .allMatch(i -> known.has(input.names().get(i))
                                        || guesses.get(i).finish().type().equals(Type.STRING)));
    }

    /** A word above numbers, dates or booleans shows it, unless the word is such a value itself or marks a missing one. */
    private boolean showsHeader(int column) {
        String name = input.names().get(column);
        var alone = new TypeGuess();
        alone.see(name);
        return !guesses.get(column).finish().type().equals(Type.STRING)
                && WORD.matcher(name).lookingAt()
                && alone.isText()
                && !CsvInput.isMissing(name)
                && !OTHER_VALUES.matcher(name).matches();
    }
}
