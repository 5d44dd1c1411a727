package io.tidewater.core.node;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hands calls to the loop in the order of their arrival. Waking a thread costs more than serving an append, which will
 * wait for its log object anyway, so appends are handed over a few milliseconds' worth at a time. That saves
 * a fifth of the request path (journal/decisions/clients/one-connection.md). Thread-safe.
 */
final class Inbox {
    private static final Duration LINGER = Duration.ofMillis(3);

    /** Timers and stored log objects get their turn between the parts of a flood. */
    private static final int MOST_IN_A_TURN = 256;

    private final Scheduler loop;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean dueNow = new AtomicBoolean();
    private final AtomicBoolean dueSoon = new AtomicBoolean();

    Inbox(Scheduler loop) {
        this.loop = loop;
    }

    void runNow(Runnable task) {
        tasks.add(task);
        wake();
    }

    void runSoon(Runnable task) {
        tasks.add(task);
        if (dueSoon.compareAndSet(false, true)) {
            loop.schedule(LINGER, () -> drain(dueSoon));
        }
    }

    private void wake() {
        if (dueNow.compareAndSet(false, true)) {
            loop.execute(() -> drain(dueNow));
        }
    }

    private void drain(AtomicBoolean due) {
        due.set(false);
        for (int i = 0; i < MOST_IN_A_TURN; i++) {
            Runnable task = tasks.poll();
            if (task == null) {
                return;
            }
            task.run();
        }
        wake();
    }
}
