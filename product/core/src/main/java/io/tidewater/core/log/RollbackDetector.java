package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Environment;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stores a log's objects, and notices when the store has lost earlier ones, as a bucket does that is wound back under
 * running nodes. Put-if-absent cannot: the next position is free either way. So each write reads back part of the two
 * objects before it, of which the later may itself have landed just after the loss. That they exist is not enough, since
 * another's claim may have taken a lost position. One write at a time.
 */
final class RollbackDetector {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** An object that was stored is gone or replaced, and no snapshot of this owner's has taken its place. */
    static final class Broken extends TidewaterException {
        private static final long serialVersionUID = 1;

        private Broken(ErrorCode code, String message) {
            super(code, message);
        }
    }

    /** The range of a log object by which it is told from any other at its position. */
    private record Mark(long position, int offset, int length, Predicate<byte[]> matches) {}

    private final Environment env;
    private final ShardId shard;

    private volatile Mark last;
    private volatile Mark beforeLast;

    /** A restore that takes a while deletes what it listed at its start, which by its end is well behind the log's. */
    private volatile Mark anchor;

    private volatile long anchoredNanos;

    /** The state ends with the owner's claim. What lies before that was seen by the replay. */
    RollbackDetector(Environment env, LogState state) {
        this.env = env;
        this.shard = state.shard();
        this.last = markOfClaim(state);
        this.beforeLast = last;
        this.anchor = last;
        this.anchoredNanos = env.loop().nanoTime();
    }

    /**
     * Like {@link ObjectStore#create}, and fails as {@link Broken} if the object would not follow on. A read that fails
     * fails the write too, which can be repeated.
     */
    CompletableFuture<Optional<byte[]>> create(long position, byte[] bytes) {
        long began = env.loop().nanoTime();
        CompletableFuture<Optional<byte[]>> created = env.store().create(Keys.log(shard, position), bytes);
        CompletableFuture<?> beside = checkEarlier();
        // A write that was slow may have waited out the very outage in which the bucket was put back.
        return created.thenCompose(rival -> rival.isPresent()
                ? created
                : beside.thenCompose(_ -> isLongAgo(began) ? checkEarlier() : Futures.done())
                        .thenApply(_ -> {
                            beforeLast = last;
                            last = markOf(position, bytes);
                            return rival;
                        }));
    }

    /** An object ends with its checksum. */
    private static Mark markOf(long position, byte[] bytes) {
        int offset = bytes.length - Envelope.OVERHEAD_BYTES;
        byte[] end = Arrays.copyOfRange(bytes, offset, bytes.length);
        return new Mark(position, offset, end.length, found -> Arrays.equals(found, end));
    }

    /** A predecessor may have written the claim, so it is known by what it says and not by its bytes. */
    private static Mark markOfClaim(LogState state) {
        ShardId shard = state.shard();
        long position = state.position();
        long epoch = state.epoch();
        LogRecord.Claim claim = state.claim();
        return new Mark(position, 0, LogObject.FENCE_BYTES, found -> {
            try {
                LogObject object = LogObject.decode(shard, position, found);
                return object.epoch() == epoch && object.records().contains(claim);
            } catch (TidewaterException _) {
                return false;
            }
        });
    }

    private CompletableFuture<Void> checkEarlier() {
        Mark newest = last;
        boolean due = isLongAgo(anchoredNanos);
        CompletableFuture<?> checked = Futures.allOf(Stream.of(newest, beforeLast, due ? anchor : newest)
                .distinct()
                .map(earlier -> check(earlier, newest.position()))
                .toArray(CompletableFuture[]::new));
        return checked.thenRun(() -> {
            if (due) {
                anchor = newest;
                anchoredNanos = env.loop().nanoTime();
            }
        });
    }

    private boolean isLongAgo(long nanos) {
        return env.loop().nanoTime() - nanos >= INTERVAL.toNanos();
    }

    private CompletableFuture<Void> check(Mark mark, long end) {
        return env.store()
                .peek(Keys.log(shard, mark.position()), mark.offset(), mark.length())
                .thenCompose(found -> found.filter(mark.matches()).isPresent()
                        ? Futures.done()
                        : requireTrimmed(env.store(), shard, mark.position(), end));
    }

    /**
     * A trim explains a missing object, and a stray claim in its place, but a snapshot beyond the log's end is not this
     * owner's.
     */
    static CompletableFuture<Void> requireTrimmed(ObjectStore store, ShardId shard, long position, long end) {
        return store.peekAfter(Keys.snapshotsOf(shard), Keys.snapshot(shard, position))
                .thenAccept(later -> {
                    if (later.isEmpty()) {
                        throw new Broken(
                                ErrorCode.CORRUPT,
                                "the store has lost " + Keys.log(shard, position) + ", which it had taken");
                    }
                    if (Keys.numberIn(later.get()) > end) {
                        throw new Broken(ErrorCode.MOVED, "a later owner has stored " + later.get());
                    }
                });
    }
}
