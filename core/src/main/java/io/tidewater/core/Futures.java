package io.tidewater.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combinations of futures that the JDK lacks. */
public final class Futures {
    private Futures() {}

    /** The values in order, once every future has ended. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    public static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }
}
