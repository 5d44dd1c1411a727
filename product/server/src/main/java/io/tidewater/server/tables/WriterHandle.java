package io.tidewater.server.tables;

import io.tidewater.api.table.TableDefinition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a writer without a client is given when it opens a stream or a transaction. Like a client, it remembers what the
 * columns were called then, so that the writer carries on through a rename or a drop.
 *
 * @param schemaId the schema that the last rename or drop before the opening made, or 0
 */
record WriterHandle(String right, int schemaId) {
    private static final Pattern WITH_SCHEMA = Pattern.compile("(.*)\\.s(\\d{1,9})");

    static WriterHandle of(String right, TableDefinition table) {
        return new WriterHandle(right, table.history().firstWithCurrentNames());
    }

    static WriterHandle parse(String text) {
        Matcher parts = WITH_SCHEMA.matcher(text);
        return parts.matches()
                ? new WriterHandle(parts.group(1), Integer.parseInt(parts.group(2)))
                : new WriterHandle(text, 0);
    }

    /** With the schema in which its rows are read as the last. */
    TableDefinition view(TableDefinition table) {
        return table.upTo(table.history().lastWithNamesOf(schemaId));
    }

    @Override
    public String toString() {
        return schemaId == 0 ? right : right + ".s" + schemaId;
    }
}
