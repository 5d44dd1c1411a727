package io.tidewater.engine;

import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.stream.FormerNames;
import java.util.function.Function;

/** Gathers an engine's rows in a table's columns. It is of no use once it has thrown. */
public interface Rows<R> {
    void add(R row);

    RowBatchBuilder builder();

    interface Factory<R> {
        /** {@code bring} is given columns that the table lacks, and gives the names of the schema to write in. */
        Rows<R> open(TableDefinition table, FormerNames names, Function<Schema, FormerNames> bring);
    }
}
