package io.tidewater.lake.object;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One reader's requests to the store that have not ended, so that it can call them off. Thread-safe. */
public final class Reads {
    private final Map<Object, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();
    private volatile boolean cancelled;

    <T> CompletableFuture<T> add(CompletableFuture<T> read) {
        var ticket = new Object();
        underWay.put(ticket, read);
        read.whenComplete((_, _) -> underWay.remove(ticket));
        if (cancelled) {
            read.cancel(false);
        }
        return read;
    }

    /** Ends those that are under way, and any that follow. */
    public void cancel() {
        cancelled = true;
        underWay.values().forEach(read -> read.cancel(false));
    }
}
