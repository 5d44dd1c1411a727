package io.tidewater.cli.command;

import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster. */
public abstract class ClientAction extends Action {
    @Mixin
    protected ClusterFlags cluster;

    @Override
    public final Exit run(Terminal terminal) throws IOException {
        try (var session = new Session(cluster, terminal)) {
            return run(session, terminal);
        }
    }

    protected abstract Exit run(Session session, Terminal terminal) throws IOException;
}
