package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import java.util.Objects;

/** The JVM only prints what a shutdown hook throws, and keeps its exit status. */
final class HookFailures {
    private static final Thread NO_HOOK = new Thread(() -> {});

    private HookFailures() {}

    /**
     * While the JVM is ending, runs the action on any thread where a failure of Tidewater's goes uncaught, perhaps twice.
     * This thread may be a hook, or work for one that throws the failure again.
     */
    static synchronized void ifOneEndsAThread(Runnable action) {
        if (!isEnding()) {
            return;
        }
        Thread current = Thread.currentThread();
        current.setUncaughtExceptionHandler(followedBy(current.getUncaughtExceptionHandler(), action));
        Thread.setDefaultUncaughtExceptionHandler(followedBy(
                Objects.requireNonNullElse(Thread.getDefaultUncaughtExceptionHandler(), HookFailures::print), action));
    }

    /** As the JVM does when there is no handler. */
    private static void print(Thread thread, Throwable thrown) {
        System.err.print("Exception in thread \"" + thread.getName() + "\" ");
        thrown.printStackTrace(System.err);
    }

    private static Thread.UncaughtExceptionHandler followedBy(Thread.UncaughtExceptionHandler usual, Runnable action) {
        return (thread, thrown) -> {
            try {
                usual.uncaughtException(thread, thrown);
            } finally {
                if (Causes.of(thrown, TidewaterException.class).findAny().isPresent()) {
                    action.run();
                }
            }
        };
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
