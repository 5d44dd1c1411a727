package io.tidewater.cli.checkpoint;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "compact",
        header = "Queue passes over tables' sealed generations, without waiting: the second step of a checkpoint.",
        footer = "tidewater compact web.clicks")
public final class CompactCommand extends ClientAction {
    private record Line(TableName table, List<Reply.Progress> tablets) {}

    @Parameters(paramLabel = "TABLE", arity = "1..*", description = "The tables.")
    private List<TableName> tables;

    @Override
    protected Exit run(Session session, Terminal terminal) {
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
