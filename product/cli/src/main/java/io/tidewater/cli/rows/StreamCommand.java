package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Groups the commands about streams. */
@Command(name = "stream", header = "List and delete a table's streams.", footer = "tidewater stream list web.clicks")
public final class StreamCommand implements Group {
    @Override
    public List<Class<?>> members() {
        return List.of(ListStreams.class, Delete.class);
    }

    @Command(
            name = "list",
            header = "List a table's streams, with their offsets and cursors.",
            footer = "tidewater stream list web.clicks")
    static final class ListStreams extends ClientAction {
        private record Line(
                String stream,
                long nextOffset,
                long epoch,
                @Nullable String cursor) {}

        @Parameters(paramLabel = "TABLE", description = "The table.")
        private TableName table;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            List<Line> lines = session.await(table, session.streams().list(table)).stream()
                    .map(state -> new Line(state.name(), state.nextOffset(), state.epoch(), state.cursor()))
                    .toList();
            var text = new TextTable().row("STREAM", "NEXT OFFSET", "EPOCH", "CURSOR");
            for (Line line : lines) {
                text.row(
                        line.stream(),
                        Units.number(line.nextOffset()),
                        line.epoch(),
                        Objects.toString(line.cursor(), "-"));
            }
            return report(terminal, lines, text.toString());
        }
    }

    @Command(
            name = "delete",
            header = "Forget a stream's offset and cursor, and fence its writer. Its rows stay.",
            footer = "tidewater stream delete web.clicks first-load --dry-run")
    static final class Delete extends ClientAction {
        @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
        private TableName table;

        @Parameters(index = "1", paramLabel = "STREAM", description = "The stream's name.")
        private String stream;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            StreamState state = session.await(table, session.streams().list(table)).stream()
                    .filter(each -> each.name().equals(stream))
                    .findAny()
                    .orElseThrow(() -> new TidewaterException(
                            ErrorCode.NO_SUCH_STREAM,
                            table + " has no stream \"" + stream + "\". See `tidewater stream list " + table + "`."));
            String deed = "delete stream \"%s\" of %s, which is at offset %s"
                    .formatted(stream, table, Units.number(state.nextOffset()));
            if (!consent.given(deed, terminal, json())) {
                return Exit.DONE;
            }
            session.await(session.streams().delete(table, stream));
            return report(terminal, Map.of("deleted", stream), "Deleted stream \"" + stream + "\".");
        }
    }
}
