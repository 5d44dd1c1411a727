package io.tidewater.cli.rows;

import io.tidewater.cli.terminal.Terminal;

/** A note that is printed if a block ends early, whether by an exception or by Ctrl-C. */
final class LastWord implements AutoCloseable {
    private final Runnable say;
    private final Thread onSignal;

    LastWord(Terminal terminal, String text) {
        say = () -> terminal.note(text);
        onSignal = new Thread(say);
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    /** The block has reached its end. False if the note was withdrawn before, or a signal is printing it. */
    boolean withdraw() {
        try {
            return Runtime.getRuntime().removeShutdownHook(onSignal);
        } catch (IllegalStateException _) {
            return false;
        }
    }

    @Override
    public void close() {
        if (withdraw()) {
            say.run();
        }
    }
}
