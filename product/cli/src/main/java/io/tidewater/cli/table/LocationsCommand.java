package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.repair.loss.StoredCluster;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "locations",
        header = "List each table's current Iceberg metadata, straight from the store.",
        description = "It works with every node down. Rows that were not merged yet are not in these versions.",
        footer = "tidewater table locations --store \"$TIDEWATER_STORE\"")
final class LocationsCommand extends Action {
    private record Line(TableName table, String metadataLocation) {}

    @Mixin
    private StoreFlags store;

    @Override
    public Exit run(Terminal terminal) {
        var faults = new ArrayList<String>();
        List<Line> lines = store.read(terminal, objects -> new StoredCluster(objects).tables(faults::add)).stream()
                .map(table ->
                        new Line(table.definition().name(), table.receipt().metadataLocation()))
                .toList();
        var text = new TextTable().row("TABLE", "METADATA");
        lines.forEach(line -> text.row(line.table(), line.metadataLocation()));
        report(terminal, lines, text.toString());
        faults.forEach(fault -> terminal.note("error: a shard's tables are left out: " + fault));
        return faults.isEmpty() ? Exit.DONE : Exit.FAILED;
    }
}
