package io.tidewater.cli.command;

/** How a command ended. On SIGINT the JVM itself exits with 130. */
public enum Exit {
    DONE(0),
    FAILED(1),
    BAD_USAGE(2),
    /** Not finished yet, and safe to run again. */
    NOT_FINISHED(75);

    private final int status;

    Exit(int status) {
        this.status = status;
    }

    public int status() {
        return status;
    }
}
