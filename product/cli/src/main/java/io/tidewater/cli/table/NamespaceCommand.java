package io.tidewater.cli.table;

import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import io.tidewater.client.table.Namespaces;
import io.tidewater.server.settings.Kind;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
        return List.of(
                Describe.class, Limit.class, DefaultRetention.class, ApplyRetention.class, PublishEveryMerge.class);
    }

    static String textOf(NamespaceRules rules) {
        return new TextTable()
                .row("namespace", rules.namespace())
                .row("limit", rules.limit() == null ? "-" : textOf(rules.limit()))
                .row("default retention", RetentionFlags.textOf(rules.retention()))
                .row("versions", PublishEveryMergeCommand.textOf(rules.publishesEveryMerge() != null))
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
            name = "retention",
            header = "Set the retention that a namespace's new tables are given.",
            description = "It changes no table that exists. A new table without that column keeps its rows for ever.",
            footer = {
                "tidewater namespace retention web --column at --keep 30d --dry-run",
                "tidewater namespace retention web --off"
            })
    static final class DefaultRetention extends ClientAction {
        @Parameters(paramLabel = "NAMESPACE", description = "The namespace.")
        private String namespace;

        @Mixin
        private RetentionFlags flags;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            Retention.ByName wanted = flags.retention();
            String deed = "have the new tables of " + TableName.requireNamespace(namespace) + " keep their rows for "
                    + (wanted == null ? "ever" : "only " + RetentionFlags.textOf(wanted));
            if ((wanted != null || consent.isDryRun()) && !consent.given(deed, terminal, json())) {
                return Exit.DONE;
            }
            NamespaceRules rules = session.await(session.namespaces().setDefaultRetention(namespace, wanted));
            return report(terminal, rules, textOf(rules));
        }
    }

    @Command(
            name = "apply-retention",
            header = "Copy a namespace's default retention to those of its tables that have the column.",
            footer =
                    "tidewater namespace retention web --column at --keep 3650d --yes && tidewater namespace apply-retention web --dry-run")
    static final class ApplyRetention extends ClientAction {
        @Parameters(paramLabel = "NAMESPACE", description = "The namespace.")
        private String namespace;

        @Option(names = "--overwrite", description = "Also replace the retention of a table that has one.")
        private boolean overwrite;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            Namespaces.RetentionPlan plan = session.await(session.namespaces().planRetention(namespace, overwrite));
            if (plan.tables().isEmpty()) {
                return report(
                        terminal,
                        Map.of("tables", List.of()),
                        "No table needs it: each has a retention, or lacks that column of times.");
            }
            plan.names().forEach(table -> terminal.note("  " + table));
            String rule = RetentionFlags.textOf(plan.retention());
            if (!consent.given(
                    "keep the rows of " + Words.counted(plan.tables().size(), "table") + " for only " + rule
                            + ", and erase the older ones",
                    terminal,
                    json())) {
                return Exit.DONE;
            }
            List<TableName> changed = session.await(session.namespaces().apply(plan));
            var skipped = new LinkedHashSet<>(plan.names());
            changed.forEach(skipped::remove);
            skipped.forEach(table -> terminal.note("Skipped " + table + ", which has changed since it was listed."));
            return report(
                    terminal,
                    Map.of("tables", changed),
                    "Gave " + Words.counted(changed.size(), "table") + " a retention of " + rule + ".");
        }
    }

    @Command(
            name = "publish-every-merge",
            header =
                    "Give each merge of a namespace's tables an Iceberg version, whether or not a reader asks for one.",
            description = "It holds for every table that has no such rule of its own.",
            footer = "tidewater namespace publish-every-merge web on")
    static final class PublishEveryMerge extends ClientAction {
        @Parameters(index = "0", paramLabel = "NAMESPACE", description = "The namespace.")
        private String namespace;

        @Parameters(index = "1", paramLabel = "on|off", description = "Off is the default.")
        private GainColumnsCommand.Switch wanted;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            NamespaceRules rules = session.await(
                    session.namespaces().publishEveryMerge(namespace, wanted == GainColumnsCommand.Switch.ON));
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
