package io.tidewater.core.shard.deletion;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The object by which a trash list may delete. It guards against a bucket that is wound back with no {@code accept-loss}, which
 * takes the permit with it. A node can be paused for all of that, so having seen it counts only for a moment. Thread-safe.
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

    /**
     * Fails if the object has gone. A slow store must not stop deletion, so a second slow answer counts, but only if this node
     * has run all the while.
     */
    CompletableFuture<Void> confirm() {
        return lookUnlessFresh().thenCompose(_ -> lookUntilUnpaused());
    }

    private CompletableFuture<Void> lookUntilUnpaused() {
        long began = env.loop().nanoTime();
        if (isRecent(askedNanos)) {
            return Futures.done();
        }
        CompletableFuture<Void> look = lookUnlessFresh();
        return runsUntil(look, began).thenCompose(ran -> ran ? look : look.thenCompose(_ -> lookUntilUnpaused()));
    }

    /** Whether the loop has never stood still for a moment, from {@code ranNanos} until the request has ended. */
    private CompletableFuture<Boolean> runsUntil(CompletableFuture<Void> request, long ranNanos) {
        return Futures.anyOf(request, env.loop().sleep(MOMENT.dividedBy(4)))
                .handle((_, _) -> env.loop().nanoTime())
                .thenCompose(now -> {
                    boolean ended = request.isDone();
                    boolean ran = isRecent(ranNanos);
                    return ran && !ended ? runsUntil(request, now) : Futures.completed(ran);
                });
    }

    private boolean isRecent(long nanos) {
        return env.loop().nanoTime() - nanos < MOMENT.toNanos();
    }

    private CompletableFuture<Void> lookUnlessFresh() {
        long now = env.loop().nanoTime();
        if (isRecent(askedNanos)) {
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
