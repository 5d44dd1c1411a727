package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/**
 * The shutdown hook that makes the JVM exit with status 1 if a stream has lost a batch and the program has not settled
 * that loss. Thread-safe.
 *
 * <p>Hooks run side by side, so this one waits only for batches that were queued before the JVM began to end. A later
 * append waits for its own batch, and calls {@link #fail} if that is lost.
 */
final class ExitHook extends Thread {
    /** Only a halt can change the exit status, and it ends every other hook. This lets them write their last words. */
    private static final long BEFORE_HALT_MILLIS = 2_000;

    private static final long BETWEEN_LOOKS_NANOS = 5_000_000;

    private static final Thread NO_HOOK = new Thread();

    /** The clients that have a batch under way, or a loss that the program has not settled. */
    static final Set<OpenWriters> CLIENTS = ConcurrentHashMap.newKeySet();

    private static final List<String> LOSSES = new CopyOnWriteArrayList<>();
    private static final Executor LATE_STAGES = Executors.newSingleThreadExecutor();

    private static boolean installed;
    private static volatile boolean finished;
    private static volatile Thread runsLateStages = NO_HOOK;
    private static volatile long lateStageBeganNanos = System.nanoTime();

    private ExitHook() {
        super("tidewater-exit");
    }

    static synchronized void install() {
        if (!installed) {
            installed = true;
            try {
                Runtime.getRuntime().addShutdownHook(new ExitHook());
            } catch (IllegalStateException alreadyEnding) {
                finished = true;
            }
        }
    }

    /** Hooks start in any order, so this one may not have started yet. */
    static boolean jvmIsEnding() {
        try {
            Runtime.getRuntime().removeShutdownHook(NO_HOOK);
            return false;
        } catch (IllegalStateException ending) {
            return true;
        }
    }

    /**
     * Runs the application's stages in order, off the client's thread. An append now waits for that thread, and may hold
     * a lock that a stage takes.
     */
    static void runLate(Runnable stages) {
        LATE_STAGES.execute(() -> {
            runsLateStages = Thread.currentThread();
            lateStageBeganNanos = System.nanoTime();
            stages.run();
        });
    }

    static boolean inLateStage() {
        return Thread.currentThread().equals(runsLateStages);
    }

    /**
     * Completes once the answer has come and the stages have run. It does not wait for stages that need a lock of the
     * calling thread, or of which none has begun for {@code patience}.
     */
    static CompletableFuture<Void> afterLateStages(CompletableFuture<?> answer, Future<?> stages, Duration patience) {
        Thread waiting = Thread.currentThread();
        Runnable await = () -> {
            long began = System.nanoTime();
            while (!stages.isDone() && !blocksLateStages(waiting)) {
                long now = System.nanoTime();
                if (Duration.ofNanos(Math.min(now - began, now - lateStageBeganNanos))
                                .compareTo(patience)
                        > 0) {
                    return;
                }
                LockSupport.parkNanos(BETWEEN_LOOKS_NANOS);
            }
        };
        return answer.handle((value, thrown) -> true)
                .thenRunAsync(await, task -> new Thread(task, "tidewater-late-flush").start());
    }

    /** Only a lock that is held throughout a wait for a future counts. A thread that runs will let go of its own. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean blocksLateStages(Thread waiting) {
        Object wait = LockSupport.getBlocker(waiting);
        if (wait == null || wait.getClass().getNestHost() != CompletableFuture.class) {
            return false;
        }
        try {
            ThreadInfo late = ManagementFactory.getThreadMXBean().getThreadInfo(runsLateStages.getId());
            return late != null && late.getLockOwnerId() == waiting.getId() && LockSupport.getBlocker(waiting) == wait;
        } catch (RuntimeException | LinkageError hidden) {
            return false;
        }
    }

    /** The JVM calls this on the thread that is ending it, which will never return from a callback that it is in. */
    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Only the JVM calls it, once.
    public void start() {
        for (OpenWriters client : CLIENTS) {
            client.noteExitOnThisThread();
        }
        super.start();
    }

    @Override
    public void run() {
        for (OpenWriters client : List.copyOf(CLIENTS)) {
            try {
                for (TidewaterException loss : client.lossesAtExit()) {
                    LOSSES.add(String.valueOf(loss.getMessage()));
                }
            } catch (RuntimeException | Error broken) {
                // A runner of jobs may have closed the client's class loader.
                LOSSES.add("rows of a writer that was left open may not be stored: " + broken);
            }
        }
        finished = true;
        if (sayLosses()) {
            try {
                Thread.sleep(BEFORE_HALT_MILLIS);
            } catch (InterruptedException sooner) {
                // It halts all the same.
            }
            halt();
        }
    }

    /** Fails a JVM that is ending. Once the hook has finished, nothing else keeps it from ending well meanwhile. */
    static void fail(String loss) {
        LOSSES.add(loss);
        if (finished && sayLosses()) {
            halt();
        }
    }

    private static synchronized boolean sayLosses() {
        List<String> losses = List.copyOf(LOSSES);
        LOSSES.removeAll(losses);
        for (String loss : new LinkedHashSet<>(losses)) {
            System.err.println("tidewater: " + loss);
        }
        if (!losses.isEmpty()) {
            System.err.println(
                    "tidewater: a job that has dealt with such a loss calls the writer's abandon(), and may then exit with 0");
        }
        return !losses.isEmpty();
    }

    private static void halt() {
        System.out.flush();
        Runtime.getRuntime().halt(1);
    }
}
