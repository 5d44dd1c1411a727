package io.tidewater.cli.operate;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.ClusterFlags;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "manifest",
        header = "Show a table's claims and generations.",
        description = "With --store it reads the bucket, and works with every node down.",
        footer = {"tidewater manifest web.clicks", "tidewater manifest web.clicks --store \"$TIDEWATER_STORE\""})
public final class ManifestCommand extends Action {
    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Mixin
    private StoreFlags store;

    @Mixin
    private ClusterFlags cluster;

    @Override
    public Exit run(Terminal terminal) {
        var manifest = Manifest.of(store.given() ? store.read(terminal, this::fromStore) : fromNodes(terminal));
        return report(terminal, manifest, manifest.toString());
    }

    private List<Reply.TabletView> fromNodes(Terminal terminal) {
        try (var session = new Session(cluster, terminal)) {
            Reply.TabletView home = session.await(table, session.call(new Call.ReadTablet(table, null, 0, false)));
            var views = new ArrayList<>(List.of(home));
            Manifest.readOtherTablets(home, session).forEach(read -> views.add(session.await(table, read)));
            return views;
        }
    }

    private List<Reply.TabletView> fromStore(ObjectStore objects) {
        var stored = new StoredCluster(objects);
        var views = new ArrayList<>(List.of(stored.tablet(table, 0)));
        for (int tablet = 1; tablet < views.getFirst().definition().tablets(); tablet++) {
            views.add(stored.tablet(table, tablet));
        }
        return views;
    }
}
