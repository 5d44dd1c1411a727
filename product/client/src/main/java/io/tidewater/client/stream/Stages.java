package io.tidewater.client.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the errors of writers that ended a thread, or a stage of a writer's future. The application hears of the latter
 * only if it asks for that stage's result. The stages are looked over, since one that runs at once tells no listener.
 * Thread-safe.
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

    /** By the error that was thrown. */
    private static final Map<Throwable, List<Telling>> TELLINGS = new WeakHashMap<>();

    private static final Set<Thread> THREADS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private static final long MOST_MILLIS_FOR_THREADS = 1_000;

    private static volatile boolean hasWatchedAThread;

    /** A writer's end was thrown at the application. */
    private record Telling(
            Runnable onSwallowed, Consumer<Throwable> onThrownAgain, Runnable onEndedThread, AtomicBoolean swallowed) {
        /** It counts only once, though the error may lie in many stages. */
        void swallow() {
            if (!swallowed.getAndSet(true)) {
                onSwallowed.run();
            }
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
                stage.failure().ifPresent(thrown -> noteSwallowed(thrown, seen, Telling::swallow));
                done.add(stage);
            }
        }
        synchronized (WATCHED) {
            done.forEach(Stages::forget);
            lookAt = 2 * WATCHED.size() + LEAST_BETWEEN_LOOKS;
        }
    }

    /**
     * This new error is about to tell the application of a writer's end.
     *
     * @param onSwallowed runs if it ends a stage
     * @param onThrownAgain gets what a wait for that stage then throws
     * @param onEndedThread runs on a thread that it ends
     */
    static void noteTelling(
            Throwable thrown, Runnable onSwallowed, Consumer<Throwable> onThrownAgain, Runnable onEndedThread) {
        synchronized (TELLINGS) {
            TELLINGS.computeIfAbsent(thrown, first -> new ArrayList<>())
                    .add(new Telling(onSwallowed, onThrownAgain, onEndedThread, new AtomicBoolean()));
        }
    }

    /** What ends this thread is only printed, unless the application has a handler for it. */
    static void watchThisThread() {
        Thread current = Thread.currentThread();
        Thread.UncaughtExceptionHandler usual = current.getUncaughtExceptionHandler();
        if (usual.getClass() != ThreadGroup.class || isMain(current)) {
            return;
        }
        THREADS.add(current);
        hasWatchedAThread = true;
        current.setUncaughtExceptionHandler(new Watching(usual));
        // The common pool's threads take no handler, and a future may pass the error to any thread.
        if (Thread.getDefaultUncaughtExceptionHandler() == null) {
            Thread.setDefaultUncaughtExceptionHandler(new Watching(ExitHook::print));
        }
    }

    /** The launcher fails for its own thread. */
    private static boolean isMain(Thread thread) {
        return thread.getName().equals("main");
    }

    private record Watching(Thread.UncaughtExceptionHandler usual) implements Thread.UncaughtExceptionHandler {
        @Override
        public void uncaughtException(Thread thread, Throwable thrown) {
            Thread.UncaughtExceptionHandler ofAll = Thread.getDefaultUncaughtExceptionHandler();
            if ((ofAll == null || ofAll instanceof Watching) && !isMain(thread)) {
                noteSwallowed(thrown, new HashSet<>(), telling -> telling.onEndedThread.run());
            }
            usual.uncaughtException(thread, thrown);
        }
    }

    /** A pool counts a task as done before its thread's handler has run, so the JVM may be ending by then. */
    static void awaitWatchedThreads() {
        long began = System.nanoTime();
        try {
            for (Thread thread : THREADS.toArray(new Thread[0])) {
                long left = MOST_MILLIS_FOR_THREADS - (System.nanoTime() - began) / 1_000_000;
                if (left > 0) {
                    thread.join(left);
                }
            }
            if (hasWatchedAThread) {
                // A future may have passed the error to a thread that is not among them.
                Thread.sleep(Math.max(0, MOST_MILLIS_FOR_THREADS - (System.nanoTime() - began) / 1_000_000));
            }
        } catch (InterruptedException sooner) {
            Thread.currentThread().interrupt();
        }
    }

    /** An error is suppressed by the source's own in whenComplete, and by the block's when a try statement closes. */
    private static void noteSwallowed(Throwable thrown, Set<Throwable> seen, Consumer<Telling> swallow) {
        for (Throwable cause : causesOf(thrown).filter(seen::add).toList()) {
            tellingsBy(cause).forEach(swallow);
            Stream.of(cause.getSuppressed()).forEach(also -> noteSwallowed(also, seen, swallow));
        }
    }

    /** A wait is throwing this new error at the application, in place of the one that had ended the stage. */
    static void noteThrown(Throwable thrown, Throwable kept) {
        causesOf(kept).flatMap(cause -> tellingsBy(cause).stream()).forEach(telling -> {
            telling.swallow();
            telling.onThrownAgain.accept(thrown);
        });
    }

    private static Stream<Throwable> causesOf(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
    }

    private static List<Telling> tellingsBy(Throwable thrown) {
        synchronized (TELLINGS) {
            return List.copyOf(TELLINGS.getOrDefault(thrown, List.of()));
        }
    }
}
