package io.tidewater.core.runtime;

import io.tidewater.api.time.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What is told, once, how some work has ended. It stands in for a future on an append's way to the log, where each stage of a
 * future would be four objects that live until the write is done.
 */
public interface Completion<T> {
    void succeed(T value);

    void fail(Throwable why);

    /** Ends as the work does. */
    default void follow(CompletableFuture<? extends T> work) {
        after(work, this::succeed);
    }

    /** Goes on with {@code rest}, which must see to the ending, unless the step fails. If either throws, this fails. */
    default <S> void after(CompletableFuture<S> step, Consumer<? super S> rest) {
        step.thenAccept(rest).exceptionally(why -> {
            fail(why);
            return null;
        });
    }

    /** Starts the work, and gives its ending as a future. */
    static <T> CompletableFuture<T> of(Consumer<Completion<T>> work) {
        CompletableFuture<T> future = Futures.pending();
        work.accept(new Completion<>() {
            @Override
            public void succeed(T value) {
                future.complete(value);
            }

            @Override
            public void fail(Throwable why) {
                future.completeExceptionally(why);
            }
        });
        return future;
    }
}
