package io.tidewater.cli.rows;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.Session;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Has a table that has opted in gain the columns of a load's files. */
final class GainedColumns {
    private GainedColumns() {}

    /** The definition to load in. Every row is checked first, so that files which will be refused add no column. */
    static TableDefinition of(
            TableDefinition table, List<Input> inputs, LoadedFolders folders, Session session, Notes notes)
            throws IOException {
        TableDefinition result = table.rules().gainsColumns() ? gain(table, inputs, folders, session, notes) : table;
        folders.refuseIfLost(result);
        notes.ofIdleFolders(inputs, result.schema());
        return result;
    }

    private static TableDefinition gain(
            TableDefinition table, List<Input> inputs, LoadedFolders folders, Session session, Notes notes)
            throws IOException {
        var found = NewColumns.ofFiles(table.schema());
        var unread = new LinkedHashMap<Input, TidewaterException>();
        for (Input input : inputs) {
            input.show(table.schema(), found).ifPresent(why -> unread.put(input, why));
        }
        folders.show(table, found);
        Schema ofTheOthers = found.result().orElse(null);
        for (var each : unread.entrySet()) {
            // A header such as 2023 is known for one once another file has brought that column.
            Optional<TidewaterException> why = ofTheOthers == null
                    ? Optional.of(each.getValue())
                    : each.getKey().show(table.history().with(ofTheOthers), found);
            why.ifPresent(cause -> notes.accept(each.getKey().name() + " can bring no column: " + cause.getMessage()));
        }
        if (ofTheOthers == null) {
            return table;
        }
        Schema brought = found.result().orElse(ofTheOthers);
        TableDefinition wanted = table.withSchema(table.history().with(brought));
        for (Input input : inputs) {
            Load.read(input, inputs.size() == 1, wanted, 0, _ -> {});
        }
        Reply.Table gained = session.await(session.call(new Call.BringColumns(table, brought)));
        notes.accept(table.name() + " has gained " + brought);
        return gained.definition();
    }
}
