package io.tidewater.client.stream;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A future that says what a wait for it, or for one of its stages, throws at the application. */
final class Outcome<T> extends CompletableFuture<T> {
    private final Consumer<Throwable> onThrown;

    private final boolean watched;

    /** @param watched whether {@link Stages} is to know of its stages */
    Outcome(Consumer<Throwable> onThrown, boolean watched) {
        this.watched = watched;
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
        var stage = new Outcome<U>(onThrown, watched);
        if (watched) {
            Stages.watch(stage);
        }
        return stage;
    }

    /** A look that tells the application nothing. */
    Optional<Throwable> failure() {
        try {
            getNow(null);
            return Optional.empty();
        } catch (CompletionException | CancellationException thrown) {
            return Optional.of(thrown);
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        try {
            return super.get();
        } catch (ExecutionException thrown) {
            noteThrown(thrown);
            throw thrown;
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (ExecutionException thrown) {
            noteThrown(thrown);
            throw thrown;
        } catch (TimeoutException slow) {
            onThrown.accept(slow);
            throw slow;
        }
    }

    @Override
    public T join() {
        try {
            return super.join();
        } catch (CompletionException shared) {
            // Later stages hold that one too, and so would seem to have swallowed it.
            var thrown = new CompletionException(shared.getMessage(), shared.getCause());
            Stream.of(shared.getSuppressed()).forEach(thrown::addSuppressed);
            noteThrown(thrown);
            throw thrown;
        }
    }

    private void noteThrown(Throwable thrown) {
        failure().ifPresent(kept -> Stages.noteThrown(thrown, kept));
        onThrown.accept(thrown);
    }
}
