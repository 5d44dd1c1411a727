package io.tidewater.cli;

import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        header = "Print a script that completes commands and flags in bash and zsh.",
        footer = "source <(tidewater completion)")
final class CompletionCommand extends Action {
    @Override
    public Exit run(Terminal terminal) {
        String script = AutoComplete.bash("tidewater", Commands.parserFor());
        // picocli turns off bash's own completion of file names, and then offers none for append's file.
        terminal.print(script.replace("compopt +o default", "true"));
        return Exit.DONE;
    }
}
