package io.tidewater.api.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a writer without a client is given when it opens a stream or a transaction. Like a client, it remembers what the
 * columns were called then, so that the writer carries on through a rename or a drop.
 *
 * @param schemaId the schema that the last rename or drop before the opening made, or 0
 */
public record WriterHandle(String right, int schemaId) {
    private static final Pattern WITH_SCHEMA = Pattern.compile("(.*)\\.s(\\d{1,9})");

    public static WriterHandle of(String right, TableDefinition table) {
        return new WriterHandle(right, table.history().firstWithCurrentNames());
    }

    public static WriterHandle parse(String text) {
        Matcher parts = WITH_SCHEMA.matcher(text);
        if (!parts.matches()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "that is not a whole handle: it must end in \".s\" and a number, which says what the columns were called."
                            + " Open the stream or the transaction again, and go by its cursor");
        }
        return new WriterHandle(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    /** With the schema in which its rows are read as the last. */
    public TableDefinition view(TableDefinition table) {
        return table.upTo(table.history().lastWithNamesOf(schemaId));
    }

    @Override
    public String toString() {
        return right + ".s" + schemaId;
    }
}
