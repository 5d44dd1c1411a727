package io.tidewater.formats.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.FrameIndex;
import io.tidewater.formats.batch.UnnamedIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A whole frame in one JSON object, as pandas' {@code to_json} saves it by default and in most other orients. */
final class PandasFrame {
    static final String HINT = "in pandas, save with to_json(orient=\"records\", lines=True, date_format=\"iso\")";

    private static final String INDEX_HINT =
            "give --index COLUMN to store its index or --index drop to leave it out, or save it with reset_index() and orient=\"records\"";

    private static final Pattern INTEGER = Pattern.compile("-?\\d+");
    private static final Pattern JSON_INTEGER = Pattern.compile("0|-?[1-9]\\d*");
    private static final Pattern UNNAMED_KEY = Pattern.compile("\"primaryKey\"\\s*:\\s*\\[\\s*\"index\"\\s*]");

    /**
     * @param label its value of the index, if the frame was saved with one
     * @param knownUnnamed whether the orient would have saved the index's name, had it had one
     */
    private record Row(@Nullable String label, boolean knownUnnamed, List<String> names, List<JsonSlice> values) {
        Row(@Nullable String label, List<String> names, List<JsonSlice> values) {
            this(label, false, names, values);
        }
    }

    private interface Rows {
        @Nullable
        Row next() throws IOException;
    }

    private final Rows rows;
    private final @Nullable Schema target;
    private final FrameIndex index;
    private boolean droppedIndex;

    private PandasFrame(Rows rows, @Nullable Schema target, FrameIndex index) {
        this.rows = rows;
        this.index = index;
        this.target = target;
    }

    /**
     * Nothing if the object is one row.
     *
     * @param whole all that an input holds
     * @param endsLine whether a line break follows it, which pandas does not write
     * @param target null if the columns are being inferred
     */
    static Optional<PandasFrame> of(JsonSlice whole, boolean endsLine, @Nullable Schema target, FrameIndex index)
            throws IOException {
        List<JsonSlice> members = whole.firstParts(Limits.MAX_COLUMNS);
        List<String> names = namesOf(members);
        boolean namesAreColumns = target != null && names.stream().allMatch(new ColumnNames(target.fields())::has);
        JsonSlice first = members.getFirst();
        Rows rows = null;
        if (members.stream().allMatch(JsonSlice::isObject)) {
            if (!namesAreColumns && areIntegers(names) && !areIntegers(namesOf(first.firstParts(1)))) {
                rows = byIndex(whole);
            } else if (index instanceof FrameIndex.Unsaid
                    ? holdsColumns(whole, members, endsLine, target)
                    : haveSameLabels(members)) {
                rows = byColumns(members);
            }
        } else if (!namesAreColumns && members.getLast().isArray()) {
            if (first.isObject() && names.equals(List.of("schema", "data"))) {
                rows = first.toString().contains("\"pandas_version\"")
                        ? asTable(first, members.getLast(), target)
                        : null;
            } else if (members.stream().allMatch(JsonSlice::isArray)
                    && (names.equals(List.of("columns", "data"))
                            || names.equals(List.of("columns", "index", "data")))) {
                rows = split(members);
            }
        }
        return rows == null ? Optional.empty() : Optional.of(new PandasFrame(rows, target, index));
    }

    boolean droppedIndex() {
        return droppedIndex;
    }

    /** The next row as a line of JSON Lines, or null at the end. */
    @Nullable
    String nextLine() throws IOException {
        Row row = rows.next();
        if (row == null) {
            return null;
        }
        var line = new StringBuilder("{");
        if (row.label() != null && index instanceof FrameIndex.Stored stored) {
            appendLabel(row.label(), stored.column(), line);
        } else if (row.label() != null && index instanceof FrameIndex.Unsaid unsaid) {
            dropLabel(row.label(), row, unsaid);
        }
        for (int i = 0; i < row.names().size(); i++) {
            JsonSlice value = row.values().get(i);
            JsonStringEncoder.getInstance()
                    .quoteAsString(row.names().get(i), line.append(line.length() == 1 ? "\"" : ",\""));
            line.append("\":").append(value.text(), value.from(), value.to() - value.from());
        }
        return line.append("}\n").toString();
    }

