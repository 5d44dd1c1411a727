package io.tidewater.cli.table;

import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.server.settings.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Groups the commands about how long rows are kept. */
@Command(
        name = "retention",
        header = "Show and set how long a table, or every table of a namespace, keeps its rows.",
        footer = "tidewater retention show web.clicks")
public final class RetentionCommand implements Group {
    @Override
    public List<Class<?>> members() {
        return List.of(Show.class, SetPeriod.class, Unset.class);
    }

    private static String inWords(Retention retention) {
        Long millis = retention.keepMillis();
        return millis == null
                ? "for ever"
                : "for " + Kind.DURATION.printer().apply(Duration.ofMillis(millis)) + ", by " + retention.column();
    }

    /** Whoever means six months by {@code 6m} must not lose all but six minutes. */
    static final class Period implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            if (text.strip().toLowerCase(Locale.ROOT).endsWith("m")) {
                throw new TypeConversionException(
                        "m could be months or minutes: write days, hours or seconds, such as 180d, 12h or 600s");
            }
            try {
                return Kind.DURATION.parser().apply(text);
            } catch (IllegalArgumentException | ArithmeticException _) {
                throw new TypeConversionException("write whole days, hours or seconds, such as 365d, 12h or 600s");
            }
        }
    }

    abstract static class OnSubject extends ClientAction {
        @Parameters(paramLabel = "TABLE_OR_NAMESPACE", description = "Such as web.clicks, or web.")
        String subject;

        Reply.Kept read(Session session) {
            return session.await(session.removals().retention(subject));
        }

        /** The version pins the change to the rule that was asked about, however long the question waits. */
        Exit change(@Nullable Retention retention, String deed, Consent consent, Session session, Terminal terminal)
                throws IOException {
            Reply.Kept now = read(session);
            if (!consent.given(deed, terminal, json())) {
                return Exit.DONE;
            }
            var call = new Call.SetRetention(subject, now.tableId(), now.version(), retention);
            return print(session.await(session.call(call)), terminal);
        }

        Exit print(Reply.Kept kept, Terminal terminal) {
            boolean inherited = kept.own() == null && !kept.inForce().equals(Retention.FOREVER);
            return report(
                    terminal,
                    kept,
                    subject + " keeps rows " + inWords(kept.inForce())
                            + (inherited ? ", as its namespace does." : "."));
        }
    }

    @Command(name = "show", header = "Show the retention that is in force.", footer = "tidewater retention show web")
    static final class Show extends OnSubject {
        @Override
        protected Exit run(Session session, Terminal terminal) {
            return print(read(session), terminal);
        }
    }

    @Command(
            name = "set",
            header = "Keep rows for a period, and delete older ones from now on.",
            description =
                    "A namespace's retention holds for each of its tables that has the column and none of its own.",
            footer = "tidewater retention set web --keep 30d --by at --dry-run")
    static final class SetPeriod extends OnSubject {
        @Option(
                names = "--keep",
                paramLabel = "DURATION",
                converter = Period.class,
                description = "The period, such as 12h or 30d.")
        private @Nullable Duration keep;

        @Option(
                names = "--by",
                paramLabel = "COLUMN",
                description = "The date, timestamp or timestamptz that the period is counted from.")
        private @Nullable String column;

        @Option(names = "--forever", description = "Keep a table's rows, whatever its namespace does.")
        private boolean forever;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            if (forever == (keep != null) || forever == (column != null)) {
                throw badUsage("give --keep and --by, or --forever");
            }
            Retention wanted = keep == null || column == null ? Retention.FOREVER : Retention.of(column, keep);
            if (column != null && subject.contains(".")) {
                TableName table = TableName.parse(subject);
                Retention.requireTime(session.await(table, session.tables().describe(table))
                        .definition()
                        .schema()
                        .field(column));
            }
            String deed =
                    "keep the rows of " + subject + " " + inWords(wanted) + (forever ? "" : ", and delete older ones");
            return change(wanted, deed, consent, session, terminal);
        }
    }

    @Command(
            name = "unset",
            header = "Have a namespace keep its rows, or a table follow its namespace.",
            footer = "tidewater retention unset web.clicks --dry-run")
    static final class Unset extends OnSubject {
        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            String deed = subject.contains(".")
                    ? "have " + subject + " follow its namespace's retention"
                    : "remove the retention of " + subject;
            return change(null, deed, consent, session, terminal);
        }
    }
}
