package io.tidewater.cli.command;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;

/** Ends a command with {@link Exit#NOT_FINISHED}. The message says what remains and how to carry on. */
public final class Unfinished extends TidewaterException {
    private static final long serialVersionUID = 1;

    public Unfinished(String message) {
        super(ErrorCode.UNAVAILABLE, message);
    }
}