    /** JSON has only text for keys, so a label that spells a whole number is given as one. */
    private static void appendLabel(String label, String column, StringBuilder line) {
        String quote = JSON_INTEGER.matcher(label).matches() ? "" : "\"";
        JsonStringEncoder.getInstance().quoteAsString(column, line.append('"'));
        JsonStringEncoder.getInstance().quoteAsString(label, line.append("\":").append(quote));
        line.append(quote);
    }

    /** Labels that look like row numbers may be ids or hours. Only a table with no place for them shows that they are not wanted. */
    private void dropLabel(String label, Row row, FrameIndex.Unsaid unsaid) {
        boolean mayBeAColumn =
                target == null || unsaid.tableMayGainIt() || row.names().size() < target.size();
        if ((mayBeAColumn && !row.knownUnnamed()) || !UnnamedIndex.isRowNumber(label)) {
            throw new BadRowException("this is a pandas frame whose index has no name, and may hold data, such as "
                    + Lexer.show(label) + ": " + INDEX_HINT);
        }
        droppedIndex = true;
    }

    /** Whether the objects can be the columns of a frame, which the user has said that the input is. */
    private static boolean haveSameLabels(List<JsonSlice> members) throws IOException {
        List<JsonSlice.Parts> columns = partsOfEach(members);
        for (List<JsonSlice> cells = nextOfEach(columns); !cells.isEmpty(); cells = nextOfEach(columns)) {
            if (!areOneRow(cells, members.size())) {
                return false;
            }
        }
        return true;
    }

    private static boolean areOneRow(List<JsonSlice> cells, int columns) {
        return cells.size() == columns
                && cells.stream()
                        .allMatch(cell -> cell.name().equals(cells.getFirst().name()));
    }

    /** Objects with the same keys may be the columns of a frame, or the values of one row. */
    private static boolean holdsColumns(
            JsonSlice whole, List<JsonSlice> members, boolean endsLine, @Nullable Schema target) throws IOException {
        var known = new ColumnNames(target == null ? List.of() : target.fields());
        long unknown =
                members.stream().filter(member -> !known.has(member.name())).count();
        List<Field> flat = members.stream()
                .map(member -> target == null || !known.has(member.name())
                        ? Field.optional(member.name(), Type.STRING)
                        : target.field(known.indexOf(member.name())))
                .filter(field ->
                        field.type().kind() != Type.Kind.MAP && field.type().kind() != Type.Kind.STRUCT)
                .toList();
        if (flat.isEmpty()) {
            return false;
        }
        List<JsonSlice.Parts> columns = partsOfEach(members);
        boolean integers = true;
        boolean counting = true;
        long count = 0;
        for (List<JsonSlice> cells = nextOfEach(columns); !cells.isEmpty(); cells = nextOfEach(columns), count++) {
            String label = cells.getFirst().name();
            if (!areOneRow(cells, members.size())) {
                return false;
            }
            integers &= INTEGER.matcher(label).matches();
            counting &= label.equals("" + count);
        }
        List<Type.Kind> kinds = flat.stream().map(field -> field.type().kind()).toList();
        // pandas ends no line, and some programs write an empty list as {}.
        boolean emptyRow = count == 0
                && (endsLine
                        || (kinds.contains(Type.Kind.LIST)
                                && Set.of(Type.Kind.LIST, Type.Kind.STRING).containsAll(kinds)));
        if (target != null && (emptyRow || (unknown > 0 && (count == 0 || !integers)))) {
            return false;
        }
        Field takesNoObject = flat.stream()
                .filter(field -> !field.type().equals(Type.STRING))
                .findFirst()
                .orElse(null);
        if (takesNoObject != null && !integers) {
            throw new BadRowException("expected " + takesNoObject.type() + ", found an object")
                    .withHint("if this is a pandas frame, " + INDEX_HINT)
                    .within(takesNoObject.name());
        }
        boolean numbered = count > 0 && (counting || (integers && members.size() > 1));
        // The way in which pandas ends a file may decide if nothing is stored, or if several columns are all new.
        boolean endDecides = target == null || (unknown == members.size() && unknown > 1);
        if (takesNoObject == null
                && numbered
                && (!endDecides || (endsLine && whole.toString().indexOf('\n') < 0))) {
            throw new BadRowException(
                    "this may be one row, or the columns of a whole frame: put a row inside [ ], or " + HINT);
        }
        if (takesNoObject != null || numbered) {
            return true;
        }
        if (!endsLine && (members.size() > 1 || (integers && count > 0))) {
            throw new BadRowException(
                    "this may be one row, or the columns of a whole frame: end a row with a line break, or " + HINT);
        }
        return false;
    }

