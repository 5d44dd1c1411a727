package io.tidewater.lake.object;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One reader's requests to the store that have not ended, so that it can call them off. Thread-safe. */
public final class Reads {
    private final Set<CompletableFuture<?>> underWay = ConcurrentHashMap.newKeySet();
    private volatile boolean cancelled;

    <T> CompletableFuture<T> add(CompletableFuture<T> read) {
        underWay.add(read);
        read.whenComplete((_, _) -> underWay.remove(read));
        if (cancelled) {
            read.cancel(false);
        }
        return read;
    }

    /** Ends those that are under way, and any that follow. */
    public void cancel() {
        cancelled = true;
        underWay.forEach(read -> read.cancel(false));
    }
}
