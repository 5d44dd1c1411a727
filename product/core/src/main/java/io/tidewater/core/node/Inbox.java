package io.tidewater.core.node;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.AppendPacer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hands calls to the loop in the order of their arrival. Appends linger here, as long as {@link AppendPacer} says, and a log
 * fetches them just before it writes. Other calls wake the loop at once. Thread-safe.
 */
final class Inbox {

    /** Timers and stored log objects get their turn between the parts of a flood. */
    private static final int MOST_IN_A_TURN = 256;

    private static final int MOST_FETCHED = 16 * MOST_IN_A_TURN;

    private final Scheduler loop;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean dueNow = new AtomicBoolean();
    private final AtomicBoolean dueSoon = new AtomicBoolean();

    // Confined to the loop.
    private long countedFromNanos;
    private long counted;

    Inbox(Scheduler loop) {
        this.countedFromNanos = loop.nanoTime();
        this.loop = loop;
    }

    void runNow(Runnable task) {
        tasks.add(task);
        wake();
    }

    void runSoon(Runnable task) {
        tasks.add(task);
        if (!dueSoon.get() && dueSoon.compareAndSet(false, true)) {
            loop.schedule(AppendPacer.FIRST_LOOK, this::look);
        }
    }

    /** Runs what is waiting, for a log that is about to write. What it left would miss that write. On the loop. */
    void fetch() {
        drain(MOST_FETCHED);
    }

    private void drain() {
        drain(MOST_IN_A_TURN);
    }

    private void drain(int most) {
        for (int i = 0; i < most; i++) {
            Runnable task = tasks.poll();
            if (task == null) {
                return;
            }
            counted++;
            task.run();
        }
        wake();
    }

    private void look() {
        drain();
        if (isCrowded()) {
            loop.schedule(AppendPacer.BETWEEN_LOOKS, this::look);
        } else {
            dueSoon.set(false);
            // A task that came since the last drain has counted on this look.
            drain();
        }
    }

    /** Judges by a whole period, so that a few calls which come together are no crowd. */
    private boolean isCrowded() {
        long now = loop.nanoTime();
        long periods = (now - countedFromNanos) / AppendPacer.BETWEEN_LOOKS.toNanos();
        if (periods == 0) {
            return false;
        }
        boolean crowded = AppendPacer.pacesLooks(counted / periods);
        countedFromNanos = now;
        counted = 0;
        return crowded;
    }

    private void wake() {
        if (dueNow.compareAndSet(false, true)) {
            loop.execute(() -> {
                dueNow.set(false);
                drain();
            });
        }
    }
}