    /** {@code {"a": {"0": 1, "1": 2}, "b": {"0": 3, "1": 4}}} */
    private static Rows byColumns(List<JsonSlice> members) throws IOException {
        List<String> names = namesOf(members);
        List<JsonSlice.Parts> columns = partsOfEach(members);
        return () -> {
            List<JsonSlice> cells = nextOfEach(columns);
            return cells.isEmpty() ? null : new Row(cells.getFirst().name(), names, cells);
        };
    }

    /** {@code {"0": {"a": 1, "b": 3}, "1": {"a": 2, "b": 4}}} */
    private static Rows byIndex(JsonSlice whole) throws IOException {
        JsonSlice.Parts all = whole.parts();
        return () -> {
            JsonSlice row = all.next();
            if (row == null) {
                return null;
            }
            List<JsonSlice> cells = cellsOf(row, row.isObject());
            return new Row(row.name(), namesOf(cells), cells);
        };
    }

    /** {@code {"columns": ["a", "b"], "index": [0, 1], "data": [[1, 3], [2, 4]]}} */
    private static Rows split(List<JsonSlice> members) throws IOException {
        var names = new ArrayList<String>();
        for (JsonSlice name : cellsOf(members.getFirst(), true)) {
            names.add(name.asText());
        }
        JsonSlice.Parts labels = members.size() == 3 ? members.get(1).parts() : () -> null;
        JsonSlice.Parts data = members.getLast().parts();
        return () -> {
            JsonSlice row = data.next();
            if (row == null) {
                return null;
            }
            List<JsonSlice> cells = cellsOf(row, row.isArray());
            if (cells.size() != names.size()) {
                throw new BadRowException("the row has " + cells.size() + " values for " + names.size() + " columns");
            }
            JsonSlice label = labels.next();
            return new Row(label == null ? null : label.asText(), names, cells);
        };
    }

    /** {@code {"schema": {...}, "data": [{"index": 0, "a": 1}]}}, which calls an index without a name {@code index}. */
    private static Rows asTable(JsonSlice schema, JsonSlice data, @Nullable Schema target) throws IOException {
        boolean unnamed =
                UNNAMED_KEY.matcher(schema.toString()).find() && (target == null || target.indexOf("index") < 0);
        JsonSlice.Parts all = data.parts();
        return () -> {
            JsonSlice row = all.next();
            if (row == null) {
                return null;
            }
            List<JsonSlice> cells = cellsOf(row, row.isObject());
            boolean labelled =
                    unnamed && !cells.isEmpty() && cells.getFirst().name().equals("index");
            String label = labelled ? cells.removeFirst().asText() : null;
            return new Row(label, true, namesOf(cells), cells);
        };
    }

    private static List<JsonSlice> cellsOf(JsonSlice row, boolean wellShaped) throws IOException {
        List<JsonSlice> cells = row.firstParts(Limits.MAX_COLUMNS + 1);
        if (!wellShaped || cells.size() > Limits.MAX_COLUMNS) {
            throw new BadRowException("this starts as a pandas frame, but " + Lexer.show(row.toString())
                    + " is not a row of at most " + Limits.MAX_COLUMNS + " values");
        }
        return cells;
    }

    private static List<JsonSlice.Parts> partsOfEach(List<JsonSlice> members) throws IOException {
        var parts = new ArrayList<JsonSlice.Parts>();
        for (JsonSlice member : members) {
            parts.add(member.parts());
        }
        return parts;
    }

    /** Those that have ended give nothing. */
    private static List<JsonSlice> nextOfEach(List<JsonSlice.Parts> columns) throws IOException {
        var cells = new ArrayList<JsonSlice>(columns.size());
        for (JsonSlice.Parts column : columns) {
            JsonSlice cell = column.next();
            if (cell != null) {
                cells.add(cell);
            }
        }
        return cells;
    }

    private static List<String> namesOf(List<JsonSlice> members) {
        return members.stream().map(JsonSlice::name).toList();
    }

    private static boolean areIntegers(List<String> names) {
        return names.stream().allMatch(name -> INTEGER.matcher(name).matches());
    }
}
