package io.tidewater.store;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** The reply of a {@link Bucket} that can tell how its request is getting on, so that slow is not taken for lost. */
public final class Transfer<T> extends CompletableFuture<T> {
    /** May be read on any thread. */
    public interface Progress {
        /** Since a byte of the request last went or of its answer last came, or since the request was made. */
        Duration quietFor();

        /** The size that the answer has announced, or 0. */
        long announcedBytes();
    }

    private final Progress progress;

    public Transfer(Progress progress) {
        this.progress = progress;
    }

    /** Every hedge cancels one attempt, and nobody reads where. So this spares the stack trace. */
    @Override
    public boolean cancel(boolean mayInterrupt) {
        return (!isDone() && completeExceptionally(new Abandoned())) || isCancelled();
    }

    private static final class Abandoned extends CancellationException {
        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    public Progress progress() {
        return progress;
    }
}
