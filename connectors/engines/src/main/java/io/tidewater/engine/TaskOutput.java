package io.tidewater.engine;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.Tidewater;
import io.tidewater.client.transaction.TransactionWriter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a task hands to whoever commits. */
public sealed interface TaskOutput extends Serializable {
    String tableId();

    record Staged(String tableId, String part) implements TaskOutput {}

    /** Rows that are too few to be worth a file, in the native encoding, with floats as doubles if {@code doubles}. */
    record Carried(String tableId, int schemaId, boolean doubles, byte[] rows) implements TaskOutput {}

    /** Stores all the outputs with the cursor, or nothing. Rows that pass the filter {@code replace} go in that step. */
    static void commit(
            Tidewater client,
            TransactionWriter holder,
            List<TaskOutput> outputs,
            String cursor,
            @Nullable String replace) {
        TableDefinition table = holder.table();
        var parts = new ArrayList<Part>();
        for (TaskOutput output : outputs) {
            if (!output.tableId().equals(table.id())) {
                throw new TidewaterException(
                        ErrorCode.NO_SUCH_TABLE, "these rows were written for an earlier table called " + table.name());
            } else if (output instanceof Carried carried) {
                Schema schema = table.schemas().get(carried.schemaId());
                client.await(holder.appendEncoded(carried.doubles() ? schema.withDoubles() : schema, carried.rows()));
            } else {
                parts.add(Part.parse(((Staged) output).part()));
            }
        }
        client.await(holder.commit(cursor, parts, replace));
    }
}
