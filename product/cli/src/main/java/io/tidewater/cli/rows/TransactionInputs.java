package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that say where the rows of a part or a commit come from, and whether an input may have none. */
final class TransactionInputs {
    @Mixin
    private Producer producer;

    @Option(
            names = "--allow-empty",
            description = "Take an input that has no rows. Default: refuse one that may be a failed export.")
    private boolean allowEmpty;

    @Mixin
    private InputFlags flags;

    boolean hasCommand() {
        return producer.isGiven();
    }

    boolean allowsEmpty() {
        return allowEmpty;
    }

    AtomicLoad load(List<Path> files, Session session, Terminal terminal) throws IOException {
        var notes = new Notes(terminal);
        return new AtomicLoad(producer.orFiles(files, flags, terminal, notes), notes, session, terminal);
    }

    /** The definition to load in, with any columns that the table gains for these files. */
    TableDefinition prepare(TableDefinition known, List<Path> files, AtomicLoad load) throws IOException {
        var folders = new LoadedFolders(files, load.inputs(), flags);
        return GainedColumns.of(known, load.inputs(), folders, load.session(), load.notes());
    }

    /**
     * Judges an input that gave no row. A failed export leaves one, and the cursor would then pass rows that were never stored. A
     * header or a schema is enough to show that it was meant, unless the commit removes rows, which cannot be undone.
     */
    void checkEmpty(Input input, boolean replaces) {
        if (!allowEmpty && (replaces || !input.isEmptyOnPurpose())) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS,
                    input.title() + " has no rows, so its writer may have died, and this run changed nothing."
                            + " If it should have none, give --allow-empty");
        }
    }
}
