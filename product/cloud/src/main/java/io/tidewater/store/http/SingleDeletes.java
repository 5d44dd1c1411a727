package io.tidewater.store.http;

import io.tidewater.store.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Deletes many keys with a request for each, a few at a time. The first failure ends it. It counts as making progress for as long as
 * answers come, so a long list is not begun again for being slow.
 */
final class SingleDeletes implements Transfer.Progress {
    /** At 40 ms each that is 400 a second, which leaves most of a new Google bucket's 1,000 to the logs. */
    private static final int AT_ONCE = 16;

    private final List<String> keys;
    private final Function<String, CompletableFuture<?>> delete;
    private final Transfer<Void> outcome = new Transfer<>(this);
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger ended = new AtomicInteger();
    private volatile long answeredNanos = System.nanoTime();

    private SingleDeletes(List<String> keys, Function<String, CompletableFuture<?>> delete) {
        this.keys = keys;
        this.delete = delete;
    }

    static CompletableFuture<Void> of(List<String> keys, Function<String, CompletableFuture<?>> delete) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        var all = new SingleDeletes(keys, delete);
        for (int i = 0; i < AT_ONCE; i++) {
            all.beginNext();
        }
        return all.outcome;
    }

    private void beginNext() {
        int next = begun.getAndIncrement();
        if (next >= keys.size() || outcome.isDone()) {
            return;
        }
        CompletableFuture<?> one = delete.apply(keys.get(next));
        outcome.whenComplete((_, _) -> one.cancel(false));
        one.whenComplete((_, failure) -> {
            answeredNanos = System.nanoTime();
            if (failure != null) {
                outcome.completeExceptionally(failure);
            } else if (ended.incrementAndGet() == keys.size()) {
                outcome.complete(null);
            } else {
                beginNext();
            }
        });
    }

    @Override
    public Duration quietFor() {
        return Duration.ofNanos(System.nanoTime() - answeredNanos);
    }

    @Override
    public long announcedBytes() {
        return 0;
    }
}
