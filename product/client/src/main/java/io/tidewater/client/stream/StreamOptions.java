package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import java.util.Map;

/**
 * How a stream is written.
 *
 * @param epoch a number that rises with each attempt of a job, so that a zombie cannot reopen its successor's stream; 0
 *     for none
 * @param bufferBytes how much may wait for acknowledgement before appends block or are refused
 * @param cutsNanoseconds whether a time is cut to microseconds instead of being refused
 */
public record StreamOptions(long epoch, long bufferBytes, RejectedRows onRejected, boolean cutsNanoseconds) {
    /** Decides about a row that does not fit the table, on the appending thread and before its batch is sent. */
    @FunctionalInterface
    public interface RejectedRows {
        /** Refuses the whole batch. Nothing is ever skipped unless the application says so. */
        RejectedRows FAIL = (row, cause) -> {
            throw cause;
        };

        /**
         * Returning leaves the row out, and throwing refuses the batch. The row is empty if its values are too damaged
         * to be shown as Java objects.
         */
        void reject(Map<String, ?> row, BadRowException cause);
    }

    public StreamOptions {
        if (epoch < 0 || bufferBytes < 1) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "a stream needs an epoch of 0 or more, and a buffer");
        }
    }

    /** The buffer holds several seconds of a busy writer, which rides out a change of owner. */
    public static StreamOptions defaults() {
        return new StreamOptions(0, 64 << 20, RejectedRows.FAIL, false);
    }

    public StreamOptions withEpoch(long writerEpoch) {
        return new StreamOptions(writerEpoch, bufferBytes, onRejected, cutsNanoseconds);
    }

    public StreamOptions withBufferBytes(long bytes) {
        return new StreamOptions(epoch, bytes, onRejected, cutsNanoseconds);
    }

    public StreamOptions withOnRejected(RejectedRows handler) {
        return new StreamOptions(epoch, bufferBytes, handler, cutsNanoseconds);
    }

    public StreamOptions cutNanoseconds() {
        return new StreamOptions(epoch, bufferBytes, onRejected, true);
    }
}
