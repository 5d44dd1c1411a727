package io.tidewater.cli.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.wire.Call;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "give-up-file",
        header = "Remove a damaged or missing data file from a table, with all of its rows. It cannot be undone.",
        description = "Use it only if the file cannot be put back. It refuses a file that passes its checksum.",
        footer = "tidewater table give-up-file web.clicks objects/tables/KEY.parquet --dry-run")
public final class GiveUpFileCommand extends ClientAction {
    private record GivenUp(TableName table, String file, long rows, String goneBy) {}

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(index = "1", paramLabel = "FILE", description = "The file's key, as an error names it, or its URL.")
    private String file;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        String column = Lexer.quoteName(session.await(table, session.tables().describe(table))
                .definition()
                .schema()
                .names()
                .getFirst());
        String deed = "give up every row of " + table + " that is in " + file;
        if (!consent.given(deed, terminal, json())) {
            return Exit.DONE;
        }
        String noRow = column + " is null and " + column + " is not null";
        Call.DeleteRows begun = session.await(table, session.deletes().begin(table, noRow));
        Deletion done = session.await(table, session.deletes().finish(begun.givingUp(file), _ -> {}));
        if (done.rows() == 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, table + " has no data file " + file + ", so nothing was given up");
        }
        String goneBy = Units.instant(done.goneByMillis());
        return report(
                terminal,
                new GivenUp(table, file, done.rows(), goneBy),
                "Gave up " + Words.counted(done.rows(), "row") + " of " + table + ". The file leaves the bucket by "
                        + goneBy + ".");
    }
}
