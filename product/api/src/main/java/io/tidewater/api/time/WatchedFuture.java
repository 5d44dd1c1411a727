package io.tidewater.api.time;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A future keeps whatever its step throws, so an {@link Error} in a step that nobody waits for would vanish, and leave its
 * work half done. This one, and each that follows from it, also tells the {@link ExecutorScheduler} that runs the step, if
 * one does.
 */
final class WatchedFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new WatchedFuture<>();
    }

    @Override
    public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> step) {
        return super.thenApply(value -> call(() -> step.apply(value)));
    }

    @Override
    public CompletableFuture<Void> thenAccept(Consumer<? super T> step) {
        return super.thenAccept(value -> run(() -> step.accept(value)));
    }

    @Override
    public CompletableFuture<Void> thenRun(Runnable step) {
        return super.thenRun(() -> run(step));
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> step) {
        return super.thenCompose(value -> call(() -> step.apply(value)));
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombine(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> step) {
        return super.thenCombine(other, (own, others) -> call(() -> step.apply(own, others)));
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> step) {
        return super.whenComplete((value, failure) -> run(() -> step.accept(value, failure)));
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> step) {
        return super.handle((value, failure) -> call(() -> step.apply(value, failure)));
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> step) {
        return super.exceptionally(failure -> call(() -> step.apply(failure)));
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> step) {
        return super.exceptionallyCompose(failure -> call(() -> step.apply(failure)));
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBoth(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> step) {
        return super.thenAcceptBoth(other, (own, others) -> run(() -> step.accept(own, others)));
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> step, Executor executor) {
        return super.thenApplyAsync(value -> call(() -> step.apply(value)), executor);
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> step, Executor executor) {
        return super.thenAcceptAsync(value -> run(() -> step.accept(value)), executor);
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable step, Executor executor) {
        return super.thenRunAsync(() -> run(step), executor);
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> step, Executor executor) {
        return super.thenComposeAsync(value -> call(() -> step.apply(value)), executor);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> step, Executor executor) {
        return super.thenCombineAsync(other, (own, others) -> call(() -> step.apply(own, others)), executor);
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> step, Executor executor) {
        return super.whenCompleteAsync((value, failure) -> run(() -> step.accept(value, failure)), executor);
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> step, Executor executor) {
        return super.handleAsync((value, failure) -> call(() -> step.apply(value, failure)), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> step, Executor executor) {
        return super.exceptionallyAsync(failure -> call(() -> step.apply(failure)), executor);
    }

    private static void run(Runnable step) {
        call(() -> {
            step.run();
            return step;
        });
    }

    private static <R> R call(Supplier<R> step) {
        Thread thread = Thread.currentThread();
        try {
            return step.get();
        } catch (Error e) {
            // No call is made here, since the stack may have no room for one.
            if (thread instanceof ExecutorScheduler.LoopThread loop) {
                loop.swallowed = e;
            }
            throw e;
        }
    }
}
