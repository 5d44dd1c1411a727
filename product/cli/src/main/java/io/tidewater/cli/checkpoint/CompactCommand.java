package io.tidewater.cli.checkpoint;

import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "compact",
        header = "Join the small files of each of a table's partitions.",
        description =
                "Without --wait, a table that has just been sealed only has its sealed rows merged: the second step of a checkpoint.",
        footer = {"tidewater compact web.clicks --wait", "tidewater compact web.clicks"})
public final class CompactCommand extends ClientAction {
    private record Line(TableName table, List<Reply.Progress> tablets) {}

    private record Compacted(TableName table, long files, long bytes) {}

    @Parameters(paramLabel = "TABLE", arity = "1..*", description = "The tables.")
    private List<TableName> tables;

    @Option(names = "--wait", description = "Take a checkpoint first, and wait until the files are joined.")
    private boolean wait;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        if (wait) {
            session.awaitEach(
                            tables,
                            table -> session.checkpoints()
                                    .compactFully(table)
                                    .thenCompose(_ -> session.tables().stats(table)))
                    .forEach((table, stats) -> report(
                            terminal,
                            new Compacted(table, stats.files(), stats.bytes()),
                            table + " has " + Words.counted(stats.files(), "file") + ", of " + Units.size(stats.bytes())
                                    + "."));
            return Exit.DONE;
        }
        session.awaitEach(tables, session.checkpoints()::compact)
                .forEach((table, tablets) -> report(
                        terminal,
                        new Line(table, tablets),
                        IntStream.range(0, tablets.size())
                                .mapToObj(i -> table + " tablet " + i + ": " + describe(tablets.get(i)))
                                .collect(Collectors.joining("\n"))));
        return Exit.DONE;
    }

    private static String describe(Reply.Progress progress) {
        return progress.state() == Reply.Progress.State.DONE
                ? "no sealed generation is left to merge"
                : Waits.describe(progress);
    }
}
