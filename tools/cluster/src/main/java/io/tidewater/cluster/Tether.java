package io.tidewater.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts processes that cannot outlive this one, however it ends.
 *
 * <p>Each gets a watchdog: a shell that reads a pipe from this process, and kills the child if the pipe closes without
 * a word. The child cannot watch the pipe itself, because it may be frozen at the time.
 */
public final class Tether {
    /** Ctrl-C reaches the whole process group, and only the parent knows in which order its children should stop. */
    private static final String GATE = "trap '' INT; read -r _ && exec \"$@\"";

    private static final String WATCHDOG = "trap '' INT TERM HUP; read -r _ || kill -KILL \"$1\"";

    private Tether() {}

    /** Like {@link ProcessBuilder#start}, for a builder whose standard input is left as a pipe. */
    public static Process start(ProcessBuilder builder) throws IOException {
        List<String> command = builder.command();
        var gated = new ArrayList<>(List.of("sh", "-c", GATE, "tidewater-gate"));
        gated.addAll(command);
        Process child = builder.command(gated).start();
        builder.command(command);

        Process watchdog = new ProcessBuilder("sh", "-c", WATCHDOG, "tidewater-watchdog", Long.toString(child.pid()))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        child.onExit().thenRun(() -> sendLine(watchdog));
        sendLine(child);
        return child;
    }

    private static void sendLine(Process process) {
        try {
            OutputStream input = process.getOutputStream();
            input.write('\n');
            input.flush();
        } catch (IOException _) {
            // It has exited already, so it needs no telling.
        }
    }
}
