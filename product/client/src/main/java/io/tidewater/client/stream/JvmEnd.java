package io.tidewater.client.stream;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Runs a last check when the JVM ends, and again after whatever the application's own hooks append. Thread-safe. */
final class JvmEnd {
    private static final Thread NO_HOOK = new Thread(() -> {});

    private final Runnable check;

    /** Threads that are kept from ending, and whether each has appended since its check began. */
    private final Map<Thread, Boolean> held = new ConcurrentHashMap<>();

    /** Hooks are started only when the JVM ends, so a thread that has appended before then is none. */
    @SuppressWarnings("ThreadLocalUsage") // There is one instance.
    private final ThreadLocal<Boolean> mayBeAHook = ThreadLocal.withInitial(JvmEnd::isEnding);

    private final AtomicInteger waitingHooks = new AtomicInteger();
    private final AtomicInteger lateWaits = new AtomicInteger();
    private volatile boolean checkHasBegun;

    JvmEnd(Runnable check) {
        this.check = check;
        try {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(
                            () -> {
                                checkHasBegun = true;
                                check.run();
                            },
                            "tidewater-exit"));
        } catch (IllegalStateException alreadyEnding) {
            checkHasBegun = true;
        }
    }

    /**
     * No hook can be added once the JVM is ending, and one that waited for each batch could not empty its queue before
     * it is killed. But the JVM joins its hooks, and a join needs the thread's monitor, so a check that holds it is waited
     * for.
     */
    void checkAgainBeforeThisThreadEnds() {
        if (!mayBeAHook.get() || !checkHasBegun) {
            return;
        }
        Thread appender = Thread.currentThread();
        if (Thread.holdsLock(appender)) {
            check.run();
        } else if (held.put(appender, true) == null) {
            var holding = new CompletableFuture<Boolean>();
            new Thread(() -> checkWhileHolding(appender, holding), "tidewater-exit").start();
            holding.join();
        }
    }

    private void checkWhileHolding(Thread appender, CompletableFuture<Boolean> holding) {
        synchronized (appender) {
            holding.complete(true);
            do {
                held.put(appender, false);
                check.run();
            } while (!held.remove(appender, false));
        }
    }

    /** Notes a wait that begins while the JVM ends, as in a hook that closes its writer. */
    <T> T during(Supplier<T> wait) {
        if (Thread.currentThread().isDaemon() || !isEnding()) {
            return wait.get();
        }
        int hooks = mayBeAHook.get() ? 1 : 0;
        lateWaits.incrementAndGet();
        waitingHooks.addAndGet(hooks);
        try {
            return wait.get();
        } finally {
            waitingHooks.addAndGet(-hooks);
            lateWaits.decrementAndGet();
            checkAgainBeforeThisThreadEnds();
        }
    }

    /** Whether it is for the application to say how long the JVM waits. */
    boolean applicationIsWaiting() {
        return lateWaits.get() > 0;
    }

    /** Whether a hook may be about to hear of a failure. The check runs again when its wait ends. */
    boolean aHookIsWaiting() {
        return waitingHooks.get() > 0;
    }

    /** Hooks start in any order, so this class's own may not have begun. */
    private static boolean isEnding() {
        try {
            Runtime.getRuntime().removeShutdownHook(NO_HOOK);
            return false;
        } catch (IllegalStateException ending) {
            return true;
        }
    }
}
