package io.tidewater.client.stream;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * A future that tells its writer when a wait for it, or for one of its stages, throws. The client then need not throw the
 * same failure again from a read or from {@code close}. This has no bearing on the exit status.
 */
final class Outcome<T> extends CompletableFuture<T> {
    private final Consumer<Throwable> onThrown;

    Outcome(Consumer<Throwable> onThrown) {
        this.onThrown = onThrown;
    }

    /** Takes the source's result. Cancelling this future leaves the source alone. */
    Outcome<T> following(CompletableFuture<T> source) {
        source.whenComplete((value, thrown) -> {
            if (thrown == null) {
                complete(value);
            } else {
                completeExceptionally(thrown);
            }
        });
        return this;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new Outcome<>(onThrown);
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        try {
            return super.get();
        } catch (ExecutionException thrown) {
            onThrown.accept(thrown);
            throw thrown;
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (ExecutionException thrown) {
            onThrown.accept(thrown);
            throw thrown;
        }
    }

    @Override
    public T join() {
        try {
            return super.join();
        } catch (CompletionException thrown) {
            onThrown.accept(thrown);
            throw thrown;
        }
    }
}
