package io.tidewater.formats.csv;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.TypeGuess;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the schema of a CSV input from all its rows, so that the last row cannot fail a load that the first began. */
public final class CsvInference {
    private static final int MOST_DIGITS_IN_A_LABEL = 4;

    private final CsvInput input;
    private final Notation notation;
    private final List<CsvColumnGuess> guesses;
    private long rows;

    /** Rows of a one-column input that hold a separator. If all do, the header was really a title. */
    private long rowsWithSeparators;

    private CsvInference(CsvInput input, Notation notation) {
        this.input = input;
        this.notation = notation;
        this.guesses =
                input.names().stream().map(_ -> new CsvColumnGuess(notation)).toList();
    }

    public static Schema infer(InputStream in, CsvOptions options, Consumer<String> notes) throws IOException {
        var inference = new CsvInference(new CsvInput(in, options, notes), options.notation());
        long line = inference.input.line();
        var surprises = new ArrayList<String>();
        Schema schema = inference.infer(surprises::add);
        if (inference.namesBlendIn(schema.fields())) {
            throw noHeader("a row of values", line);
        }
        surprises.forEach(notes);
        return schema;
    }

    /** Shows its cells as evidence, to which other inputs may add. A line of only the table's columns is a header. */
    public static void show(
            InputStream in, Schema table, CsvOptions options, Consumer<String> notes, NewColumns columns)
            throws IOException {
        var inference = new CsvInference(new CsvInput(in, options, notes), options.notation());
        List<String> names = inference.input.names();
        var known = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        table.names().forEach(name -> known.add(name.strip()));
        if (names.stream().map(String::strip).allMatch(known::contains) || inference.namesAllOf(table)) {
            inference.seeRows();
        } else {
            long line = inference.input.line();
            List<Field> fields = inference.infer(_ -> {}).fields();
            if (names.stream().noneMatch(known::contains) && inference.namesMayBeValues(fields)) {
                throw noHeader("a row of values", line);
            }
        }
        for (int i = 0; i < names.size(); i++) {
            CsvColumnGuess guess = inference.guesses.get(i);
            columns.member(names.get(i)).ifPresent(place -> place.seeCells(guess.finish()));
            if (!known.contains(names.get(i).strip())) {
                guess.surprise(names.get(i)).ifPresent(notes);
            }
        }
    }

    /** No row of values spells every column's name. Columns such as 2023 do not count, since files bring them in turn. */
    private boolean namesAllOf(Schema table) {
        var named = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        named.addAll(input.names());
        List<String> words = table.names().stream()
                .map(String::strip)
                .filter(name -> !mayBeAValue(name) && !isTypedValue(name))
                .toList();
        return !words.isEmpty() && named.containsAll(words);
    }

    private void seeRows() throws IOException {
        try {
            while (input.nextRow()) {
                seeRow();
            }
        } catch (BadRowException e) {
            throw e.atLine(input.line());
        }
    }

    private Schema infer(Consumer<String> notes) throws IOException {
        long headerLine = input.line();
        seeRows();
        List<Field> fields = IntStream.range(0, guesses.size())
                .mapToObj(i -> Field.optional(
                        input.names().get(i), guesses.get(i).finish().type()))
                .toList();
        boolean title = rows > 1 && rowsWithSeparators == rows;
        if (title || namesLookLikeValues(fields)) {
            throw noHeader(title ? "a title" : "a row of values", headerLine);
        }
        for (int i = 0; i < guesses.size(); i++) {
            guesses.get(i).surprise(input.names().get(i)).ifPresent(notes);
        }
        return Schema.of(fields);
    }

    private void seeRow() {
        rows++;
        for (int i = 0; i < guesses.size(); i++) {
            String cell = input.cells().value(input.cellOf(i));
            if (cell != null && !CsvInput.isMissing(cell.strip())) {
                guesses.get(i).see(cell.strip(), input.line());
                rowsWithSeparators += guesses.size() == 1 && Dialect.holdsOtherSeparator(cell) ? 1 : 0;
            }
        }
    }

