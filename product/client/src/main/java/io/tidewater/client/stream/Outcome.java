package io.tidewater.client.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A future that knows when its failure reaches the application, so that only one that nobody saw is reported again. A
 * handler that throws has only passed the failure on. The writer is also told of a wait that timed out, and of
 * a {@link Refusal} that a stage let escape.
 */
final class Outcome<T> extends CompletableFuture<T> {
    /** The futures whose handlers a thread is in. */
    private static final ThreadLocal<Deque<Outcome<?>>> HANDLING = ThreadLocal.withInitial(ArrayDeque::new);

    private final Runnable onFailureSeen;
    private final Queue<Outcome<?>> stages = new ConcurrentLinkedQueue<>();

    private Outcome(Runnable onFailureSeen) {
        this.onFailureSeen = onFailureSeen;
    }

    /** A copy, whose cancellation leaves the source alone. */
    static <T> Outcome<T> of(CompletableFuture<T> source, Runnable onFailureSeen) {
        var copy = new Outcome<T>(onFailureSeen);
        source.whenComplete((value, thrown) -> {
            if (thrown == null) {
                copy.complete(value);
            } else {
                copy.completeExceptionally(thrown);
            }
        });
        return copy;
    }

    /**
     * A copy of a future that never fails, whose stages give outcomes. Those first stages are not watched, since a loop
     * that paces itself gets their errors through a future of its own.
     */
    static CompletableFuture<Void> leadingTo(CompletableFuture<Void> source, Runnable onFailureSeen) {
        var copy = new CompletableFuture<Void>() {
            @Override
            public <U> CompletableFuture<U> newIncompleteFuture() {
                return new Outcome<>(onFailureSeen);
            }
        };
        source.thenAccept(copy::complete);
        return copy;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        var stage = new Outcome<U>(onFailureSeen);
        if (!isDone()) {
            stages.add(stage);
        }
        return stage;
    }

    /** Whether something besides its own stages waits for it, such as {@code allOf}, whose deadline cannot be seen. */
    boolean isAwaitedElsewhere() {
        return getNumberOfDependents() > stages.size() || stages.stream().anyMatch(Outcome::isAwaitedElsewhere);
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        try {
            return super.get();
        } finally {
            noteSeen();
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (TimeoutException givenUp) {
            onFailureSeen.run();
            throw givenUp;
        } finally {
            noteSeen();
        }
    }

    @Override
    public T join() {
        try {
            return super.join();
        } finally {
            noteSeen();
        }
    }

    @Override
    public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
        return endedBy(timeout, unit, () -> completeExceptionally(new TimeoutException()));
    }

