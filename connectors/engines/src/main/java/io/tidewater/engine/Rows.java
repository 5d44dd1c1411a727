package io.tidewater.engine;

import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import java.util.function.UnaryOperator;

/** Gathers an engine's rows in a table's columns. It is of no use once it has thrown. */
public interface Rows<R> {
    void add(R row);

    /** Where each row has its own columns, this takes nothing and gives false for one that does not fit as the columns are. */
    default boolean offer(R row) {
        add(row);
        return true;
    }

    RowBatchBuilder builder();

    interface Factory<R> {
        /** {@code bring} is given columns that the table lacks, and gives the schema to write in. */
        Rows<R> open(Schema schema, UnaryOperator<Schema> bring);

        /** Whether every row is known to have only columns of this schema. */
        default boolean fits(Schema schema) {
            return false;
        }
    }
}
