package io.tidewater.cli.catalog;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands about other catalogs. */
@Command(name = "catalog", header = "Make tables known to other catalogs.", footer = "tidewater catalog sync web")
public final class CatalogCommand implements Group {

    @Override
    public List<Class<?>> members() {
        return List.of(Sync.class);
    }

    @Command(
            name = "sync",
            header = "Keep namespaces' tables registered in AWS Glue, until stopped.",
            description = "It keeps no state, so it is safe to kill, and to run twice. It never touches a file.",
            footer = {"tidewater catalog sync web shop", "tidewater catalog sync web --prefix tidewater_ --once"})
    static final class Sync extends ClientAction {
        @Parameters(paramLabel = "NAMESPACE", arity = "1..*", description = "Each becomes a database in Glue.")
        private List<String> namespaces;

        @Option(names = "--prefix", paramLabel = "TEXT", description = "Comes before each database's name.")
        private String prefix = "";

        @Option(names = "--every", paramLabel = "DURATION", description = "The pause between rounds; 5m by default.")
        private Duration every = Duration.ofMinutes(5);

        @Option(names = "--once", description = "Do one round, and fail unless every table is up to date after it.")
        private boolean once;

        @Option(
                names = "--glue-endpoint",
                paramLabel = "URL",
                description = "In place of AWS's own in the configured region. Or set AWS_ENDPOINT_URL_GLUE.")
        private @Nullable String endpoint;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            namespaces.forEach(TableName::requireNamespace);
            if (!prefix.matches("[a-z0-9_]*")) {
                throw badUsage("--prefix takes lower-case letters, digits and _");
            } else if (every.compareTo(Duration.ofSeconds(1)) < 0) {
                throw badUsage("--every must be at least 1s");
            }
            try (var glue = Glue.at(Glue.endpointFor(endpoint, terminal::variable))) {
                var sync = new GlueSync(session, glue, prefix, once ? Duration.ZERO : every);
                // A wrong address, key or name ends the command. Later failures are likely to pass.
                boolean isWhole = true;
                for (String namespace : namespaces) {
                    isWhole &= show(terminal, sync.first(namespace));
                }
                while (!once) {
                    var _ = Session.endsWithin(new CompletableFuture<>(), every);
                    namespaces.forEach(namespace -> repeat(sync, namespace, terminal));
                }
                return isWhole ? Exit.DONE : Exit.FAILED;
            }
        }

        private void repeat(GlueSync sync, String namespace, Terminal terminal) {
            try {
                var _ = show(terminal, sync.next(namespace));
            } catch (TidewaterException e) {
                terminal.note(namespace + ": " + e.getMessage() + ". Trying again in " + Units.duration(every) + ".");
            }
        }

        /** Says whether every table is up to date. */
        private boolean show(Terminal terminal, List<GlueSync.Change> changes) {
            changes.forEach(change -> report(terminal, change, change.toString()));
            return changes.stream().noneMatch(change -> change.outcome() == GlueSync.Outcome.SKIPPED);
        }
    }
}
