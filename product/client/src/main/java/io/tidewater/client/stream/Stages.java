package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the refused appends that ended a stage of a writer's future. Such an error reaches the application only if it
 * asks for that stage's result. The stages are looked over, since one that runs at once tells no listener. Thread-safe.
 */
final class Stages {
    private static final int LEAST_BETWEEN_LOOKS = 64;
    private static final int MOST_NEWEST = 16;

    /** A chain of causes may be a loop. */
    private static final int MOST_CAUSES = 100;

    /** Of every client, since a stage of one may append to another. */
    private static final Set<Outcome<?>> WATCHED = new LinkedHashSet<>();

    /** Those of them that may just have run at once. */
    private static final Deque<Outcome<?>> NEWEST = new ArrayDeque<>();

    private static int lookAt = LEAST_BETWEEN_LOOKS;

    /** What a writer that has ended throws at an append. */
    static final class Refusal extends TidewaterException {
        private static final long serialVersionUID = 1;

        private final transient Consumer<Refusal> onSwallowed;
        private final transient Runnable onHeard;
        private final AtomicBoolean accounted = new AtomicBoolean();

        Refusal(TidewaterException ended, Consumer<Refusal> onSwallowed, Runnable onHeard) {
            super(ended.code(), String.valueOf(ended.getMessage()), ended);
            this.onSwallowed = onSwallowed;
            this.onHeard = onHeard;
        }

        /** How often the writer's end was thrown along with it: once more if a try statement then closed the writer. */
        long tellings() {
            return 1
                    + Stream.of(getSuppressed())
                            .filter(also -> causesOf(also).anyMatch(cause -> cause.equals(getCause())))
                            .count();
        }

        /** True only once, though it may lie in many stages, and never after it has been heard. */
        boolean isNews() {
            return !accounted.getAndSet(true);
        }
    }

    private Stages() {}

    /** A stage that succeeds is soon forgotten, since its result may be large. */
    static void watch(Outcome<?> stage) {
        // A listener on the stage itself would be one more stage to watch.
        CompletableFuture.allOf(stage).thenRun(() -> forget(stage));
        synchronized (WATCHED) {
            for (Outcome<?> earlier : List.copyOf(NEWEST)) {
                if (earlier.isDone() && !earlier.isCompletedExceptionally()) {
                    forget(earlier);
                }
            }
            if (NEWEST.size() == MOST_NEWEST) {
                NEWEST.remove();
            }
            NEWEST.add(stage);
            WATCHED.add(stage);
            if (WATCHED.size() < lookAt) {
                return;
            }
        }
        lookOver();
    }

    private static void forget(Outcome<?> stage) {
        synchronized (WATCHED) {
            WATCHED.remove(stage);
            NEWEST.remove(stage);
        }
    }

    /** Tells each writer of its refusals that have ended a stage. A stage stays listed until then, for other lookers. */
    static void lookOver() {
        List<Outcome<?>> all;
        synchronized (WATCHED) {
            all = List.copyOf(WATCHED);
        }
        var seen = new HashSet<Throwable>();
        var done = new HashSet<Outcome<?>>();
        for (Outcome<?> stage : all) {
            if (stage.isDone()) {
                stage.failure().ifPresent(thrown -> noteSwallowed(thrown, seen));
                done.add(stage);
            }
        }
        synchronized (WATCHED) {
            done.forEach(Stages::forget);
            lookAt = 2 * WATCHED.size() + LEAST_BETWEEN_LOOKS;
        }
    }

    /** In whenComplete, the source's own failure suppresses what the stage throws. */
    private static void noteSwallowed(Throwable thrown, Set<Throwable> seen) {
        causesOf(thrown)
                .filter(seen::add)
                .flatMap(cause -> Stream.concat(Stream.of(cause), Stream.of(cause.getSuppressed())))
                .flatMap(each -> refusalIn(each).stream())
                .forEach(refusal -> refusal.onSwallowed.accept(refusal));
    }

    /** A wait for a stage is throwing this at the application. */
    static void noteThrown(Throwable thrown) {
        refusalIn(thrown).ifPresent(refusal -> {
            refusal.accounted.set(true);
            refusal.onHeard.run();
        });
    }

    private static Stream<Throwable> causesOf(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
    }

    private static Optional<Refusal> refusalIn(Throwable thrown) {
        return causesOf(thrown)
                .filter(Refusal.class::isInstance)
                .map(Refusal.class::cast)
                .findFirst();
    }
}
