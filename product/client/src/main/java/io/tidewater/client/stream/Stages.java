package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the refused appends that ended a stage of a writer's future. Such an error reaches the application only if it
 * asks for that stage's result. The stages are looked over, since one that runs at once tells no listener. Thread-safe.
 */
final class Stages {
    private static final int LEAST_BETWEEN_LOOKS = 64;

    /** A chain of causes may be a loop. */
    private static final int MOST_CAUSES = 100;

    /** Of every client, since a stage of one may append to another. */
    private static final List<Outcome<?>> WATCHED = new ArrayList<>();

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

        /** True only once, though it may lie in many stages, and never after it has been heard. */
        boolean isNews() {
            return !accounted.getAndSet(true);
        }
    }

    private Stages() {}

    static void watch(Outcome<?> stage) {
        synchronized (WATCHED) {
            WATCHED.add(stage);
            if (WATCHED.size() < lookAt) {
                return;
            }
        }
        lookOver();
    }

    /** Tells each writer of its refusals that have ended a stage. A stage stays listed until then, for other lookers. */
    static void lookOver() {
        List<Outcome<?>> all;
        synchronized (WATCHED) {
            all = List.copyOf(WATCHED);
        }
        var done = new HashSet<Outcome<?>>();
        for (Outcome<?> stage : all) {
            if (stage.isDone()) {
                stage.failure().flatMap(Stages::refusalIn).ifPresent(refusal -> refusal.onSwallowed.accept(refusal));
                done.add(stage);
            }
        }
        synchronized (WATCHED) {
            WATCHED.removeAll(done);
            lookAt = 2 * WATCHED.size() + LEAST_BETWEEN_LOOKS;
        }
    }

    /** A wait for a stage is throwing this at the application. */
    static void noteThrown(Throwable thrown) {
        refusalIn(thrown).ifPresent(refusal -> {
            refusal.accounted.set(true);
            refusal.onHeard.run();
        });
    }

    private static Optional<Refusal> refusalIn(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MOST_CAUSES)
                .filter(Refusal.class::isInstance)
                .map(Refusal.class::cast)
                .findFirst();
    }
}
