package io.tidewater.engine;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.Tidewater;
import io.tidewater.client.transaction.PartWriter;
import io.tidewater.client.transaction.TransactionWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Holds a transaction's name for one commit of tasks' outputs. That commit fails if anyone opens the name in between. */
public final class Holder {
    private final Tidewater client;
    private final TransactionWriter writer;

    public Holder(Tidewater client, String table, String name) {
        this.client = client;
        this.writer = client.await(client.async().transactions().open(TableName.parse(table), name));
    }

    public TableDefinition table() {
        return writer.table();
    }

    public @Nullable String cursor() {
        return writer.cursor();
    }

    /**
     * Stores all the outputs with the cursor, or nothing. Rows that pass the filter {@code replace} go in that step. If the
     * outputs are small and all carried, it takes one write to the log, and makes no file.
     */
    public void commit(List<TaskOutput> outputs, String cursor, @Nullable String replace) {
        if (outputs.stream().allMatch(TaskOutput.Carried.class::isInstance)) {
            outputs.forEach(output -> append((TaskOutput.Carried) output, writer::appendEncoded));
            client.await(writer.commit(cursor, List.of(), replace));
        } else {
            publish(outputs, cursor, replace);
        }
    }

    /** The same, but even a few rows reach Iceberg readers at once. */
    public void publish(List<TaskOutput> outputs, String cursor, @Nullable String replace) {
        client.await(writer.commit(cursor, partsOf(outputs), replace));
    }

    /** Stages the carried rows. In a table with a key the last row stands, so there they keep their place among the parts. */
    private List<Part> partsOf(List<TaskOutput> outputs) {
        var parts = new ArrayList<Part>();
        PartWriter carried = null;
        for (TaskOutput output : outputs) {
            if (output instanceof TaskOutput.Carried rows) {
                carried = carried == null ? client.async().transactions().stage(table()) : carried;
                append(rows, carried::appendEncoded);
            } else {
                Target.requireId(output.tableId(), table());
                if (carried != null && table().primaryKey() != null) {
                    parts.add(client.await(carried.finish()));
                    carried = null;
                }
                parts.add(Part.parse(((TaskOutput.Staged) output).part()));
            }
        }
        if (carried != null) {
            parts.add(client.await(carried.finish()));
        }
        return parts;
    }

    private void append(TaskOutput.Carried carried, BiFunction<Schema, byte[], CompletableFuture<Void>> append) {
        TableDefinition table = Target.requireId(carried.tableId(), table());
        Schema own = table.schemas().get(carried.schemaId());
        Schema latest = carried.doubles() ? table.schema().withDoubles() : table.schema();
        byte[] rows = carried.rows();
        // Like staged rows, they were checked when their task ended. Refusing them now would be for good.
        if (carried.schemaId() != table.schemaId()) {
            rows = BatchCodec.encode(BatchCodec.decode(carried.doubles() ? own.withDoubles() : own, rows)
                    .project(latest));
        }
        client.await(append.apply(latest, rows));
    }
}
