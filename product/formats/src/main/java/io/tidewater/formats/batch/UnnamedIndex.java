package io.tidewater.formats.batch;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * pandas and R save a frame's index unasked. One that has no name and holds row numbers is left out. Any other may be
 * data, such as the times of a series, so it is never dropped.
 */
public final class UnnamedIndex {
    public static final String NOTE = "the frame's index has no name and holds row numbers, so it is left out";
    public static final String HINT = "in pandas, make it a column with reset_index(), or save with index=False";

    /** What pandas calls it in Parquet and Arrow, once the rows are no longer numbered evenly. */
    private static final Pattern STORED_NAME = Pattern.compile("__index_level_\\d+__");

    private static final int MOST_DIGITS = 9;

    private UnnamedIndex() {}

    public static boolean isRowNumber(char[] text, int from, int to) {
        for (int at = from; at < to; at++) {
            if (text[at] < '0' || text[at] > '9') {
                return false;
            }
        }
        return to - from == 1 || (to > from && to - from <= MOST_DIGITS && text[from] != '0');
    }

    public static boolean isRowNumber(@Nullable Object value) {
        char[] text = String.valueOf(value).toCharArray();
        return isRowNumber(text, 0, text.length);
    }

    /** The schema of a table that is made like a file. */
    public static Schema without(Schema stored, Consumer<String> notes) {
        List<Field> kept = stored.fields().stream()
                .filter(field -> !mayHoldRowNumbers(field))
                .toList();
        if (kept.size() < stored.size()) {
            notes.accept(NOTE);
        }
        return Schema.of(kept);
    }

    /** The batch itself if it has no such index, or if the table has a column for it. */
    public static RowBatch without(RowBatch batch, Schema target) {
        List<Field> fields = batch.schema().fields();
        if (fields.stream().noneMatch(UnnamedIndex::isIndex)) {
            return batch;
        }
        List<Integer> kept = IntStream.range(0, fields.size())
                .filter(i -> isKept(fields.get(i), target))
                .boxed()
                .toList();
        return new RowBatch(
                new Schema(kept.stream().map(fields::get).toList()),
                batch.rowCount(),
                kept.stream().map(batch::column).toList());
    }

    private static boolean isKept(Field field, Schema target) {
        if (!isIndex(field) || target.indexOf(field.name()) >= 0) {
            return true;
        }
        if (!mayHoldRowNumbers(field)) {
            throw new BadRowException("the frame's index has no name, and holds " + field.type()
                            + " values that would be lost: " + HINT)
                    .within(field.name());
        }
        return false;
    }

    public static boolean isIndex(Field field) {
        return field.name().startsWith("__")
                && STORED_NAME.matcher(field.name()).matches();
    }

    public static boolean mayHoldRowNumbers(Field field) {
        return isIndex(field) && (field.type().equals(Type.LONG) || field.type().equals(Type.INT));
    }
}
