package io.tidewater.cli.rehearsal;

import io.tidewater.cli.Cli;
import io.tidewater.cli.Main;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;

/** Everyday commands, run in this JVM against the cluster that the environment names. */
public final class CommandRehearsal {
    private static final String TABLE = "rehearsal.rows";

    private final Path dir;
    private final Map<String, String> environment;

    CommandRehearsal(Path dir, Map<String, String> environment) {
        this.dir = dir;
        this.environment = environment;
    }

    /** Takes a scratch folder, and the URL and certificate of a {@link TlsDoorman}. It exits as a command does. */
    public static void main(String[] arguments) throws IOException {
        var rehearsal = new CommandRehearsal(Path.of(arguments[0]), System.getenv());
        rehearsal.play();
        rehearsal.expect(Exit.FAILED, "table", "list", "--url", arguments[1], "--ca-file", arguments[2]);
        Main.main(new String[] {"--version"});
    }

    void play() throws IOException {
        String csv = write("rows.csv", "id,name,price,at\n1,tea,2.5,2030-01-01T00:00:00Z\n2,,,\n");
        String jsonl = write("rows.jsonl", "{\"id\": 3, \"name\": \"milk\"}\n");
        run("--help");
        run("table", "create", TABLE, "--like", csv);
        run("table", "add-column", TABLE, "tags list<string>");
        run("append", TABLE, csv, "--stream", "first");
        run("append", TABLE, jsonl);
        run("scan", TABLE, "--where", "id > 1", "--format", "csv");
        for (String format : List.of("parquet", "arrow")) {
            Path file = dir.resolve("rows." + format);
            Files.write(file, run("scan", TABLE, "--format", format));
            run("append", TABLE, file.toString());
        }
        run("seal", TABLE);
        run("compact", TABLE);
        run("checkpoint", TABLE, "--timeout", "1m");
        run("scan", TABLE, "--count");
        for (String words : List.of(
                "table list",
                "table describe T",
                "stream list T",
                "checkpoint T",
                "scan T",
                "manifest T",
                "shard list")) {
            run(words.replace("T", TABLE).split(" "));
            run((words.replace("T", TABLE) + " --json").split(" "));
        }
        // On a busy machine the cluster may rightly be called unhealthy, which trains the cache just as well.
        for (String words : List.of("status", "status --json", "status T", "status T --json")) {
            exitOf(OutputStream.nullOutputStream(), words.replace("T", TABLE).split(" "));
        }
        expect(Exit.FAILED, "scan", TABLE + "s");
        run("table", "drop", TABLE, "--yes");
    }

    private String write(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text).toString();
    }

    private byte[] run(String... arguments) {
        return expect(Exit.DONE, arguments);
    }

    private byte[] expect(Exit exit, String... arguments) {
        var out = new ByteArrayOutputStream();
        if (exitOf(out, arguments) != exit) {
            throw new IllegalStateException("failed: tidewater " + String.join(" ", arguments));
        }
        return out.toByteArray();
    }

    private Exit exitOf(OutputStream out, String... arguments) {
        var terminal = new Terminal(
                InputStream.nullInputStream(),
                out,
                System.err,
                environment,
                Clock.systemUTC(),
                new Terminal.Watched(false, false));
        return Cli.run(terminal, arguments);
    }
}
