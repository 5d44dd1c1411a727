package io.tidewater.client.stream;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a last check when the JVM ends, after every shutdown hook of the application's. Thread-safe.
 *
 * <p>Hooks run side by side, so one of them can neither know what the others will still append, nor halt the JVM without
 * cutting them short. All that the JVM does after them is to delete the files of {@code File.deleteOnExit}, for which it
 * takes a class's monitor. A thread holds that monitor while there is anything to check, and checks once it is wanted.
 */
final class JvmEnd {
    private static final String LAST_STEP = "java.io.DeleteOnExitHook";
    private static final long POLL_MILLIS = 20;

    /** A file is best added when nothing is left to check, but a thread that never stops appending must not prevent it. */
    private static final int CHECKS_BEFORE_A_FILE = 10;

    private final BooleanSupplier needsCheck;
    private final Runnable check;

    /** Null on a JVM that has no such step, where the check runs beside the other hooks. */
    private final @Nullable Object gate = lastStep();

    private volatile boolean ending;

    /** The thread that runs the hooks. It may be a virtual one, which no list of threads has. */
    private volatile @Nullable Thread ender;

    /** Completes once the present keeper holds the gate. */
    private @Nullable CompletableFuture<Boolean> kept;

    private enum Waiter {
        NOBODY,
        /** A hook, say, that is calling {@code deleteOnExit}, and may go on appending. */
        FILE,
        JVM
    }

    /** {@code onExit} runs first, on the thread that ends the JVM. */
    JvmEnd(Runnable onExit, BooleanSupplier needsCheck, Runnable check) {
        this.needsCheck = needsCheck;
        this.check = check;
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(this::begin, "tidewater-exit") {
                @Override
                @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Only the JVM calls it, once.
                public void start() {
                    ender = Thread.currentThread();
                    onExit.run();
                    super.start();
                }
            });
        } catch (IllegalStateException alreadyEnding) {
            ending = true;
        }
    }

    private void begin() {
        ending = true;
        if (gate == null) {
            check.run();
        }
        holdIfNeeded();
    }

    /** To be called whenever a check may have become necessary. Once it returns, the JVM cannot end without one. */
    void holdIfNeeded() {
        if (ending && gate != null && needsCheck.getAsBoolean()) {
            keeperOf(gate).join();
        }
    }

    private synchronized CompletableFuture<Boolean> keeperOf(Object monitor) {
        if (kept == null) {
            var holding = new CompletableFuture<Boolean>();
            new Thread(() -> keep(monitor, holding), "tidewater-exit").start();
            kept = holding;
        }
        return kept;
    }

    private void keep(Object monitor, CompletableFuture<Boolean> holding) {
        synchronized (monitor) {
            holding.complete(true);
            try {
                int checks = 0;
                while (!retires()) {
                    Waiter waiter = waiterAtGate();
                    if (waiter == Waiter.NOBODY) {
                        Thread.sleep(POLL_MILLIS);
                        continue;
                    }
                    check.run();
                    if (waiter == Waiter.JVM || ++checks % CHECKS_BEFORE_A_FILE == 0) {
                        openBriefly(monitor);
                    }
                }
            } catch (InterruptedException interrupted) {
                check.run();
            }
        }
    }

    /** A hook that appends meanwhile is kept until the gate is held again, or the JVM could follow it through. */
    @SuppressWarnings("WaitNotInLoop") // It waits for nothing but time.
    private void openBriefly(Object monitor) throws InterruptedException {
        var holdingAgain = new CompletableFuture<Boolean>();
        synchronized (this) {
            kept = holdingAgain;
        }
        try {
            monitor.wait(POLL_MILLIS);
        } finally {
            holdingAgain.complete(true);
        }
    }

    private synchronized boolean retires() {
        if (!needsCheck.getAsBoolean()) {
            kept = null;
        }
        return kept == null;
    }

    /** A thread that runs the hooks and cannot be seen may be waiting too. */
    private Waiter waiterAtGate() {
        Thread known = ender;
        var stacks = Stream.concat(
                        Stream.ofNullable(known).map(Thread::getStackTrace),
                        Thread.getAllStackTraces().values().stream())
                .toList();
        var enders = stacks.stream()
                .filter(stack -> isIn("java.lang.Shutdown", stack))
                .toList();
        if (enders.isEmpty() || enders.stream().anyMatch(stack -> isIn(LAST_STEP, stack))) {
            return Waiter.JVM;
        }
        return stacks.stream().anyMatch(stack -> isIn(LAST_STEP, stack)) ? Waiter.FILE : Waiter.NOBODY;
    }

    private static boolean isIn(String className, StackTraceElement[] stack) {
        return Arrays.stream(stack).anyMatch(frame -> frame.getClassName().equals(className));
    }

    /** Loading the class makes its step a part of the JVM's end, even while hooks are running. */
    private static @Nullable Object lastStep() {
        try {
            return Class.forName(LAST_STEP);
        } catch (ClassNotFoundException | LinkageError absent) {
            return null;
        }
    }
}
