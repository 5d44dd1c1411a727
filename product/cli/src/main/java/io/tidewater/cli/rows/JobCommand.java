package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.transaction.Part;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import io.tidewater.client.job.JobHandle;
import io.tidewater.client.job.JobRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands about jobs. */
@Command(
        name = "job",
        header = "Store a job's rows in several tables together with how far it has read, or not at all.",
        footer = "tidewater job list")
public final class JobCommand implements Group {
    private static final String FULL_NAME = "The job, as namespace.name.";

    @Override
    public List<Class<?>> members() {
        return List.of(Open.class, Commit.class, ListJobs.class, Forget.class, Delete.class);
    }

    @Command(
            name = "open",
            header = "Fence a job's earlier copies, checkpoint its inputs, and print where their new rows are.",
            footer = "tidewater job open web.enrich web.clicks --json")
    static final class Open extends ClientAction {
        @Parameters(
                index = "0",
                paramLabel = "JOB",
                description = "The job. Its namespace defaults to the first input's.")
        private String job;

        @Parameters(index = "1..*", arity = "0..*", paramLabel = "INPUT", description = "The tables that it reads.")
        private List<TableName> inputs = new ArrayList<>();

        @Override
        protected Exit run(Session session, Terminal terminal) {
            JobRun.Shown run = session.await(session.jobs().open(job, inputs)).shown();
            var text = new TextTable().row("INPUT", "SCAN", "SINCE");
            run.inputs().forEach((table, rows) -> text.row(table, rows.pinnedName(), rows.since()));
            return report(terminal, run, "Handle: " + run.handle() + (inputs.isEmpty() ? "" : "\n" + text));
        }
    }

    @Command(
            name = "commit",
            header = "Store staged parts in a job's outputs, and move its inputs on to the receipts of its opening.",
            footer =
                    "tidewater job commit web.enrich --no-rows --handle \"$(tidewater job open web.enrich web.clicks | awk 'NR == 1 {print $2}')\"")
    static final class Commit extends ClientAction {
        @Parameters(index = "0", paramLabel = "JOB", description = "The job.")
        private String job;

        @Parameters(
                index = "1..*",
                arity = "0..*",
                paramLabel = "TABLE=PART[,PART...]",
                description = "An output, and parts that `tidewater transaction stage` has staged there.")
        private List<String> outputs = new ArrayList<>();

        @Option(names = "--handle", required = true, paramLabel = "HANDLE", description = "From opening the job.")
        private String handle;

        @Option(names = "--no-rows", description = "Store no rows, only the inputs' positions.")
        private boolean noRows;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            if (noRows != outputs.isEmpty()) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "give either outputs, as TABLE=PART, or --no-rows to store only the positions");
            }
            var parts = new HashMap<TableName, List<Part>>();
            for (String output : outputs) {
                String[] sides = output.split("=", 2);
                if (sides.length < 2) {
                    throw new TidewaterException(
                            ErrorCode.BAD_REQUEST, "write each output as TABLE=PART, not as " + output);
                }
                parts.computeIfAbsent(TableName.parse(sides[0]), _ -> new ArrayList<>())
                        .addAll(Stream.of(sides[1].split(",", -1))
                                .map(Part::parse)
                                .toList());
            }
            var opened = JobHandle.parse(handle, job);
            long number = session.await(session.jobs().commit(opened, parts));
            return report(
                    terminal,
                    Map.of("commits", number),
                    "Committed job " + opened.job() + " to " + Words.counted(parts.size(), "table") + ", as commit "
                            + number + ".");
        }
    }

    @Command(
            name = "list",
            header = "List jobs, with how far each has read its inputs and what it has written.",
            footer = "tidewater job list web")
    static final class ListJobs extends ClientAction {
        @Parameters(arity = "0..1", paramLabel = "NAMESPACE", description = "Only this namespace's jobs.")
        private @Nullable String namespace;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            List<JobState> jobs = session.await(session.jobs().list(namespace));
            var text = new TextTable().row("JOB", "COMMITS", "TABLE", "STATE");
            for (JobState state : jobs) {
                BiConsumer<Object, String> row = (table, what) ->
                        text.row(state.job().toString(), Units.number(state.commits()), table.toString(), what);
                state.inputs().forEach(input -> row.accept(input.table(), "read to " + input.position()));
                state.outputs()
                        .forEach(output -> row.accept(
                                output.table(),
                                Words.counted(output.rows(), "row") + " written"
                                        + (output.finishing() ? ", finishing" : "")));
                if (state.problem() != null
                        || state.inputs().size() + state.outputs().size() == 0) {
                    row.accept("-", Objects.toString(state.problem(), "-"));
                }
            }
            return report(terminal, jobs, text.toString());
        }
    }

    @Command(
            name = "forget",
            header =
                    "Have a job forget one table: it reads that input from the start, or accepts that output as it is.",
            footer = "tidewater job forget web.enrich web.clicks --dry-run")
    static final class Forget extends ClientAction {
        @Parameters(index = "0", paramLabel = "JOB", description = FULL_NAME)
        private String job;

        @Parameters(index = "1", paramLabel = "TABLE", description = "One of its inputs or outputs.")
        private TableName table;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            JobState state = session.await(session.jobs().describe(JobName.parse(job)));
            if (!consent.given("have job " + job + " forget " + table, terminal, json())) {
                return Exit.DONE;
            }
            session.await(session.jobs().forget(state.job(), table));
            return report(terminal, Map.of("forgotten", table), "Job " + job + " has forgotten " + table + ".");
        }
    }

    @Command(
            name = "delete",
            header = "Forget a job, so that its next run reads every row. Its outputs keep their rows.",
            footer = "tidewater job delete web.enrich --dry-run")
    static final class Delete extends ClientAction {
        @Parameters(paramLabel = "JOB", description = FULL_NAME)
        private String job;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            JobState state = session.await(session.jobs().describe(JobName.parse(job)));
            if (!consent.given(
                    "delete job " + job + ", which has " + Words.counted(state.commits(), "commit"),
                    terminal,
                    json())) {
                return Exit.DONE;
            }
            session.await(session.jobs().forget(state.job(), null));
            return report(terminal, Map.of("deleted", job), "Deleted job " + job + ".");
        }
    }
}
