package io.tidewater.formats.batch;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Values for the columns that an input lacks. A null that the input has is never replaced. Thread-safe. */
public final class Defaults {
    public static final Defaults NONE = new Defaults(Map.of());

    private final Map<String, Supplier<Column>> sources;
    private final Map<String, Column> used = new ConcurrentHashMap<>();

    /** @param sources for a column's name, a column of one value. It is asked for when a row first needs it. */
    public Defaults(Map<String, Supplier<Column>> sources) {
        this.sources = sources;
    }

    public boolean cover(Field column) {
        return sources.containsKey(column.name());
    }

    /** The table's columns, of which the input may lack those that are covered. */
    public Schema relax(Schema table) {
        return new Schema(table.fields().stream()
                .map(field -> cover(field) ? new Field(field.id(), field.name(), field.type(), false) : field)
                .toList());
    }

    /** Appends the value of a column that is covered, and pays for it. */
    public void appendTo(ColumnBuilder column, Budget budget) {
        Column value = used.computeIfAbsent(
                column.field().name(),
                name -> Objects.requireNonNull(sources.get(name)).get());
        column.appendRange(value, 0, 1);
        budget.spendValue(value instanceof Column.Bytes bytes ? bytes.length(0) : 0);
    }
}
