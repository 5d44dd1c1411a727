package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Environment;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.manifest.Needs;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Stores a log's objects, and notices when the store has lost earlier ones, as a bucket does that is restored under
 * running nodes. Put-if-absent cannot: the next position is free either way. So each write reads back a byte of the two
 * objects before it, of which the later may itself have landed just after the loss. One write at a time.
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

    /** The claim. What lies before it was seen by the replay. */
    private final long first;

    /** A restore that takes a while deletes what it listed at its start, which by its end is well behind the log's. */
    private volatile long anchor;

    private volatile long anchoredNanos;

    Continuity(Environment env, ShardId shard, long position) {
        this.env = env;
        this.shard = shard;
        this.first = position;
        this.anchor = position;
        this.anchoredNanos = env.loop().nanoTime();
    }

    /**
     * Like {@link ObjectStore#create}, and fails as {@link Broken} if the object would not follow on. A read that fails
     * fails the write too, which can be repeated.
     */
    CompletableFuture<Optional<byte[]>> create(long position, byte[] bytes) {
        long began = env.loop().nanoTime();
        CompletableFuture<Optional<byte[]>> created = env.store().create(Keys.log(shard, position), bytes);
        CompletableFuture<?> beside = checkBefore(position);
        // A write that was slow may have waited out the very outage in which the bucket was put back.
        return created.thenCompose(rival -> rival.isPresent()
                ? created
                : beside.thenCompose(_ -> isLongAgo(began) ? checkBefore(position) : Futures.done())
                        .thenApply(_ -> rival));
    }

    private CompletableFuture<Void> checkBefore(long position) {
        long last = position - 1;
        boolean due = isLongAgo(anchoredNanos);
        CompletableFuture<?> checked =
                CompletableFuture.allOf(LongStream.of(last, Math.max(first, last - 1), due ? anchor : last)
                        .distinct()
                        .mapToObj(earlier -> check(earlier, last))
                        .toArray(CompletableFuture[]::new));
        return checked.thenRun(() -> {
            if (due) {
                anchor = last;
                anchoredNanos = env.loop().nanoTime();
            }
        });
    }

    private boolean isLongAgo(long nanos) {
        return env.loop().nanoTime() - nanos >= INTERVAL.toNanos();
    }

    /** A trim explains a missing object, but a snapshot beyond the log's end is not this owner's. */
    private CompletableFuture<Void> check(long position, long last) {
        String key = Keys.log(shard, position);
        return Needs.isMissing(env.store(), key)
                .thenCompose(missing -> !missing
                        ? Futures.done()
                        : env.store()
                                .list(Keys.snapshotsOf(shard), Keys.snapshot(shard, position), 1)
                                .thenAccept(later -> {
                                    if (later.isEmpty() || Keys.numberIn(later.getFirst()) > last) {
                                        throw new Broken(key);
                                    }
                                }));
    }
}
