package io.tidewater.api.time;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread of control with its clocks and randomness. Protocol code gets all three from here, so that the simulator
 * can run it. Tasks run one at a time; every method may be called from any thread.
 */
public interface Scheduler extends Executor {
    /** Monotonic time, for intervals. */
    long nanoTime();

    /** Wall time, which may jump. It chooses when to act and never decides safety. */
    long wallMillis();

    RandomGenerator random();

    Timer schedule(Duration delay, Runnable task);

    /** A scheduled task. */
    interface Timer {
        /** Stops the task if it has not started. */
        void cancel();
    }

    /** Completes on this scheduler after the delay. */
    default CompletableFuture<Void> sleep(Duration delay) {
        CompletableFuture<Void> done = Futures.pending();
        schedule(delay, () -> done.complete(null));
        return done;
    }

    /** Gives back {@code request}, which is cancelled unless it ends in time. */
    default <T> CompletableFuture<T> cancelAfter(Duration patience, CompletableFuture<T> request) {
        Timer timeout = schedule(patience, () -> request.cancel(false));
        request.whenComplete((value, failure) -> timeout.cancel());
        return request;
    }

    /** The same outcome, delivered on this scheduler. */
    default <T> CompletableFuture<T> resume(CompletableFuture<T> elsewhere) {
        CompletableFuture<T> here = Futures.pending();
        elsewhere.whenCompleteAsync(
                (value, failure) -> {
                    if (failure == null) {
                        here.complete(value);
                    } else {
                        here.completeExceptionally(
                                failure instanceof CompletionException ? failure : new CompletionException(failure));
                    }
                },
                this);
        return here;
    }
}
