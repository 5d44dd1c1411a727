package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.ThreadScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownErrorsTest {
    @Test
    @ExpectedToFail(value = "a future keeps whatever its step throws", withExceptions = AssertionError.class)
    void anErrorInAFutureOnTheLoopReachesTheHandlerThatStopsTheNode() {
        var uncaught = new CopyOnWriteArrayList<Throwable>();
        try (var loop = new ThreadScheduler("protocol", uncaught::add)) {
            var begun = new CompletableFuture<Void>();
            loop.resume(begun).thenRun(() -> {
                throw new StackOverflowError();
            });
            begun.complete(null);
            loop.resume(Futures.done()).join();
        }

        assertThat(uncaught).hasSize(1);
    }
}
