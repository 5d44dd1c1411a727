package io.tidewater.cli.command;

import io.tidewater.cli.terminal.Terminal;
import io.tidewater.server.settings.ServerSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Secrets come from a file or a variable, because anyone on the machine can read a command line. */
public final class Secrets {
    private Secrets() {}

    /** The file's text if a file was named, and otherwise the variable's value. */
    public static @Nullable String read(@Nullable Path file, String variable, Terminal terminal) {
        return file != null
                ? ServerSettings.readText(file).strip()
                : terminal.variable(variable).map(String::strip).orElse(null);
    }
}
