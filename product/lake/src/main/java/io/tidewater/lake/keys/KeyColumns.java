package io.tidewater.lake.keys;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import java.util.List;
import java.util.Objects;

/**
 * What resolving must know of a table.
 *
 * @param read the columns that it reads, as {@link PrimaryKey#columnsIn} gives them
 */
record KeyColumns(PrimaryKey key, Schema read) {

    static KeyColumns of(TableDefinition table) {
        PrimaryKey key = Objects.requireNonNull(table.primaryKey());
        return new KeyColumns(key, key.columnsIn(table.schema()));
    }

    List<Field> ofKey() {
        return read.fields().subList(0, key.fieldIds().size());
    }

    /** Whether keys are hashed. A key that is one whole number or time is its own identity. */
    boolean isHashed() {
        return key.fieldIds().size() > 1 || !isWholeNumber(read.field(0).type());
    }

    /** For a file whose markers are known already. Leaving {@code _delete} out saves a request for each row group. */
    KeyColumns withoutDeletes() {
        return readsDeletes() ? new KeyColumns(key, new Schema(read.fields().subList(0, read.size() - 1))) : this;
    }

    boolean readsDeletes() {
        return Objects.equals(key.deleteFieldId(), read.fields().getLast().id());
    }

    boolean hasVersions() {
        return key.versionFieldId() != null;
    }

    /** What {@link FileKeys} hold for each row. */
    int rowBytes() {
        return Long.BYTES * (1 + (isHashed() ? 1 : 0) + (hasVersions() ? 1 : 0));
    }

    static boolean isWholeNumber(Type type) {
        return switch (type.kind()) {
            case INT, LONG, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }
}
