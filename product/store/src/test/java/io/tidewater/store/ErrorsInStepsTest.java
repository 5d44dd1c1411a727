package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.ThreadScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ErrorsInStepsTest {
    @ParameterizedTest
    @MethodSource("requests")
    void anErrorInAStepThatFollowsARequestReachesTheHandler(Function<ObjectStore, CompletableFuture<?>> request) {
        var uncaught = new CopyOnWriteArrayList<Throwable>();
        try (var loop = new ThreadScheduler("store", uncaught::add)) {
            var store = new RetryingStore(new MemoryBucket(), loop);

            loop.sleep(Duration.ZERO)
                    .thenComposeAsync(
                            _ -> request.apply(store)
                                    .thenRun(() -> {
                                        throw new StackOverflowError();
                                    })
                                    .exceptionally(_ -> null),
                            loop)
                    .join();
            loop.sleep(Duration.ZERO).join();
        }
        assertThat(uncaught).singleElement().isInstanceOf(StackOverflowError.class);
    }

    static Stream<Function<ObjectStore, CompletableFuture<?>>> requests() {
        return Stream.of(
                store -> store.find("key"),
                store -> store.upload("key", new byte[1]),
                store -> store.create("key", new byte[1]),
                store -> store.list("k"),
                store -> store.delete(List.of("key")));
    }
}
