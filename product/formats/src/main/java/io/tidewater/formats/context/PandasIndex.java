package io.tidewater.formats.context;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.wire.Wire;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.UnnamedIndex;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A file's rows, with the columns that pandas leaves out: of a named, evenly spaced index level it notes only the range. */
public final class PandasIndex implements BatchReader {
    private record Range(String name, long start, long stop, long step) {
        long at(long row) {
            return start + row * step;
        }

        boolean fits(long rows) {
            return step != 0 && rows == Math.max(0, Math.ceilDiv(stop - start, step));
        }
    }

    private final BatchReader source;
    private final Schema stored;
    private final Schema schema;
    private final List<Range> leftOut = new ArrayList<>();

    /** Ranges that have the name of a stored column, as after {@code set_index(drop=False)}. */
    private final List<Range> namesakes = new ArrayList<>();

    private final Set<Range> unlikeTheirColumn = new HashSet<>();

    /** A level with a column's name is stored as if it had none. This gives that name, by the stored one. */
    private final Map<String, String> storedNamesakes = new HashMap<>();

    private @Nullable Range unnamed;
    private long rowsDone;

    /** @param metadata what the file has under the key {@code pandas}, if anything */
    public PandasIndex(BatchReader source, Schema stored, @Nullable String metadata) {
        this.source = source;
        this.stored = stored;
        var fields = new ArrayList<>(stored.fields());
        for (Range range : metadata == null ? List.<Range>of() : rangesIn(metadata)) {
            if (stored.indexOf(range.name()) >= 0) {
                namesakes.add(range);
            } else {
                leftOut.add(range);
                fields.add(Field.optional(range.name(), Type.LONG));
            }
        }
        this.schema = new Schema(fields);
    }

    public Schema schema() {
        return schema;
    }

    /** The rows as a table's. It refuses a stored index that cannot be left out without a loss. */
    public BatchReader convertedTo(Schema table, Reading reading) {
        List<String> unwanted = levelsLeftOutOf(table);
        BatchReader checked = () -> {
            RowBatch batch = next();
            if (batch != null) {
                unwanted.forEach(level -> checkNoLoss(batch, level));
            }
            return batch;
        };
        return BatchReader.converting(checked, table, reading);
    }

    /** For rows that a program sends, whose unnamed index is left out whatever it holds. It may read them all. */
    public void refuseUnlikeNamesakes(Schema table) throws IOException {
        List<String> named = levelsLeftOutOf(table).stream()
                .filter(storedNamesakes::containsKey)
                .toList();
        for (RowBatch batch = named.isEmpty() ? null : source.next(); batch != null; batch = source.next()) {
            for (String level : named) {
                checkNoLoss(batch, level);
            }
        }
    }

    private List<String> levelsLeftOutOf(Schema table) {
        return stored.fields().stream()
                .filter(field -> UnnamedIndex.mayHoldRowNumbers(field) && table.indexOf(field.name()) < 0)
                .map(Field::name)
                .toList();
    }

    private static void checkRowNumber(@Nullable Object value) {
        if (!UnnamedIndex.isRowNumber(value)) {
            throw new BadRowException("the frame's index has no name, and holds values that would be lost, such as "
                    + value + ": " + UnnamedIndex.HINT);
        }
    }

    private void checkNoLoss(RowBatch batch, String level) {
        String name = storedNamesakes.get(level);
        int index = batch.schema().indexOf(level);
        int column = name == null ? -1 : batch.schema().indexOf(name);
        for (int row = 0; row < batch.rowCount(); row++) {
            Object value = batch.get(row, index);
            if (name == null) {
                checkRowNumber(value);
            } else if (value instanceof Number number && !isCastOf(number.longValue(), batch.get(row, column))) {
                throw unlikeItsColumn(name);
            }
        }
    }

    private static BadRowException unlikeItsColumn(String name) {
        return new BadRowException("the frame's index has this name too, and other values; rename one of them")
                .within(name);
    }

    /** Shows the rows, if they have anything that the table lacks. Another file may declare another type for it. */
    public void show(Schema table, Consumer<String> notes, NewColumns columns) throws IOException {
        Schema own = UnnamedIndex.without(schema, notes);
        var alone = new NewColumns(table);
        alone.declare(new Type.Struct(own.fields()));
        RowBatch batch = alone.result().isEmpty() ? null : RowBatch.empty(schema);
        for (; batch != null; batch = next()) {
            columns.seeBatch(UnnamedIndex.without(batch, own));
        }
    }

