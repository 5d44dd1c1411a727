package io.tidewater.cli.command;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Option;

/** The flags of a destructive command, which names its target and defaults to no. */
public final class Consent {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask first.")
    private boolean yes;

    @Option(names = "--dry-run", description = "Say what would happen, and change nothing.")
    private boolean dryRun;

    public boolean isDryRun() {
        return dryRun;
    }

    /** Whether the deed will be neither shown nor asked about. */
    public boolean isGivenAlready() {
        return yes && !dryRun;
    }

    /** Whether to go on with {@code deed}, such as "drop a.b". False for a dry run; a refusal fails the command. */
    public boolean given(String deed, Terminal terminal, boolean json) throws IOException {
        if (dryRun) {
            terminal.print(json ? Terminal.toJson(Map.of("would", deed)) : "Would " + deed + ".");
            return false;
        }
        if (!yes && !terminal.confirm("Really " + deed + "?")) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "nothing was changed. To " + deed + ", add --yes.");
        }
        return true;
    }
}
