package io.tidewater.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidewater.api.wire.Wire;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Map;
import java.util.Optional;

/** What a command sees of the world around it. Results go to standard output, and all else to standard error. */
public final class Terminal {
    private static final String ERASE_LINE = "\r\033[K";

    /** Which streams a person is watching. */
    public record Watched(boolean out, boolean err) {}

    /** Whoever was reading standard output has gone, as {@code head} does. */
    public static final class Closed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final InputStream in;
    private final Output out;
    private final PrintStream err;
    private final Map<String, String> environment;
    private final Clock clock;
    private final Watched watched;
    private boolean showingProgress;

    public Terminal(
            InputStream in,
            OutputStream out,
            OutputStream err,
            Map<String, String> environment,
            Clock clock,
            Watched watched) {
        this.in = in;
        this.out = new Output(out);
        this.err = new PrintStream(err, true, UTF_8);
        this.environment = environment;
        this.clock = clock;
        this.watched = watched;
    }

    /** The launcher says which streams are terminals. */
    public static Terminal ofThisProcess() {
        return new Terminal(
                System.in,
                new FileOutputStream(FileDescriptor.out),
                new FileOutputStream(FileDescriptor.err),
                System.getenv(),
                Clock.systemUTC(),
                new Watched(
                        Boolean.getBoolean("tidewater.stdoutIsTerminal"),
                        Boolean.getBoolean("tidewater.stderrIsTerminal")));
    }

    public static String toJson(Object value) {
        try {
            return Wire.JSON.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public InputStream in() {
        return in;
    }

    /** Whether a shell has put a file there, as for {@code < rows.csv}, so that no producer can have died. */
    @SuppressWarnings("ReferenceEquality")
    public boolean inIsAFile() {
        return in == System.in && Files.isRegularFile(Path.of("/dev/stdin"));
    }

    /** For a command whose whole work is its output. Unbuffered. A write throws {@link Closed} once nobody reads. */
    public OutputStream out() {
        return out;
    }

    /** Whether something that was printed found nobody to read it. */
    public boolean readerHasGone() {
        return out.readerHasGone();
    }

    public Map<String, String> environment() {
        return environment;
    }

    public Optional<String> variable(String name) {
        return Optional.ofNullable(environment.get(name)).filter(value -> !value.isBlank());
    }

    public Clock clock() {
        return clock;
    }

    public Watched watched() {
        return watched;
    }

    public boolean colours() {
        return watched.out() && variable("NO_COLOR").isEmpty();
    }

    /** One or more lines of the result. They are dropped if nobody reads, so that the command still reaches its verdict. */
    public void print(String text) {
        // The write is outside the lock: it blocks while a reader is slow, and a signal's last note must not wait for
        // it.
        eraseProgress();
        try {
            out.write((text + "\n").getBytes(UTF_8));
        } catch (Closed _) {
            // A command to which this matters asks readerHasGone().
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One or more lines for whoever runs the command. */
    public synchronized void note(String text) {
        eraseProgress();
        err.println(text);
    }

    /** A line that the next one replaces, shown only to a person. */
    public synchronized void progress(String line) {
        if (watched.err()) {
            // Wrapping is off meanwhile, because only the last row of a wrapped line could be erased.
            err.print(ERASE_LINE + "\033[?7l" + line + "\033[?7h");
            showingProgress = true;
        }
    }

    /** Asks a person a question whose default is no. Without a person, the answer is no. */
    public boolean confirm(String question) throws IOException {
        if (!watched.err()) {
            return false;
        }
        err.print(question + " [y/N] ");
        String answer = new BufferedReader(new InputStreamReader(in, UTF_8)).readLine();
        return answer != null && answer.strip().matches("(?i)y|yes");
    }

    private synchronized void eraseProgress() {
        if (showingProgress) {
            err.print(ERASE_LINE);
            showingProgress = false;
        }
    }
}
