package io.tidewater.api.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ThreadSchedulerTest {
    @Test
    void runsTasksInOrderPastAFailureAndSkipsCancelledOnes() {
        List<String> events = new ArrayList<>();
        try (var scheduler = new ThreadScheduler("test", thrown -> events.add(thrown.getMessage()))) {
            scheduler.execute(() -> {
                throw new IllegalStateException("failed");
            });
            scheduler.execute(() -> scheduler
                    .schedule(Duration.ZERO, () -> events.add("cancelled"))
                    .cancel());
            scheduler.execute(() -> events.add("ran"));
            scheduler.sleep(Duration.ZERO).join();
            scheduler.sleep(Duration.ZERO).join();
        }

        assertThat(events).containsExactly("failed", "ran");
    }

    @Test
    void timersRunInTheOrderOfTheirTimesAndACancelledOneIsLetGo() {
        List<Integer> ran = new ArrayList<>();
        try (var loop = new ThreadScheduler("test", Throwable::printStackTrace)) {
            var far = new WeakReference<>(loop.schedule(Duration.ofSeconds(Long.MAX_VALUE), () -> ran.add(0)));
            loop.schedule(Duration.ofMillis(1), () -> ran.add(1));
            loop.schedule(Duration.ofMillis(2), () -> ran.add(2));
            loop.sleep(Duration.ofMillis(3)).join();
            far.get().cancel();
            while (far.get() != null) {
                loop.sleep(Duration.ofMillis(1)).join();
                System.gc();
            }
        }
        assertThat(ran).containsExactly(1, 2);
    }

    @Test
    void noTaskFromAnyThreadIsLostOrPassedByALaterOneOfItsThread() {
        int[] done = new int[4];
        try (var loop = new ThreadScheduler("test", Throwable::printStackTrace)) {
            IntStream.range(0, done.length).parallel().forEach(sender -> {
                for (int i = 0; i < 5000; i++) {
                    int number = i;
                    loop.execute(() -> done[sender] += done[sender] == number ? 1 : 0);
                    if (i % 7 == 0) {
                        loop.sleep(Duration.ZERO).join();
                    }
                }
            });
            loop.sleep(Duration.ZERO).join();
        }
        assertThat(done).containsOnly(5000);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void anErrorInAStepThatNobodyWaitsForReachesTheHandler(BiConsumer<CompletableFuture<Void>, Runnable> addStep) {
        var uncaught = new CopyOnWriteArrayList<Throwable>();
        try (var loop = new ThreadScheduler("test", uncaught::add)) {
            Runnable broken = () -> {
                throw new StackOverflowError();
            };

            loop.execute(() -> addStep.accept(loop.resume(CompletableFuture.completedFuture(null)), broken));
            loop.execute(() -> addStep.accept(Futures.done().thenRun(() -> {}), broken));
            loop.execute(() -> addStep.accept(loop.sleep(Duration.ZERO), broken));

            loop.sleep(Duration.ZERO).join();
            loop.sleep(Duration.ZERO).join();
        }
        assertThat(uncaught).hasSize(3);
    }

    /** Such an error has left none of the loop's state half changed, and whoever waits for it has been told. */
    @Test
    void neitherAnErrorOnAnotherThreadNorAnExceptionDoes() {
        var uncaught = new CopyOnWriteArrayList<Throwable>();
        try (var loop = new ThreadScheduler("test", uncaught::add)) {
            var failed = loop.resume(Futures.done().thenRun(() -> {
                throw new StackOverflowError();
            }));
            var refused = failed.exceptionally(ignored -> {
                throw new IllegalStateException();
            });

            assertThatThrownBy(failed::join).hasCauseInstanceOf(StackOverflowError.class);
            assertThatThrownBy(refused::join).hasCauseInstanceOf(IllegalStateException.class);
            loop.sleep(Duration.ZERO).join();
        }
        assertThat(uncaught).isEmpty();
    }

    @Test
    void soDoesOneInAStepThatFollowsSeveralFutures() {
        var uncaught = new CopyOnWriteArrayList<Throwable>();
        try (var loop = new ThreadScheduler("test", uncaught::add)) {
            loop.execute(() -> Futures.all(List.of(loop.sleep(Duration.ZERO), Futures.done()))
                    .thenRun(() -> {
                        throw new StackOverflowError();
                    }));
            loop.sleep(Duration.ZERO).join();
            loop.sleep(Duration.ZERO).join();
        }
        assertThat(uncaught).hasSize(1);
    }

    static Stream<BiConsumer<CompletableFuture<Void>, Runnable>> steps() {
        Executor here = Runnable::run;
        return Stream.of(
                CompletableFuture::thenRun,
                (before, step) -> before.thenAccept(ignored -> step.run()),
                (before, step) -> before.whenComplete((first, second) -> step.run()),
                (before, step) -> before.thenApply(ignored -> run(step)),
                (before, step) -> before.thenCompose(ignored -> run(step)),
                (before, step) -> before.handle((first, second) -> run(step)),
                (before, step) -> before.thenCombine(Futures.done(), (first, second) -> run(step)),
                (before, step) ->
                        fail(before).exceptionally(ignored -> run(step).join()),
                (before, step) -> fail(before).exceptionallyCompose(ignored -> run(step)),
                (before, step) -> before.thenAcceptBoth(Futures.done(), (first, second) -> step.run()),
                (before, step) -> before.thenRunAsync(step, here),
                (before, step) -> before.thenAcceptAsync(ignored -> step.run(), here),
                (before, step) -> before.whenCompleteAsync((first, second) -> step.run(), here),
                (before, step) -> before.thenApplyAsync(ignored -> run(step), here),
                (before, step) -> before.thenComposeAsync(ignored -> run(step), here),
                (before, step) -> before.handleAsync((first, second) -> run(step), here),
                (before, step) -> before.thenCombineAsync(Futures.done(), (first, second) -> run(step), here),
                (before, step) ->
                        fail(before).exceptionallyAsync(ignored -> run(step).join(), here));
    }

    private static CompletableFuture<Void> run(Runnable step) {
        step.run();
        return Futures.done();
    }

    private static CompletableFuture<Void> fail(CompletableFuture<Void> before) {
        return before.thenCompose(ignored -> CompletableFuture.failedFuture(new IllegalStateException()));
    }
}
