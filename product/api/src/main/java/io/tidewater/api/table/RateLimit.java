package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import org.jspecify.annotations.Nullable;

/** The most that all of a namespace's writers together may store in a second. Bytes are counted before compression. */
public record RateLimit(
        @Nullable Long rowsPerSecond, @Nullable Long bytesPerSecond) {

    public RateLimit {
        if ((rowsPerSecond == null && bytesPerSecond == null)
                || (rowsPerSecond != null && rowsPerSecond < 1)
                || (bytesPerSecond != null && bytesPerSecond < 1)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "a limit needs rows a second, bytes a second or both, and each must be at least 1");
        }
    }

    /** How much of the namespace's time these rows use up. */
    public long nanosFor(long rows, long bytes) {
        return (long) Math.max(
                rowsPerSecond == null ? 0 : rows * 1e9 / rowsPerSecond,
                bytesPerSecond == null ? 0 : bytes * 1e9 / bytesPerSecond);
    }
}
