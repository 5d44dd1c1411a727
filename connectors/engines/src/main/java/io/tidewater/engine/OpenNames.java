package io.tidewater.engine;

import io.tidewater.api.table.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Lets a job that opens a writer for each checkpoint or epoch carry on through renames and drops, as one open writer does. */
public final class OpenNames {
    private @Nullable TableDefinition last;

    /** Ends with the schema to write in. Once one of the job's names has passed to another column, that is the newest. */
    public TableDefinition view(TableDefinition now) {
        TableDefinition before = last;
        last = before != null
                        && before.id().equals(now.id())
                        && before.schemaId() <= now.schemaId()
                        && now.history().movedName(before.schemaId()).isEmpty()
                ? now.upTo(now.history().lastWithNamesOf(before.schemaId()))
                : now;
        return last;
    }
}
