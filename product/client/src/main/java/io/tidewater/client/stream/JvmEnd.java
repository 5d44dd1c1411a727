package io.tidewater.client.stream;

import java.lang.invoke.MethodHandles;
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
 *
 * <p>Whoever adds a file needs that monitor too, and is let through while the JVM is held at a hook. Where it cannot be
 * held, the JVM might follow, so a check comes first and appends wait.
 */
final class JvmEnd {
    private static final String LAST_STEP = "java.io.DeleteOnExitHook";
    private static final long POLL_MILLIS = 20;

    /** Looking for a virtual thread at the gate is costly, so it is done once a second. */
    private static final int POLLS_BEFORE_A_DUMP = 50;

    /** A file is best added when nothing is left to check, but a thread that never stops appending must not prevent it. */
    static final int CHECKS_BEFORE_A_FILE = 10;

    private final BooleanSupplier needsCheck;
    private final Runnable check;

    /** Null on a JVM that has no such step, where the check runs beside the other hooks. */
    private final @Nullable Object gate = lastStep();

    private volatile boolean ending;

    /** The thread that runs the hooks. It may be a virtual one, which no list of threads has. */
    private volatile @Nullable Thread ender;

    /** Completes once the present keeper holds the gate. */
    private @Nullable CompletableFuture<Boolean> kept;

    /** Incomplete from the last check before the gate opens for a hook, until the gate is held again. */
    private volatile CompletableFuture<Boolean> passage = CompletableFuture.completedFuture(true);

    private enum Waiter {
        NOBODY,
        /** Somebody who waits while hooks may go on appending, such as a hook that is calling {@code deleteOnExit}. */
        FILE,
        JVM
    }

    /** {@code onExit} runs first, on the thread that ends the JVM. */
    JvmEnd(Runnable onExit, BooleanSupplier needsCheck, Runnable check) {
        this.needsCheck = needsCheck;
        this.check = check;
        loadNow(Waiter.class, JoinedHook.class, VirtualThreads.class, Outcome.class);
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(this::begin, "tidewater-exit") {
                @Override
                @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Only the JVM calls it, once.
                public void start() {
                    ender = Thread.currentThread();
                    try {
                        onExit.run();
                    } catch (RuntimeException | Error broken) {
                        // If this method threw, the JVM would neither start its other hooks nor wait for any.
                        broken.printStackTrace(System.err);
                    }
                    super.start();
                }
            });
        } catch (IllegalStateException alreadyEnding) {
            ending = true;
        }
    }

    /** A runner of jobs may close the client's class loader before the JVM ends. */
    private static void loadNow(Class<?>... needed) {
        try {
            for (Class<?> each : needed) {
                MethodHandles.lookup().ensureInitialized(each);
            }
        } catch (IllegalAccessException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private void begin() {
        ending = true;
        if (gate == null) {
            check.run();
        }
        holdIfNeeded();
    }

    /**
     * To be called whenever a check may have become necessary. Once it returns, the JVM cannot end without one. So it waits
     * out the check before the gate opens for a file, unless that check may itself be waiting for this thread.
     */
    void noteChange(BooleanSupplier checkNeedsThisThread) {
        holdIfNeeded();
        CompletableFuture<Boolean> present = passage;
        if (!present.isDone() && !checkNeedsThisThread.getAsBoolean()) {
            present.join();
        }
    }

    private void holdIfNeeded() {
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

    @SuppressWarnings("WaitNotInLoop") // It waits for nothing but time.
    private void keep(Object monitor, CompletableFuture<Boolean> holding) {
        synchronized (monitor) {
            holding.complete(true);
            try {
                int checks = 0;
                int idlePolls = 0;
                while (!retires()) {
                    Waiter waiter = waiterAtGate();
                    if (waiter == Waiter.NOBODY && ++idlePolls >= POLLS_BEFORE_A_DUMP) {
                        if (VirtualThreads.showAnyIn(LAST_STEP)) {
                            waiter = Waiter.FILE;
                        } else {
                            idlePolls = 0;
                        }
                    }
                    if (waiter == Waiter.NOBODY) {
                        Thread.sleep(POLL_MILLIS);
                    } else if (waiter == Waiter.JVM) {
                        check.run();
                        monitor.wait(POLL_MILLIS);
                    } else if (letsThroughUnchecked(monitor)) {
                        checks = 0;
                    } else if (++checks % CHECKS_BEFORE_A_FILE == 0) {
                        letThrough(monitor);
                    } else {
                        check.run();
                    }
                }
            } catch (InterruptedException | RuntimeException | Error cannotWait) {
                check.run();
            }
        }
    }

    @SuppressWarnings("WaitNotInLoop") // It waits for nothing but time.
    private static boolean letsThroughUnchecked(Object monitor) throws InterruptedException {
        var gateHeldAgain = new CompletableFuture<Boolean>();
        try {
            boolean held = JoinedHook.holdUntil(gateHeldAgain);
            if (held) {
                monitor.wait(POLL_MILLIS);
            }
            return held;
        } finally {
            gateHeldAgain.complete(true);
        }
    }

    @SuppressWarnings("WaitNotInLoop") // It waits for nothing but time.
    private void letThrough(Object monitor) throws InterruptedException {
        passage = new CompletableFuture<>();
        try {
            check.run();
            monitor.wait(POLL_MILLIS);
        } finally {
            passage.complete(true);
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
        if (enders.stream().anyMatch(stack -> isIn(LAST_STEP, stack))) {
            return Waiter.JVM;
        }
        return enders.isEmpty() || stacks.stream().anyMatch(stack -> isIn(LAST_STEP, stack))
                ? Waiter.FILE
                : Waiter.NOBODY;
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
