package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Runs the program that produces a load's rows. In a shell's pipe, the load cannot tell a producer that died from one that
 * finished. Here it sees the exit status before it stores anything.
 */
final class Producer {
    @Option(
            names = "--command",
            paramLabel = "COMMAND",
            description =
                    "Load what this shell command prints, in place of files, and only if it exits with 0. Needs --format.")
    private @Nullable String command;

    boolean isGiven() {
        return command != null;
    }

    List<String> asWords() {
        return InputFlags.wordsOf("--command", command).toList();
    }

    /** The command's output if there is a command, and otherwise the files. */
    List<Input> orFiles(List<Path> files, InputFlags flags, Terminal terminal, Notes notes) throws IOException {
        if (command == null) {
            return Input.allOf(files, flags, terminal, notes);
        }
        if (!files.isEmpty() || !flags.saysFormat()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "give --command in place of files, and with --format csv, jsonl, parquet or arrow");
        }
        return List.of(new Input("the command's output", run(command), false, flags, terminal, notes));
    }

    private static Path run(String command) throws IOException {
        Path output = Files.createTempFile("tidewater-input", "");
        output.toFile().deleteOnExit();
        Process process = new ProcessBuilder("bash", "-e", "-o", "pipefail", "-c", command)
                .redirectInput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        // The rows are copied here, since a producer may not notice that its disk is full.
        try (InputStream rows = process.getInputStream();
                OutputStream out = Files.newOutputStream(output)) {
            rows.transferTo(out);
            int status = process.waitFor();
            if (status != 0) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        "the command exited with " + status + ", so this run stored none of its rows");
            }
            return output;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("stopped while waiting for the command");
        } finally {
            process.destroy();
        }
    }
}
