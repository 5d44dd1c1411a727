package io.tidewater.cli.checkpoint;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "seal",
        header = "Seal tables and print their tickets: the first step of a checkpoint.",
        footer = "tidewater seal web.clicks > ticket.json && tidewater checkpoint --resume ticket.json")
public final class SealCommand extends ClientAction {
    @Parameters(paramLabel = "TABLE", arity = "1..*", description = "The tables.")
    private List<TableName> tables;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        session.awaitEach(tables, session.checkpoints()::seal)
                .values()
                .forEach(ticket -> terminal.print(Terminal.toJson(ticket)));
        if (terminal.readerHasGone()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the output was closed before every ticket was read. Sealing again is safe.");
        }
        return Exit.DONE;
    }
}
