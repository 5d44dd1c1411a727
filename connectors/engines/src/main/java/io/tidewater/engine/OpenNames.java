package io.tidewater.engine;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.stream.FormerNames;
import java.io.Serializable;

/** The schema that a table had when a job began. The job may use its names and all later ones, through renames and drops. */
public record OpenNames(String tableId, int schemaId) implements Serializable {
    public static OpenNames of(TableDefinition table) {
        return new OpenNames(table.id(), table.schemaId());
    }

    /** These, unless the table has been made again or has lost that schema. */
    public OpenNames keptIn(TableDefinition now) {
        return now.id().equals(tableId) && schemaId <= now.schemaId() ? this : of(now);
    }

    public FormerNames in(TableDefinition now) {
        return new FormerNames(now.schemas().subList(keptIn(now).schemaId, now.schemaId() + 1), now.rounding());
    }
}
