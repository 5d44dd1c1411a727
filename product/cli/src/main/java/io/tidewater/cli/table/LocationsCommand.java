package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.repair.loss.OfflineVersions;
import io.tidewater.repair.loss.StoredCluster;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "locations",
        header = "List each table's current Iceberg metadata, straight from the store.",
        description =
                "It works with every node down. Merges that no reader has asked for get a version first, so it needs to write"
                        + " to the store. Rows that were not merged yet are not in these versions.",
        footer = {
            "tidewater table locations --store \"$TIDEWATER_STORE\"",
            "tidewater table locations web.clicks --store \"$TIDEWATER_STORE\""
        })
final class LocationsCommand extends Action {
    @Parameters(paramLabel = "TABLE", arity = "0..*", description = "The tables. By default, all.")
    private Set<TableName> wanted = Set.of();

    @Mixin
    private StoreFlags store;

    @Override
    public Exit run(Terminal terminal) {
        var faults = new ConcurrentLinkedQueue<String>();
        List<OfflineVersions.Location> lines = store.read(terminal, objects -> {
            List<StoredCluster.Home> homes =
                    new StoredCluster(objects).homes(fault -> faults.add("a shard's tables are left out: " + fault));
            return new OfflineVersions(objects, System.currentTimeMillis())
                    .of(homes.stream().filter(this::isWanted).toList(), faults::add);
        });
        var text = new TextTable().row("TABLE", "METADATA");
        lines.forEach(line -> text.row(line.table(), line.metadataLocation()));
        report(terminal, lines, text.toString());
        var missing = new TreeSet<>(wanted);
        lines.forEach(line -> missing.remove(line.table()));
        missing.forEach(table -> faults.add("no table \"" + table + "\" was found"));
        faults.forEach(fault -> terminal.note("error: " + fault));
        return faults.isEmpty() ? Exit.DONE : Exit.FAILED;
    }

    private boolean isWanted(StoredCluster.Home home) {
        return wanted.isEmpty() || wanted.contains(home.table().definition().name());
    }
}
