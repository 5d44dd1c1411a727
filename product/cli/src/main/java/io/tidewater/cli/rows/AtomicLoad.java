package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Files whose rows go into one commit. They are read once, since a bad row found midway leaves nothing stored. */
record AtomicLoad(List<Input> inputs, Notes notes, Session session, Terminal terminal) {
    /** A load in the names that a handle knows would ignore such a folder, and leave its column null. */
    void refuseFoldersOfLaterNames(TableDefinition known, TableDefinition now, BooleanSupplier isRepeat) {
        var since = new SchemaHistory(now.history().schemas().subList(known.schemaId(), now.schemaId() + 1));
        for (Input input : inputs) {
            for (String name : input.folders().unusedBy(known.schema())) {
                if (since.columnOnceCalled(name).isPresent() && !isRepeat.getAsBoolean()) {
                    throw new TidewaterException(
                            ErrorCode.SCHEMA_CONFLICT,
                            "folders named " + name
                                    + "=... use a column name that is newer than the handle: open the transaction again, and go by its cursor");
                }
            }
        }
    }

    /** Gives every row to a transaction or a part, and returns their count. {@code ifEmpty} hears of each input that has none. */
    long send(
            TableDefinition table, BiFunction<Schema, byte[], CompletableFuture<Void>> writer, Consumer<Input> ifEmpty)
            throws IOException {
        var bar = new ProgressBar(terminal, "Staging", 0);
        var rows = new AtomicLong();
        for (Input input : inputs) {
            long before = rows.get();
            Optional<PinnedFile> file = input.isPipe() ? Optional.empty() : Optional.of(input.pin());
            Load.read(input, inputs.size() == 1, table, 0, batch -> {
                session.await(writer.apply(batch.schema(), batch.bytes()));
                bar.show(rows.addAndGet(batch.rowCount()));
            });
            input.refuseUnendedLine();
            input.noteSkippedRows();
            if (rows.get() == before) {
                ifEmpty.accept(input);
            }
            if (file.isPresent()) {
                file.get().checkContents();
            }
        }
        notes.ofValuesGiven(inputs);
        return rows.get();
    }

    /** The same for two loads only if they give the same rows. */
    String fingerprint(Schema table, List<String> flags) throws IOException {
        var parts = new ArrayList<String>();
        for (Input input : inputs) {
            parts.add(input.pin().fingerprint());
            parts.addAll(input.folders().usedBy(table));
        }
        return Fingerprint.of(parts, flags);
    }
}
