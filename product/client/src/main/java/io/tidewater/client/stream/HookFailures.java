package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import java.util.Objects;
import java.util.stream.Stream;

/** The JVM only prints what a shutdown hook throws, and keeps its exit status. */
final class HookFailures {
    /** A chain of causes may be a loop. */
    private static final int MOST_CAUSES = 100;

    private static final Thread NO_HOOK = new Thread(() -> {});

    private HookFailures() {}

    /** While the JVM is ending, runs the action on this thread if a failure of Tidewater's goes uncaught there. */
    static void ifOneEndsThisThread(Runnable action) {
        if (!isEnding()) {
            return;
        }
        Thread.UncaughtExceptionHandler usual = Thread.currentThread().getUncaughtExceptionHandler();
        Thread.currentThread().setUncaughtExceptionHandler((thread, thrown) -> {
            try {
                usual.uncaughtException(thread, thrown);
            } finally {
                if (Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                        .limit(MOST_CAUSES)
                        .anyMatch(TidewaterException.class::isInstance)) {
                    action.run();
                }
            }
        });
    }

    /** Hooks start in any order, so the client's own may not have run yet. */
    private static boolean isEnding() {
        try {
            Runtime.getRuntime().removeShutdownHook(NO_HOOK);
            return false;
        } catch (IllegalStateException ending) {
            return true;
        }
    }
}
