package io.tidewater.repair.copy;

import io.tidewater.api.time.Futures;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets work through in order, while the weight of what is under way fits. Heavier work goes alone. Thread-safe. */
public final class Gate {
    private record Waiter(long weight, CompletableFuture<Void> turn) {}

    private final Executor executor;
    private final long capacity;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long taken;

    public Gate(Executor executor, long capacity) {
        this.executor = executor;
        this.capacity = capacity;
    }

    /** The work begins on the executor. */
    public <T> CompletableFuture<T> pass(long weight, Supplier<CompletableFuture<T>> work) {
        var waiter = new Waiter(Math.min(weight, capacity), Futures.pending());
        CompletableFuture<T> done =
                waiter.turn.thenCompose(_ -> work.get()).whenComplete((_, _) -> admit(waiter.weight));
        synchronized (this) {
            waiters.add(waiter);
        }
        admit(0);
        return done;
    }

    /** Passes each item with a weight of 1. After a failure, those that have not begun fail too. */
    public <A, B> CompletableFuture<List<B>> each(Collection<A> items, Function<A, CompletableFuture<B>> work) {
        var failed = new AtomicReference<@Nullable Throwable>();
        return Futures.all(items.stream()
                .map(item -> pass(1, () -> {
                    Throwable earlier = failed.get();
                    return earlier != null
                            ? Futures.<B>failed(earlier)
                            : Futures.done()
                                    .thenCompose(_ -> work.apply(item))
                                    .whenComplete((_, failure) -> failed.compareAndSet(null, failure));
                }))
                .toList());
    }

    private synchronized void admit(long freed) {
        taken -= freed;
        while (!waiters.isEmpty() && taken + waiters.element().weight <= capacity) {
            Waiter next = waiters.remove();
            taken += next.weight;
            executor.execute(() -> next.turn.complete(null));
        }
    }
}
