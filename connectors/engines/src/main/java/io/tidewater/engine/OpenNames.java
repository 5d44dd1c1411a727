package io.tidewater.engine;

import io.tidewater.api.table.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Lets a job that opens a writer for each checkpoint or epoch carry on through renames and drops, as one open writer does. */
public final class OpenNames {
    private @Nullable TableDefinition last;

    /** Ends with the schema to write in. That is the newest if the rows need no former name, or one has passed to another column. */
    public TableDefinition view(TableDefinition now, Rows.Factory<?> rows) {
        TableDefinition before = last;
        last = before != null
                        && before.id().equals(now.id())
                        && before.schemaId() <= now.schemaId()
                        && now.history().movedName(before.schemaId()).isEmpty()
                        && !rows.fits(now.schema())
                ? now.upTo(now.history().lastWithNamesOf(before.schemaId()))
                : now;
        return last;
    }
}
