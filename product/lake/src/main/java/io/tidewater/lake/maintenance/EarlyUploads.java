package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.lake.merge.DataFileEncoder;
import java.util.concurrent.CompletableFuture;

/** Stores a round's files as they are made, since added columns can make them any number of times what it read. */
record EarlyUploads(DataFileEncoder encoder, Sink sink) {
    /** Less than this goes up with the round's other objects. */
    private static final long HELD_BYTES = 16 << 20;

    /** A failed upload must fail the round whatever its code, since it may be of an earlier file's rows. */
    CompletableFuture<Void> storeHeld() {
        return encoder.heldBytes() < HELD_BYTES
                ? Futures.done()
                : sink.store(encoder.take()).exceptionally(failure -> {
                    TidewaterException cause = TidewaterException.from(failure);
                    throw Renewal.isUnfit(cause)
                            ? new TidewaterException(ErrorCode.UNAVAILABLE, String.valueOf(cause.getMessage()), cause)
                            : cause;
                });
    }
}
