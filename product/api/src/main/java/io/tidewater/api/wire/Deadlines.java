package io.tidewater.api.wire;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;

/** How long a node holds a call. Past that the caller gets a retry signal, whatever the call is waiting for. */
public final class Deadlines {
    /** As long as a node retries one request to the store, so that a shard that is merely slow still answers. */
    public static final Duration CALL = Duration.ofSeconds(30);

    private Deadlines() {}

    /** How long the call itself asks to be held, which comes on top. */
    public static long waitMillis(Call<?> call) {
        if (call instanceof Call.Watch watch) {
            return watch.waitMillis();
        }
        if (call instanceof Call.Compact compact && compact.waitMillis() != null) {
            return compact.waitMillis();
        }
        if (call instanceof Call.DeleteRows delete) {
            return delete.waitMillis();
        }
        return call instanceof Call.GetRoutes routes ? routes.waitMillis() : 0;
    }

    public static TidewaterException missed() {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE, "the call was not ready in time and its outcome is unknown: send it again");
    }
}
