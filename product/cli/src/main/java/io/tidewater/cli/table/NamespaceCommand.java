package io.tidewater.cli.table;

import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.RateLimit;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import io.tidewater.server.settings.Kind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands about namespaces. */
@Command(
        name = "namespace",
        header = "Show and set the rules for all of a namespace's tables.",
        footer = "tidewater namespace describe web")
public final class NamespaceCommand implements Group {

    @Override
    public List<Class<?>> members() {
        return List.of(Describe.class, Limit.class);
    }

    static String textOf(NamespaceRules rules) {
        return new TextTable()
                .row("namespace", rules.namespace())
                .row("limit", rules.limit() == null ? "-" : textOf(rules.limit()))
                .toString();
    }

    private static String textOf(RateLimit limit) {
        return Stream.concat(
                        Stream.ofNullable(limit.rowsPerSecond()).map(rows -> Units.number(rows) + " rows/s"),
                        Stream.ofNullable(limit.bytesPerSecond()).map(bytes -> Units.size(bytes) + "/s"))
                .collect(Collectors.joining(" and "));
    }

    @Command(name = "describe", header = "Show a namespace's rules.", footer = "tidewater namespace describe web")
    static final class Describe extends ClientAction {
        @Parameters(paramLabel = "NAMESPACE", description = "The namespace.")
        private String namespace;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            NamespaceRules rules = session.await(session.namespaces().describe(namespace));
            return report(terminal, rules, textOf(rules));
        }
    }

    @Command(
            name = "limit",
            header = "Limit how fast all of a namespace's writers together may write.",
            description = "Writers that pass the limit wait. No row is lost.",
            footer = {"tidewater namespace limit web --rows-per-second 50000", "tidewater namespace limit web --off"})
    static final class Limit extends ClientAction {
        @Parameters(paramLabel = "NAMESPACE", description = "The namespace.")
        private String namespace;

        @Option(names = "--rows-per-second", paramLabel = "N", description = "The most rows.")
        private @Nullable Long rows;

        @Option(
                names = "--bytes-per-second",
                paramLabel = "SIZE",
                description = "The most bytes before compression, such as 20MiB.")
        private @Nullable String size;

        @Option(names = "--off", description = "Lift the limit.")
        private boolean off;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            if (off != (rows == null && size == null)) {
                throw badUsage("give --rows-per-second, --bytes-per-second or both, or else --off");
            }
            NamespaceRules rules =
                    session.await(session.namespaces().limit(namespace, off ? null : new RateLimit(rows, bytes())));
            return report(terminal, rules, textOf(rules));
        }

        private @Nullable Long bytes() {
            try {
                return size == null ? null : Kind.SIZE.parser().apply(size);
            } catch (IllegalArgumentException | ArithmeticException _) {
                throw badUsage("for --bytes-per-second, write " + Kind.SIZE.expected());
            }
        }
    }
}
