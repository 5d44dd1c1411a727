package io.tidewater.protocol.routing;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The calls behind one future. Cancelling a composed {@link CompletableFuture} does not reach the calls that it waits
 * for, and those would retry for ever; here they are cancelled when the operation ends, however it ends.
 */
public final class Operation implements Caller {
    private final Caller caller;
    private final CompletableFuture<?> result;
    private final Map<Long, Future<?>> running = new LinkedHashMap<>();
    private final AtomicLong stepsTaken = new AtomicLong();

    private Operation(Caller caller, CompletableFuture<?> result) {
        this.caller = caller;
        this.result = result;
    }

    public static <T> CompletableFuture<T> run(Caller caller, Function<Operation, CompletableFuture<T>> body) {
        CompletableFuture<T> result = Futures.pending();
        var operation = new Operation(caller, result);
        result.whenComplete((value, thrown) -> operation.cancelRunning());
        operation.require(body.apply(operation)).thenAccept(result::complete);
        return result;
    }

    @Override
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
        return call(call, cause -> {});
    }

    @Override
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call, Consumer<TidewaterException> onRetry) {
        if (result.isDone()) {
            CompletableFuture<R> refused = Futures.pending();
            refused.cancel(false);
            return refused;
        }
        return adopt(caller.call(call, onRetry));
    }

    /** Cancels the step when the operation ends. */
    public <T> CompletableFuture<T> adopt(CompletableFuture<T> step) {
        long number = stepsTaken.incrementAndGet();
        synchronized (running) {
            running.put(number, step);
        }
        step.whenComplete((value, thrown) -> {
            synchronized (running) {
                running.remove(number);
            }
        });
        if (result.isDone()) {
            step.cancel(false);
        }
        return step;
    }

    /** Fails the operation at once if the step fails. */
    public <T> CompletableFuture<T> require(CompletableFuture<T> step) {
        step.whenComplete((value, thrown) -> {
            if (thrown != null && !result.isDone()) {
                result.completeExceptionally(TidewaterException.from(thrown));
            }
        });
        return step;
    }

    /** Every step's value, in order. The first failure ends the operation without waiting for the others. */
    public <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> steps) {
        steps.forEach(this::require);
        return Futures.all(steps);
    }

    private void cancelRunning() {
        List<Future<?>> steps;
        synchronized (running) {
            steps = List.copyOf(running.values());
        }
        steps.forEach(step -> step.cancel(false));
    }
}
