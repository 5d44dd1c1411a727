package io.tidewater.api.time;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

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
        return super.thenApply(new WatchedFunction<>(step));
    }

    @Override
    public CompletableFuture<Void> thenAccept(Consumer<? super T> step) {
        return super.thenAccept(new WatchedConsumer<>(step));
    }

    @Override
    public CompletableFuture<Void> thenRun(Runnable step) {
        return super.thenRun(new WatchedRunnable(step));
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> step) {
        return super.thenCompose(new WatchedFunction<>(step));
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombine(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> step) {
        return super.thenCombine(other, new WatchedBiFunction<>(step));
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> step) {
        return super.whenComplete(new WatchedBiConsumer<>(step));
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> step) {
        return super.handle(new WatchedBiFunction<>(step));
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> step) {
        return super.exceptionally(new WatchedFunction<>(step));
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> step) {
        return super.exceptionallyCompose(new WatchedFunction<>(step));
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBoth(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> step) {
        return super.thenAcceptBoth(other, new WatchedBiConsumer<>(step));
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> step, Executor executor) {
        return super.thenApplyAsync(new WatchedFunction<>(step), executor);
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> step, Executor executor) {
        return super.thenAcceptAsync(new WatchedConsumer<>(step), executor);
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable step, Executor executor) {
        return super.thenRunAsync(new WatchedRunnable(step), executor);
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> step, Executor executor) {
        return super.thenComposeAsync(new WatchedFunction<>(step), executor);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> step, Executor executor) {
        return super.thenCombineAsync(other, new WatchedBiFunction<>(step), executor);
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> step, Executor executor) {
        return super.whenCompleteAsync(new WatchedBiConsumer<>(step), executor);
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> step, Executor executor) {
        return super.handleAsync(new WatchedBiFunction<>(step), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> step, Executor executor) {
        return super.exceptionallyAsync(new WatchedFunction<>(step), executor);
    }

    /** Its kinds are classes, so that a step costs one object where lambdas would make up to three. */
    private abstract static class Watched<A, B, R> {
        abstract R take(A one, B other);

        final R watch(A one, B other) {
            Thread thread = Thread.currentThread();
            try {
                return take(one, other);
            } catch (Error e) {
                // No call is made here, since the stack may have no room for one.
                if (thread instanceof ExecutorScheduler.LoopThread loop) {
                    loop.swallowed = e;
                }
                throw e;
            }
        }
    }

    private static final class WatchedFunction<A, R> extends Watched<A, A, R> implements Function<A, R> {
        private final Function<A, R> step;

        WatchedFunction(Function<A, R> step) {
            this.step = step;
        }

        @Override
        R take(A one, A unused) {
            return step.apply(one);
        }

        @Override
        public R apply(A one) {
            return watch(one, one);
        }
    }

    private static final class WatchedBiFunction<A, B, R> extends Watched<A, B, R> implements BiFunction<A, B, R> {
        private final BiFunction<A, B, R> step;

        WatchedBiFunction(BiFunction<A, B, R> step) {
            this.step = step;
        }

        @Override
        R take(A one, B other) {
            return step.apply(one, other);
        }

        @Override
        public R apply(A one, B other) {
            return watch(one, other);
        }
    }

    private static final class WatchedConsumer<A> extends Watched<A, A, A> implements Consumer<A> {
        private final Consumer<A> step;

        WatchedConsumer(Consumer<A> step) {
            this.step = step;
        }

        @Override
        A take(A one, A unused) {
            step.accept(one);
            return one;
        }

        @Override
        public void accept(A one) {
            watch(one, one);
        }
    }

    private static final class WatchedBiConsumer<A, B> extends Watched<A, B, A> implements BiConsumer<A, B> {
        private final BiConsumer<A, B> step;

        WatchedBiConsumer(BiConsumer<A, B> step) {
            this.step = step;
        }

        @Override
        A take(A one, B other) {
            step.accept(one, other);
            return one;
        }

        @Override
        public void accept(A one, B other) {
            watch(one, other);
        }
    }

    private static final class WatchedRunnable extends Watched<Object, Object, Object> implements Runnable {
        private final Runnable step;

        WatchedRunnable(Runnable step) {
            this.step = step;
        }

        @Override
        Object take(Object one, Object unused) {
            step.run();
            return one;
        }

        @Override
        public void run() {
            watch(this, this);
        }
    }
}
