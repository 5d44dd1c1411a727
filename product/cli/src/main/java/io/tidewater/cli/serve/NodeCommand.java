package io.tidewater.cli.serve;

import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cluster.Services;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "node",
        header = "Run one node. On SIGTERM it hands its shards over, then stops.",
        description =
                "Nodes started on the same store form a cluster. Credentials come from the usual AWS_* variables.",
        footer = "tidewater node --store s3://tidewater/dev --endpoint http://127.0.0.1:7499 --listen 127.0.0.1:7410",
        modelTransformer = NodeFlags.class)
public final class NodeCommand extends Action {
    @Override
    public Exit run(Terminal terminal) {
        ServerSettings settings = NodeFlags.resolve(spec, terminal);
        if (settings.find(Options.STORE).isEmpty()) {
            throw badUsage("a node needs --store s3://BUCKET/PREFIX, or " + Options.STORE.variable());
        }
        Services.runNode(settings, url -> report(terminal, Map.of("ready", true, "url", url), "ready at " + url));
        return Exit.DONE;
    }
}
