package io.tidewater.api.time;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on one thread, in the order of their due times. Handing it a task takes no lock. The JDK's scheduled executor takes one, so a
 * worker of low priority that lost its core while holding it would stop the loop, and every other thread that had a task for it.
 * Thread-safe.
 */
final class TaskLoop implements ExecutorScheduler.Tasks {
    /** About 146 years, so that due times can be compared by subtraction. */
    private static final long LONGEST_NANOS = Long.MAX_VALUE / 2;

    private final Queue<Task> arrived = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean started = new AtomicBoolean();
    private final AtomicBoolean sleeping = new AtomicBoolean();
    private final Thread thread;
    private volatile boolean ended;

    // Only the loop's thread uses these.
    private final ArrayDeque<Task> ready = new ArrayDeque<>();
    private final TreeSet<Task> timers = new TreeSet<>();
    private long numbered;

    private final class Task implements Scheduler.Timer, Comparable<Task> {
        final long dueNanos;
        final boolean delayed;
        volatile @Nullable Runnable work;
        long number;

        Task(Runnable work, long delayNanos) {
            this.work = work;
            this.dueNanos = System.nanoTime() + delayNanos;
            this.delayed = delayNanos > 0;
        }

        /** Most timers are cancelled long before they are due, and must not pile up until then. */
        @Override
        public void cancel() {
            boolean waits = work != null && delayed;
            work = null;
            if (waits && Thread.currentThread().equals(thread)) {
                timers.remove(this);
            } else if (waits) {
                arrived.add(this);
            }
        }

        @Override
        public int compareTo(Task other) {
            int byTime = Long.signum(dueNanos - other.dueNanos);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    TaskLoop(String threadName) {
        thread = ExecutorScheduler.newThread(this::run, threadName);
    }

    @Override
    public void execute(Runnable work) {
        hand(new Task(work, 0));
    }

    @Override
    public Scheduler.Timer schedule(long delayNanos, Runnable work) {
        var task = new Task(work, Math.max(0, Math.min(delayNanos, LONGEST_NANOS)));
        hand(task);
        return task;
    }

    /** Interrupts the task that is running, and drops the others. */
    void end() {
        ended = true;
        thread.interrupt();
        LockSupport.unpark(thread);
        arrived.clear();
    }

    private void hand(Task task) {
        if (ended) {
            return;
        }
        arrived.add(task);
        if (sleeping.get() && sleeping.compareAndSet(true, false)) {
            LockSupport.unpark(thread);
        } else if (!started.get() && started.compareAndSet(false, true)) {
            thread.start();
        }
    }

    private void run() {
        while (!ended) {
            sortArrivals();
            Task timer = timers.isEmpty() ? null : timers.first();
            Task next = ready.peek();
            long wait =
                    timer == null ? LONGEST_NANOS : timer.dueNanos - (next == null ? System.nanoTime() : next.dueNanos);
            if (wait > 0 && next == null) {
                sleep(wait);
            } else {
                perform(wait > 0 ? ready.remove() : Objects.requireNonNull(timers.pollFirst()));
            }
        }
        ready.clear();
        timers.clear();
    }

    private void sortArrivals() {
        for (Task task = arrived.poll(); task != null; task = arrived.poll()) {
            if (task.work == null) {
                timers.remove(task);
            } else {
                task.number = ++numbered;
                (task.delayed ? timers : ready).add(task);
            }
        }
    }

    private void perform(Task task) {
        Runnable work = task.work;
        task.work = null;
        if (work != null) {
            try {
                work.run();
            } catch (RuntimeException | Error e) {
                // Only the handler of a task's failure can throw here. Later tasks still run.
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
        }
        // An interrupt that a task left behind would fail the next one, and keep the thread from sleeping.
        Thread.interrupted();
    }

    private void sleep(long nanos) {
        sleeping.set(true);
        if (arrived.isEmpty() && !ended) {
            LockSupport.parkNanos(this, nanos);
            Thread.interrupted();
        }
        sleeping.set(false);
    }
}
