package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;

/** The owner must stop writing: the store has lost some of its log, or shows that the log has a later owner. */
public final class BrokenLog extends TidewaterException {
    private static final long serialVersionUID = 1;

    public BrokenLog(ErrorCode code, String message) {
        super(code, message);
    }
}
