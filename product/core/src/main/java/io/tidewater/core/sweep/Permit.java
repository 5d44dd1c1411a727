package io.tidewater.core.sweep;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The object by which a trash list may delete, and which a restore or an accepted loss removes. A node can be paused for the
 * whole of such a recovery, so having seen the object counts only for a moment. Thread-safe.
 */
final class Permit {
    private static final Duration MOMENT = Duration.ofSeconds(1);

    private final Environment env;
    private final String key;
    private volatile long askedNanos;

    /** Comes before the reading that first finds the object. */
    Permit(Environment env, String key) {
        this.env = env;
        this.key = key;
        this.askedNanos = env.loop().nanoTime();
    }

    /** Fails if the object has gone. A slow answer may hide a pause, but two are a slow store, which must not stop deletion. */
    CompletableFuture<Void> confirm() {
        return lookUnlessFresh().thenCompose(_ -> lookUnlessFresh());
    }

    private CompletableFuture<Void> lookUnlessFresh() {
        long now = env.loop().nanoTime();
        if (now - askedNanos < MOMENT.toNanos()) {
            return Futures.done();
        }
        return env.store().peek(key, 0, 1).thenAccept(found -> {
            if (found.isEmpty()) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, key + " was removed while its trash was emptied");
            }
            askedNanos = now;
        });
    }
}
