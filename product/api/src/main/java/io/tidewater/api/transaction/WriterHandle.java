package io.tidewater.api.transaction;

import io.tidewater.api.table.TableDefinition;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a writer without a client is given when it opens a stream or a transaction. Like a client, it remembers what the
 * columns were called then, so that the writer carries on through a rename or a drop.
 *
 * @param schemaId the schema that the last rename or drop before the opening made, or 0. Release 0.3 left it out: its
 *     nodes for 0, and its command line always
 */
public record WriterHandle(String right, @Nullable Integer schemaId) {
    private static final Pattern WITH_SCHEMA = Pattern.compile("(.*)\\.s(\\d{1,9})");

    public static WriterHandle of(String right, TableDefinition table) {
        return new WriterHandle(right, table.history().firstWithCurrentNames());
    }

    public static WriterHandle parse(String text) {
        Matcher parts = WITH_SCHEMA.matcher(text);
        return parts.matches()
                ? new WriterHandle(parts.group(1), Integer.parseInt(parts.group(2)))
                : new WriterHandle(text, null);
    }

    /** With the schema in which its rows are read as the last. */
    public TableDefinition view(TableDefinition table) {
        return table.upTo(table.history().lastWithNamesOf(Objects.requireNonNullElse(schemaId, 0)));
    }

    @Override
    public String toString() {
        return schemaId == null ? right : right + ".s" + schemaId;
    }
}