    @Override
    public CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
        return endedBy(timeout, unit, () -> complete(value));
    }

    /** The JDK would stop its timer through {@link #whenComplete}, which would pass for a look at the failure. */
    private CompletableFuture<T> endedBy(long timeout, TimeUnit unit, Runnable end) {
        var timer = new CompletableFuture<Boolean>().completeOnTimeout(true, timeout, unit);
        super.whenComplete((value, thrown) -> timer.complete(false));
        timer.thenRun(() -> {
            if (!isDone()) {
                onFailureSeen.run();
                end.run();
            }
        });
        return this;
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        return super.whenComplete(seenByAction(action));
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
        return whenCompleteAsync(action, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action, Executor executor) {
        return super.whenCompleteAsync(seenByAction(action), executor);
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> handler) {
        return super.handle(seenByHandler(handler));
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> handler) {
        return handleAsync(handler, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(
            BiFunction<? super T, Throwable, ? extends U> handler, Executor executor) {
        return super.handleAsync(seenByHandler(handler), executor);
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> handler) {
        return super.exceptionally(seenByFallback(handler));
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> handler) {
        return exceptionallyAsync(handler, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> handler, Executor executor) {
        return super.exceptionallyAsync(seenByFallback(handler), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> handler) {
        return super.exceptionallyCompose(seenIfRecovered(handler));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(Function<Throwable, ? extends CompletionStage<T>> handler) {
        return exceptionallyComposeAsync(handler, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(
            Function<Throwable, ? extends CompletionStage<T>> handler, Executor executor) {
        return super.exceptionallyComposeAsync(seenIfRecovered(handler), executor);
    }

    @Override
    public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> action) {
        return super.thenApply(value -> watched(() -> action.apply(value)));
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> action) {
        return thenApplyAsync(action, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> action, Executor executor) {
        return super.thenApplyAsync(value -> watched(() -> action.apply(value)), executor);
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> action) {
        return super.thenCompose(value -> watched(() -> action.apply(value)));
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(Function<? super T, ? extends CompletionStage<U>> action) {
        return thenComposeAsync(action, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> action, Executor executor) {
        return super.thenComposeAsync(value -> watched(() -> action.apply(value)), executor);
    }

    @Override
    public CompletableFuture<Void> thenAccept(Consumer<? super T> action) {
        return super.thenAccept(value -> runWatched(() -> action.accept(value)));
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action) {
        return thenAcceptAsync(action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action, Executor executor) {
        return super.thenAcceptAsync(value -> runWatched(() -> action.accept(value)), executor);
    }

    @Override
    public CompletableFuture<Void> thenRun(Runnable action) {
        return super.thenRun(() -> runWatched(action));
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable action) {
        return thenRunAsync(action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable action, Executor executor) {
        return super.thenRunAsync(() -> runWatched(action), executor);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombine(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
        return super.thenCombine(other, (one, two) -> watched(() -> action.apply(one, two)));
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
        return thenCombineAsync(other, action, defaultExecutor());
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other,
            BiFunction<? super T, ? super U, ? extends V> action,
            Executor executor) {
        return super.thenCombineAsync(other, (one, two) -> watched(() -> action.apply(one, two)), executor);
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBoth(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
        return super.thenAcceptBoth(other, (one, two) -> runWatched(() -> action.accept(one, two)));
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBothAsync(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
        return thenAcceptBothAsync(other, action, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBothAsync(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action, Executor executor) {
        return super.thenAcceptBothAsync(other, (one, two) -> runWatched(() -> action.accept(one, two)), executor);
    }

    @Override
    public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable action) {
        return super.runAfterBoth(other, () -> runWatched(action));
    }

    @Override
    public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
        return runAfterBothAsync(other, action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action, Executor executor) {
        return super.runAfterBothAsync(other, () -> runWatched(action), executor);
    }

    @Override
    public <U> CompletableFuture<U> applyToEither(CompletionStage<? extends T> other, Function<? super T, U> action) {
        return super.applyToEither(other, value -> watched(() -> action.apply(value)));
    }

    @Override
    public <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> action) {
        return applyToEitherAsync(other, action, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
        return super.applyToEitherAsync(other, value -> watched(() -> action.apply(value)), executor);
    }

    @Override
    public CompletableFuture<Void> acceptEither(CompletionStage<? extends T> other, Consumer<? super T> action) {
        return super.acceptEither(other, value -> runWatched(() -> action.accept(value)));
    }

    @Override
    public CompletableFuture<Void> acceptEitherAsync(CompletionStage<? extends T> other, Consumer<? super T> action) {
        return acceptEitherAsync(other, action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> acceptEitherAsync(
            CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
        return super.acceptEitherAsync(other, value -> runWatched(() -> action.accept(value)), executor);
    }

    @Override
    public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
        return super.runAfterEither(other, () -> runWatched(action));
    }

    @Override
    public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
        return runAfterEitherAsync(other, action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action, Executor executor) {
        return super.runAfterEitherAsync(other, () -> runWatched(action), executor);
    }

    private static void runWatched(Runnable stage) {
        watched(() -> {
            stage.run();
            return true;
        });
    }

    private static <U> U watched(Supplier<U> stage) {
        try {
            return stage.get();
        } catch (RuntimeException escaped) {
            Causes.of(escaped, Refusal.class).forEach(Refusal::noteUnheard);
            throw escaped;
        }
    }

    private BiConsumer<T, Throwable> seenByAction(BiConsumer<? super T, ? super Throwable> action) {
        return (value, thrown) -> seenBy(() -> {
            action.accept(value, thrown);
            return value;
        });
    }

    private <U> BiFunction<T, Throwable, U> seenByHandler(BiFunction<? super T, Throwable, ? extends U> handler) {
        return (value, thrown) -> seenBy(() -> handler.apply(value, thrown));
    }

    private Function<Throwable, T> seenByFallback(Function<Throwable, ? extends T> handler) {
        return thrown -> seenBy(() -> handler.apply(thrown));
    }

    /** A handler whose own stage fails has only passed the failure on. */
    private Function<Throwable, CompletionStage<T>> seenIfRecovered(
            Function<Throwable, ? extends CompletionStage<T>> handler) {
        return thrown -> {
            CompletionStage<T> recovery = handling(() -> handler.apply(thrown));
            return recovery.thenApply(value -> {
                noteSeen();
                return value;
            });
        };
    }

    private <U> U seenBy(Supplier<U> handler) {
        U handled = handling(handler);
        noteSeen();
        return handled;
    }

    private <U> U handling(Supplier<U> handler) {
        Deque<Outcome<?>> handling = HANDLING.get();
        handling.push(this);
        try {
            return watched(handler);
        } finally {
            handling.pop();
        }
    }

    /** A handler that ends the JVM never returns, and has dealt with its failure. */
    static void noteHandledOnThisThread() {
        HANDLING.get().forEach(Outcome::noteSeen);
    }

    private void noteSeen() {
        if (isCompletedExceptionally() && !isCancelled()) {
            onFailureSeen.run();
            try {
                super.join();
            } catch (CompletionException seen) {
                Causes.of(seen, Refusal.class).forEach(Refusal::noteHeard);
            }
        }
    }
}
