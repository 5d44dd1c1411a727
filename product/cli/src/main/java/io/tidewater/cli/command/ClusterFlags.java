package io.tidewater.cli.command;

import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.Tidewater;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a client command finds the cluster and proves who it is. */
public final class ClusterFlags {
    @Option(
            names = "--url",
            order = 90,
            paramLabel = "URL",
            description = "Any nodes, separated by commas. Or set TIDEWATER_URL. Default: http://127.0.0.1:7400.")
    private @Nullable String url;

    @Option(
            names = "--token-file",
            order = 91,
            paramLabel = "FILE",
            description = "Holds the token. Or set TIDEWATER_TOKEN_FILE, or TIDEWATER_TOKEN to the token itself.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            order = 92,
            paramLabel = "FILE",
            description = "PEM certificates to trust for https. Or set TIDEWATER_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--zone",
            order = 93,
            paramLabel = "NAME",
            description = "This machine's availability zone, so that rows go to a node in it. Or set TIDEWATER_ZONE.")
    private @Nullable String zone;

    public String url(Terminal terminal) {
        return url != null ? url : terminal.variable("TIDEWATER_URL").orElse("http://127.0.0.1:7400");
    }

    /** A client that has the flag's token, or else the variables'. It follows changes to a token file. */
    Tidewater.Builder clientBuilder(Terminal terminal) {
        Tidewater.Builder client = Tidewater.builder(url(terminal))
                .zone(zone != null ? zone : terminal.variable("TIDEWATER_ZONE").orElse(null));
        Path file = path(tokenFile, "TIDEWATER_TOKEN_FILE", terminal);
        return file == null ? client.token(token(null, terminal)) : client.tokenFile(file);
    }

    /** The flag's token, or else the variables'. */
    public static @Nullable String token(@Nullable Path flag, Terminal terminal) {
        return Secrets.read(path(flag, "TIDEWATER_TOKEN_FILE", terminal), "TIDEWATER_TOKEN", terminal);
    }

    @Nullable
    Path caFile(Terminal terminal) {
        return caFile(caFile, terminal);
    }

    public static @Nullable Path caFile(@Nullable Path flag, Terminal terminal) {
        return path(flag, "TIDEWATER_CA_FILE", terminal);
    }

    /** A command that reaches this same cluster when it is pasted into the shell that ran this one. */
    public String commandLine(Object... words) {
        var line = new StringBuilder("tidewater");
        for (Object word : words) {
            line.append(' ').append(quote(word.toString()));
        }
        append(line, "--url", url);
        append(line, "--token-file", tokenFile);
        append(line, "--ca-file", caFile);
        append(line, "--zone", zone);
        return line.toString();
    }

    private static void append(StringBuilder line, String flag, @Nullable Object value) {
        if (value != null) {
            line.append(' ').append(flag).append(' ').append(quote(value.toString()));
        }
    }

    /** The word as a shell must be given it. */
    public static String quote(String word) {
        return word.matches("[\\w.,:/=@+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    private static @Nullable Path path(@Nullable Path flag, String variable, Terminal terminal) {
        return flag != null ? flag : terminal.variable(variable).map(Path::of).orElse(null);
    }
}