    /**
     * For rows that a program sends. A note outlives a sort in memory, so the values that it stands for could land beside the
     * wrong rows.
     */
    public void refuseIfNoted(Function<String, Optional<String>> columnFor) {
        var noted = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        leftOut.forEach(range -> noted.add(range.name().strip()));
        stored.fields().forEach(field -> noted.remove(field.name().strip()));
        for (String name : noted) {
            Optional<String> column = columnFor.apply(name);
            if (column.isPresent()) {
                throw new BadRowException("the rows have only pandas' note of this index, so it would be null;"
                                + " make the Arrow table with preserve_index=True")
                        .within(column.get());
            }
        }
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        RowBatch batch = source.next();
        if (batch == null) {
            checkRanges();
            return null;
        }
        namesakes.stream().filter(range -> !holds(batch, range)).forEach(unlikeTheirColumn::add);
        var columns = new ArrayList<>(batch.columns());
        for (Range range : leftOut) {
            long[] values = LongStream.range(rowsDone, rowsDone + batch.rowCount())
                    .map(range::at)
                    .toArray();
            columns.add(new Column.Longs(values, null));
        }
        rowsDone += batch.rowCount();
        return leftOut.isEmpty() ? batch : new RowBatch(schema, batch.rowCount(), columns);
    }

    private boolean holds(RowBatch batch, Range range) {
        int column = batch.schema().indexOf(range.name());
        return IntStream.range(0, batch.rowCount())
                .allMatch(row -> isCastOf(range.at(rowsDone + row), batch.get(row, column)));
    }

    private static boolean isCastOf(long index, @Nullable Object value) {
        if (value instanceof Float single) {
            return single == (float) index;
        }
        if (value instanceof Double number) {
            return number == (double) index;
        }
        try {
            return new BigDecimal(String.valueOf(value)).compareTo(BigDecimal.valueOf(index)) == 0;
        } catch (NumberFormatException notANumber) {
            return false;
        }
    }

    private void checkRanges() {
        if (unnamed != null && rowsDone > 0 && unnamed.fits(rowsDone)) {
            checkRowNumber(unnamed.at(0));
            checkRowNumber(unnamed.at(rowsDone - 1));
        }
        for (Range range : leftOut) {
            if (!range.fits(rowsDone)) {
                throw new BadRowException("pandas noted this index as a range, which does not fit the file's "
                                + rowsDone + " rows; save the frame with index=True")
                        .within(range.name());
            }
        }
        for (Range range : namesakes) {
            // One that does not fit is left over from before the rows were filtered, and pandas ignores it too.
            if (range.fits(rowsDone) && unlikeTheirColumn.contains(range)) {
                throw unlikeItsColumn(range.name());
            }
        }
    }

    /** It also notes the other levels. It builds no tree, which for a note of 16 MiB could fill a node's heap. */
    private List<Range> rangesIn(String metadata) {
        var ranges = new ArrayList<Range>();
        try (JsonParser parser = Wire.JSON
                .reader()
                .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .createParser(metadata)) {
            while (parser.nextToken() != null) {
                JsonStreamContext place = parser.getParsingContext();
                if (parser.hasToken(JsonToken.START_OBJECT)
                        && place.getNestingDepth() == 3
                        && ("index_columns".equals(place.getParent().getParent().getCurrentName())
                                || "columns"
                                        .equals(place.getParent().getParent().getCurrentName()))) {
                    readLevel(parser).ifPresent(ranges::add);
                }
                if (ranges.size() > Limits.MAX_COLUMNS) {
                    throw new BadRowException("pandas noted more index levels than a table can have columns");
                }
            }
            return ranges;
        } catch (IOException e) {
            throw new BadRowException("what pandas noted about the rows is damaged");
        }
    }

    /** Gives a range that has a name. */
    private Optional<Range> readLevel(JsonParser parser) throws IOException {
        String kind = "";
        String name = null;
        String storedAs = "";
        long start = 0;
        long stop = 0;
        long step = 0;
        while (parser.nextValue() != JsonToken.END_OBJECT) {
            switch (parser.currentName()) {
                case "kind" -> kind = parser.getValueAsString("");
                case "name" -> name = parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getValueAsString("");
                case "field_name" -> storedAs = parser.getValueAsString("");
                case "start" -> start = parser.getValueAsLong();
                case "stop" -> stop = parser.getValueAsLong();
                case "step" -> step = parser.getValueAsLong();
                default -> {}
            }
            parser.skipChildren();
        }
        if (name != null && !name.equals(storedAs) && stored.indexOf(name) >= 0 && stored.indexOf(storedAs) >= 0) {
            storedNamesakes.put(storedAs, name);
        }
        if (kind.equals("range") && name == null) {
            unnamed = new Range("", start, stop, step);
        }
        return kind.equals("range") && name != null
                ? Optional.of(new Range(name, start, stop, step))
                : Optional.empty();
    }
}
