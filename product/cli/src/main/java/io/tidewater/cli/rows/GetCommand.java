package io.tidewater.cli.rows;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        header = "Show the row that has a primary key.",
        description = "It sees every acknowledged write, and exits with 1 if there is no such row.",
        footer = {
            "echo '{\"id\": 7, \"status\": \"paid\"}' | tidewater append shop.orders - --format jsonl",
            "tidewater get shop.orders 7"
        })
public final class GetCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "A table with a primary key.")
    private TableName table;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "VALUE",
            description = "A value for each of the key's columns, in their order.")
    private List<String> key = new ArrayList<>();

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        RowBatch found = session.scans()
                .read(table, ScanRequest.all().withKey(key.toArray()), opening -> session.await(table, opening))
                .readAll();
        if (found.rowCount() == 0) {
            terminal.note(table + " has no row with that key.");
            return Exit.FAILED;
        }
        BatchWriter writer =
                json() ? FileFormat.JSONL.writer(terminal.out(), found.schema()) : new Grid(found.schema(), terminal);
        writer.write(found);
        writer.finish();
        return Exit.DONE;
    }
}
