package io.tidewater.client.stream;

import java.lang.management.LockInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the JVM from getting past its shutdown hooks, for a moment. Its ending thread joins them in turn, and cannot return
 * from a join while another thread holds that hook's monitor. A virtual thread is joined without one.
 */
final class JoinedHook {
    private static final long PATIENCE_MILLIS = 1000;

    private JoinedHook() {}

    /** Whether the JVM is held until {@code released} completes, which it must in either case. */
    static boolean holdUntil(CompletableFuture<?> released) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS);
        try {
            do {
                Map<Thread, StackTraceElement[]> stacks = Thread.getAllStackTraces();
                Thread ender = stacks.keySet().stream()
                        .filter(thread -> runsHooks(stacks.get(thread)))
                        .findAny()
                        .orElse(null);
                if (ender == null || LockSupport.getBlocker(ender) != null) {
                    return false;
                }
                LockInfo wanted = wantedBy(ender);
                for (Thread thread : stacks.keySet()) {
                    if (isOf(thread, wanted) && hold(thread, ender, released)) {
                        return true;
                    }
                }
                // It is between two hooks.
                Thread.sleep(1);
            } while (System.nanoTime() - deadline < 0);
            return false;
        } catch (LinkageError withoutManagementModule) {
            return false;
        }
    }

    /** The hook may itself hold its monitor, for as long as it likes, so another thread takes it. */
    private static boolean hold(Thread hook, Thread ender, CompletableFuture<?> released) {
        var held = new CompletableFuture<Boolean>();
        Runnable holding = () -> {
            synchronized (hook) {
                if (held.complete(isOf(hook, wantedBy(ender))) && held.join()) {
                    released.join();
                }
            }
        };
        new Thread(holding, "tidewater-exit").start();
        return held.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    private static boolean runsHooks(StackTraceElement @Nullable [] stack) {
        return stack != null
                && Arrays.stream(stack)
                        .anyMatch(frame -> frame.getClassName().equals("java.lang.ApplicationShutdownHooks")
                                && frame.getMethodName().equals("runHooks"));
    }

    private static @Nullable LockInfo wantedBy(Thread thread) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.getId());
        return info == null ? null : info.getLockInfo();
    }

    private static boolean isOf(Thread thread, @Nullable LockInfo lock) {
        return lock != null
                && lock.getIdentityHashCode() == System.identityHashCode(thread)
                && lock.getClassName().equals(thread.getClass().getName());
    }
}
