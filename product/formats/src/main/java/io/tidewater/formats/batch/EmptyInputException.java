package io.tidewater.formats.batch;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;

/** The input has neither rows nor columns. That is a mistake in a file on its own, and usual in a part of many. */
public final class EmptyInputException extends TidewaterException {
    private static final long serialVersionUID = 1;

    public EmptyInputException(String lacking) {
        super(ErrorCode.BAD_ROWS, "the input is empty: it has not even " + lacking);
    }
}
