package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Environment;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.store.MissingObjectException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stores a log's objects, and notices when the store has lost earlier ones, as a bucket does that is restored under
 * running nodes. Put-if-absent cannot: the next position is free either way. A write that comes a second or more after
 * the last check reads back a byte of the log beside it. One write at a time.
 */
final class Continuity {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** An object that was stored is gone, and no snapshot has taken its place. */
    static final class Broken extends TidewaterException {
        private static final long serialVersionUID = 1;

        Broken(String key) {
            super(ErrorCode.CORRUPT, "the store has lost " + key + ", which it had taken");
        }
    }

    private final Environment env;
    private final ShardId shard;
    private volatile long checkedNanos;

    /** Stored before the last check began. A later object proves nothing, since it may have been written after a loss. */
    private volatile long anchor;

    Continuity(Environment env, ShardId shard, long position) {
        this.env = env;
        this.shard = shard;
        this.checkedNanos = env.loop().nanoTime();
        this.anchor = position;
    }

    /** Like {@link ObjectStore#create}, and fails as {@link Broken} if the object would not follow on. */
    CompletableFuture<Optional<byte[]>> create(long position, byte[] bytes) {
        CompletableFuture<Optional<byte[]>> created = env.store().create(Keys.log(shard, position), bytes);
        CompletableFuture<?> beside = checkIfOlderThan(INTERVAL, position - 1);
        // A write that was slow may have waited out the very outage in which the bucket was put back.
        return created.thenCompose(rival -> rival.isPresent()
                ? created
                : beside.thenCompose(_ -> checkIfOlderThan(INTERVAL.multipliedBy(2), position - 1))
                        .thenApply(_ -> rival));
    }

    private CompletableFuture<?> checkIfOlderThan(Duration age, long last) {
        long now = env.loop().nanoTime();
        if (now - checkedNanos < age.toNanos()) {
            return Futures.done();
        }
        CompletableFuture<?> checked =
                anchor == last ? check(last) : CompletableFuture.allOf(check(anchor), check(last));
        checkedNanos = now;
        anchor = last;
        return checked;
    }

    /** Only a loss counts. A read that fails or is slow must not hold up a log that can be written. */
    private CompletableFuture<Void> check(long position) {
        String key = Keys.log(shard, position);
        CompletableFuture<Boolean> lost = env.store()
                .getRange(key, 0, 1)
                .thenApply(_ -> false)
                .exceptionallyCompose(failure -> TidewaterException.from(failure) instanceof MissingObjectException
                        ? env.store()
                                .list(Keys.snapshotsOf(shard), Keys.snapshot(shard, position), 1)
                                .thenApply(List::isEmpty)
                        : CompletableFuture.completedFuture(false));
        return env.loop().cancelAfter(INTERVAL, lost).exceptionally(_ -> false).thenAccept(gone -> {
            if (gone) {
                throw new Broken(key);
            }
        });
    }
}
