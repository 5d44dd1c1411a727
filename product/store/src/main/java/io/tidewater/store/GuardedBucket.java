package io.tidewater.store;

import io.tidewater.api.bytes.Body;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bucket that is sent nothing until it has passed a check. Reads wait too, since a wrong bucket would look like an empty
 * one. A request that finds the check failed runs it again, and fails with it.
 */
public final class GuardedBucket implements Bucket {
    private final Bucket bucket;
    private final Runnable check;
    private volatile boolean passed;
    private volatile @Nullable RuntimeException verdict;
    private @Nullable CompletableFuture<Void> attempt;

    /** The check may block, and throws if the bucket is not to be used. */
    public GuardedBucket(Bucket bucket, Runnable check) {
        this.bucket = bucket;
        this.check = check;
    }

    public boolean hasPassed() {
        return passed;
    }

    /** The outcome of the check that is under way or has passed, or else of a new one. */
    public synchronized CompletableFuture<Void> checked() {
        if (attempt == null || attempt.isCompletedExceptionally()) {
            attempt = CompletableFuture.runAsync(check, Thread::startVirtualThread)
                    .thenRun(() -> passed = true);
        }
        return attempt.copy();
    }

    /** For a fault that shows only after the check has passed. Every later request fails with it. */
    public void condemn(RuntimeException why) {
        verdict = why;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return onceChecked(() -> bucket.put(key, bytes));
    }

    @Override
    public CompletableFuture<Void> put(String key, Body body) {
        return onceChecked(() -> bucket.put(key, body));
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        return onceChecked(() -> bucket.overwrite(key, bytes));
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return onceChecked(() -> bucket.putIfAbsent(key, bytes));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return onceChecked(() -> bucket.get(key));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        return onceChecked(() -> bucket.getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        return onceChecked(() -> bucket.list(prefix, startAfter));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return onceChecked(() -> bucket.delete(keys));
    }

    @Override
    public Optional<StoreTime> storeTime(String prefix) {
        return bucket.storeTime(prefix);
    }

    @Override
    public boolean isLinkFull() {
        return bucket.isLinkFull();
    }

    @Override
    public String locationOf(String key) {
        return bucket.locationOf(key);
    }

    private <T> CompletableFuture<T> onceChecked(Supplier<CompletableFuture<T>> request) {
        RuntimeException condemned = verdict;
        if (condemned != null) {
            return CompletableFuture.failedFuture(condemned);
        }
        if (passed) {
            return request.get();
        }
        var reply = new CompletableFuture<T>();
        checked().whenComplete((_, failure) -> {
            if (failure != null) {
                reply.completeExceptionally(failure.getCause());
            } else if (!reply.isDone()) {
                CompletableFuture<T> sent = request.get();
                reply.whenComplete((_, _) -> sent.cancel(true));
                sent.whenComplete((value, refusal) -> {
                    if (refusal == null) {
                        reply.complete(value);
                    } else {
                        reply.completeExceptionally(refusal);
                    }
                });
            }
        });
        return reply;
    }
}
