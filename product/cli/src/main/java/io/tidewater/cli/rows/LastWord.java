package io.tidewater.cli.rows;

import io.tidewater.cli.terminal.Terminal;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A note that is printed if a block ends early, whether by an exception or by a signal. Once a signal has taken the note,
 * the block goes no further than its next call here, so it cannot make the note untrue.
 */
final class LastWord implements AutoCloseable {
    private final Terminal terminal;
    private final Thread onSignal = new Thread(this::signalled);
    private final String ifUnset;
    private @Nullable Supplier<String> note;
    private boolean withdrawn;
    private boolean signalled;

    /** @param ifUnset what a signal prints until there is a note. An error then speaks for itself. */
    LastWord(Terminal terminal, String ifUnset) {
        this.terminal = terminal;
        this.ifUnset = ifUnset;
        try {
            Runtime.getRuntime().addShutdownHook(onSignal);
        } catch (IllegalStateException _) {
            awaitHalt();
        }
    }

    void set(Supplier<String> newNote) {
        unlessSignalled(() -> note = newNote);
    }

    /** The block has reached its end. */
    void withdraw() {
        unlessSignalled(() -> withdrawn = true);
    }

    @Override
    public void close() {
        unlessSignalled(() -> {
            if (!withdrawn && note != null) {
                terminal.note(note.get());
            }
            withdrawn = true;
        });
        try {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        } catch (IllegalStateException _) {
            awaitHalt();
        }
    }

    private synchronized void signalled() {
        signalled = true;
        if (!withdrawn) {
            terminal.note(note == null ? ifUnset : note.get());
        }
    }

    private void unlessSignalled(Runnable step) {
        synchronized (this) {
            if (!signalled) {
                step.run();
                return;
            }
        }
        awaitHalt();
    }

    private static void awaitHalt() {
        while (true) {
            LockSupport.park();
        }
    }
}
