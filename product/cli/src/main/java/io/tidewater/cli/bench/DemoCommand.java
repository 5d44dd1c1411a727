package io.tidewater.cli.bench;

import static java.util.Objects.requireNonNull;

import io.tidewater.api.text.Words;
import io.tidewater.bench.Bench;
import io.tidewater.bench.BenchOptions;
import io.tidewater.bench.report.Report;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        header = "See it work: ingest, a burst of checkpoints while a node is killed, and a check of every row.",
        description = "It takes about a minute, and leaves nothing behind.",
        footer = "tidewater demo")
public final class DemoCommand extends Action {
    private static final String PLAN = """
            Three nodes will run over a stand-in for S3 that has S3's delays. Ingest jobs append to many tables.
            Midway, batch jobs all checkpoint at once, and the node that owns the busiest table is killed.
            Afterwards every table and every receipt is read back.
            """;

    @Override
    public Exit run(Terminal terminal) throws IOException {
        terminal.note(PLAN);
        Report report = Bench.run(BenchOptions.builder(workload()).nodeCores(0).build(), terminal::note);
        report(terminal, report, story(report));
        return report.passed() ? Exit.DONE : Exit.FAILED;
    }

    private static Path workload() throws IOException {
        Path file = Files.createTempFile("tidewater-demo", ".json");
        file.toFile().deleteOnExit();
        try (InputStream builtIn = requireNonNull(DemoCommand.class.getResourceAsStream("small.json"))) {
            Files.copy(builtIn, file, StandardCopyOption.REPLACE_EXISTING);
        }
        return file;
    }

    private static String story(Report report) {
        TextTable facts = new TextTable()
                .row(
                        "rows acknowledged",
                        Units.number(report.rowsAcknowledged()) + " in "
                                + Words.counted(report.checks().tables(), "table"))
                .row(
                        "lost, doubled, wrong",
                        report.rowsLost() + ", " + report.rowsDuplicated() + ", " + report.rowsWrong())
                .row("checkpoints", checkpoints(report))
                .row(
                        "checkpoint wait",
                        spread(
                                report.checkpointMs().p50(),
                                report.checkpointMs().p99()))
                .row(
                        "append wait",
                        spread(report.appendMs().p50(), report.appendMs().p99()));
        String verdict = report.passed()
                ? "Every acknowledged row was found exactly once, and every receipt kept its promise.\n"
                        + "For a cluster of your own, run `tidewater dev`."
                : "THE DEMO FAILED\n" + String.join("\n", report.problems());
        return "\n" + facts + "\n\n" + verdict;
    }

    private static String checkpoints(Report report) {
        long retried = report.replacementMs().count();
        return "%d finished, %d of them after their first client vanished; %d false"
                .formatted(report.checkpointMs().count() + retried, retried, report.falseCheckpoints());
    }

    private static String spread(double medianMillis, double p99Millis) {
        return "median " + Units.duration(Duration.ofMillis(Math.round(medianMillis))) + ", p99 "
                + Units.duration(Duration.ofMillis(Math.round(p99Millis)));
    }
}
