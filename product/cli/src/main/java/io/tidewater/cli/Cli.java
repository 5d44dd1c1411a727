package io.tidewater.cli;

import static java.util.Objects.requireNonNull;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Unfinished;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses a command line, runs the command, and turns whatever it throws into a message and an exit code. */
public final class Cli {
    private record Failure(ErrorCode code, String message, boolean retryable) {}

    private Cli() {}

    public static Exit run(Terminal terminal, String... arguments) {
        try {
            List<CommandLine> path =
                    Commands.parserFor(arguments).parseArgs(arguments).asCommandLineList();
            CommandLine chosen = path.getLast();
            if (path.stream().anyMatch(CommandLine::isVersionHelpRequested)) {
                terminal.print("tidewater " + Cli.class.getPackage().getImplementationVersion());
            } else if (path.stream().anyMatch(CommandLine::isUsageHelpRequested)) {
                terminal.print(help(chosen, terminal));
            } else if (chosen.getCommand() instanceof Action action) {
                return perform(action, terminal);
            } else {
                terminal.note(help(chosen, terminal));
                return Exit.BAD_USAGE;
            }
            return Exit.DONE;
        } catch (ParameterException e) {
            terminal.note("error: " + explain(e));
            return Exit.BAD_USAGE;
        }
    }

    private static Exit perform(Action action, Terminal terminal) {
        try {
            return action.run(terminal);
        } catch (ParameterException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            TidewaterException cause = causeOf(e);
            String message = String.valueOf(cause.getMessage());
            terminal.note(
                    action.json()
                            ? Terminal.toJson(new Failure(
                                    cause.code(), message, cause.code().retryable()))
                            : "error: " + message);
            if (action.debug()) {
                var trace = new StringWriter();
                e.printStackTrace(new PrintWriter(trace));
                terminal.note(trace.toString());
            }
            return cause instanceof Unfinished ? Exit.NOT_FINISHED : Exit.FAILED;
        }
    }

    private static TidewaterException causeOf(Exception thrown) {
        return switch (thrown) {
            case UncheckedIOException wrapper -> causeOf(requireNonNull(wrapper.getCause()));
            case NoSuchFileException e -> new TidewaterException(ErrorCode.BAD_REQUEST, "no such file: " + e.getFile());
            case AccessDeniedException e ->
                new TidewaterException(ErrorCode.BAD_REQUEST, "permission denied: " + e.getFile());
            case IOException e
            when e.getMessage() != null -> new TidewaterException(ErrorCode.INTERNAL, e.getMessage());
            default -> TidewaterException.from(thrown);
        };
    }

    private static String explain(ParameterException mistake) {
        String command = mistake.getCommandLine().getCommandSpec().qualifiedName();
        String message = String.valueOf(mistake.getMessage()).replaceFirst("^Error: ", "");
        if (mistake instanceof UnmatchedArgumentException unmatched) {
            String word = unmatched.getUnmatched().getFirst();
            // Where paths are optional, the parser reports one that it cannot convert as a word too many.
            String hint = word.isEmpty()
                    ? " That argument is empty, as an unset variable would be. For the working folder, write ."
                    : Commands.nearest(word, mistake.getCommandLine())
                            .map(meant -> " Did you mean \"" + meant + "\"?")
                            .orElse("");
            message = "`" + command + "` does not take \"" + word + "\"." + hint;
        }
        return message + "\nSee `" + command + " --help`.";
    }

    private static String help(CommandLine command, Terminal terminal) {
        return command.getUsageMessage(terminal.colours() ? Ansi.ON : Ansi.OFF).stripTrailing();
    }
}
