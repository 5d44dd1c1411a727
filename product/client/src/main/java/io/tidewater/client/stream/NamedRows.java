package io.tidewater.client.stream;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Builds the batches of one append whose rows are given by name. Only a row that does not fit starts a search for new columns. */
public final class NamedRows {
    private final Iterable<? extends Map<String, ?>> others;
    private final UnaryOperator<Schema> bring;
    private RowBatchBuilder builder;
    private boolean askedInVain;

    /**
     * {@code bring} is given the columns that the rows bring, and gives the schema to write in. {@code others} is read
     * whenever a row has a new column, so that they too decide its type.
     */
    public NamedRows(
            Iterable<? extends Map<String, ?>> others, Schema schema, Rounding rounding, UnaryOperator<Schema> bring) {
        this.others = others;
        this.bring = bring;
        this.builder = RowBatch.builder(schema, rounding);
    }

    /**
     * Adds the next of the rows, or gives what is wrong with it. It throws for nanoseconds instead, because nearly every {@code
     * Instant.now()} has them, and a handler of rejected rows would set all of a job's rows aside.
     */
    public Optional<BadRowException> add(Map<String, ?> row) {
        try {
            builder.addRow(row);
            return Optional.empty();
        } catch (BadRowException bad) {
            if (bad.isOfNanoseconds()) {
                throw bad.atRow(-1);
            }
            if (askedInVain || !bad.isOfUnknownColumn()) {
                return Optional.of(bad);
            }
            Map<String, ?> kept = RowSource.copyOf(row);
            return movesOnFor(kept) ? add(kept) : Optional.of(bad);
        }
    }

    public RowBatchBuilder builder() {
        return builder;
    }

    private boolean movesOnFor(Map<String, ?> row) {
        var found = new NewColumns(builder.schema());
        found.see(row);
        if (found.result().isEmpty()) {
            return false;
        }
        others.forEach(found::see);
        Schema later = found.result().map(bring).orElse(builder.schema());
        askedInVain = later.equals(builder.schema());
        if (!askedInVain) {
            builder = builder.movedTo(later);
        }
        return !askedInVain;
    }
}
