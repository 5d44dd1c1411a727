package io.tidewater.bench.load;

import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Runs many operations with a bounded number under way. */
public final class InFlight {
    private InFlight() {}

    /** Gives the results in order, or throws the first failure. */
    public static <T, R> List<R> map(List<T> items, int atOnce, Function<T, CompletableFuture<R>> operation) {
        var permits = new Semaphore(atOnce);
        var results = new ArrayList<CompletableFuture<R>>();
        for (T item : items) {
            permits.acquireUninterruptibly();
            results.add(operation.apply(item).whenComplete((_, _) -> permits.release()));
        }
        try {
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw TidewaterException.from(e);
        }
    }
}
