package io.tidewater.core.node;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hands calls to the loop in the order of their arrival. Waking a thread costs as much as ten appends, which will wait
 * for their log object anyway. So appends linger, and a log fetches them just before it writes (journal/append-path.md).
 * Thread-safe.
 */
final class Inbox {
    private static final Duration LINGER = Duration.ofMillis(3);

    /** While {@link #CROWD} calls come between two looks, the loop looks this seldom, and nobody has to wake it. */
    private static final Duration CROWDED_LINGER = Duration.ofMillis(20);

    private static final int CROWD = 32;

    /** Timers and stored log objects get their turn between the parts of a flood. */
    private static final int MOST_IN_A_TURN = 256;

    private final Scheduler loop;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean dueNow = new AtomicBoolean();
    private final AtomicBoolean dueSoon = new AtomicBoolean();
    private long takenSinceLook;

    Inbox(Scheduler loop) {
        this.loop = loop;
    }

    void runNow(Runnable task) {
        tasks.add(task);
        wake();
    }

    void runSoon(Runnable task) {
        tasks.add(task);
        if (!dueSoon.get() && dueSoon.compareAndSet(false, true)) {
            loop.schedule(LINGER, this::look);
        }
    }

    /** Runs what is waiting. On the loop. */
    void drain() {
        for (int i = 0; i < MOST_IN_A_TURN; i++) {
            Runnable task = tasks.poll();
            if (task == null) {
                return;
            }
            takenSinceLook++;
            task.run();
        }
        wake();
    }

    private void look() {
        drain();
        if (takenSinceLook >= CROWD) {
            loop.schedule(CROWDED_LINGER, this::look);
        } else {
            dueSoon.set(false);
            drain();
        }
        takenSinceLook = 0;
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