    /** Taking a first row of values for names would lose that row. */
    private boolean namesLookLikeValues(List<Field> fields) {
        List<Field> typed = fields.stream()
                .filter(field -> !field.type().equals(Type.STRING))
                .toList();
        return !typed.isEmpty() && typed.stream().map(Field::name).allMatch(this::isTypedValue);
    }

    /** A word above numbers or dates shows a header. */
    private boolean namesMayBeValues(List<Field> fields) {
        return fields.stream().map(Field::name).anyMatch(CsvInference::mayBeAValue)
                && fields.stream()
                        .filter(field -> !field.type().equals(Type.STRING))
                        .allMatch(field -> mayBeAValue(field.name()) || isTypedValue(field.name()));
    }

    /** With no table to go by: some name is spelt like the values below it, and none stands out from its own. */
    private boolean namesBlendIn(List<Field> fields) {
        boolean any = false;
        for (int i = 0; i < fields.size(); i++) {
            String name = fields.get(i).name();
            boolean typed = !fields.get(i).type().equals(Type.STRING);
            if (typed || guesses.get(i).holdsMostlyCodes()) {
                boolean alike = typed
                        ? isTypedValue(name) || isDigits(name)
                        : guesses.get(i).holdsCodeLike(name);
                if (!alike && !CsvInput.isMissing(name)) {
                    return false;
                }
                any = true;
            } else {
                any |= rows > 0 && guesses.get(i).isEmpty() && CsvInput.isMissing(name);
            }
        }
        return any && !namesCountUp() && !namesAreMonths();
    }

    /** Three or more, in the order of a year that may begin with any. */
    private boolean namesAreMonths() {
        List<String> names = input.names();
        List<String> months = names.stream().filter(CsvInference::isDigits).toList();
        long turns = IntStream.range(0, months.size())
                .filter(i -> months.get(i).compareTo(months.get((i + 1) % months.size())) >= 0)
                .count();
        return months.size() > 2 && turns == 1 && months.stream().allMatch(name -> name.matches("0[1-9]|1[0-2]"));
    }

    /** As months, hours or numbered columns do. Any two codes are a step apart, so two must be neighbours. */
    private boolean namesCountUp() {
        long[] numbers = input.names().stream()
                .filter(name -> isDigits(name) && name.length() <= MOST_DIGITS_IN_A_LABEL)
                .mapToLong(Long::parseLong)
                .toArray();
        return numbers.length == 2
                ? Math.abs(numbers[1] - numbers[0]) == 1
                : numbers.length > 2 && 2 * evenSteps(numbers) >= numbers.length - 1;
    }

    /** Of the commonest size, if it repeats. A year of months may begin with any. */
    private static long evenSteps(long[] numbers) {
        return IntStream.range(1, numbers.length)
                .boxed()
                .collect(Collectors.groupingBy(i -> numbers[i] - numbers[i - 1], Collectors.counting()))
                .values()
                .stream()
                .filter(count -> count > 1)
                .reduce(0L, Math::max);
    }

    private static boolean isDigits(String name) {
        return name.chars().allMatch(c -> c >= '0' && c <= '9');
    }

    private boolean isTypedValue(String cell) {
        var guess = new TypeGuess();
        guess.see(Objects.requireNonNullElse(notation.toPlain(cell), cell));
        return !guess.type().equals(Type.STRING);
    }

    /** Such as 007, 31/01/2024 or NA. Months and regions are called so too, so it takes a second sign to refuse one. */
    private static boolean mayBeAValue(String cell) {
        return CsvInput.isMissing(cell) || CsvColumnGuess.hasDigitsButNoLetter(cell);
    }

    private static TidewaterException noHeader(String butRather, long line) {
        return CsvInput.inHeader(new BadRowException(
                        "this looks like " + butRather + "; if it is the header, declare the columns yourself"))
                .atLine(line);
    }
}
