package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;

/** How long some requests have been failing or waiting without one success. Only the length may be read off the scheduler. */
final class Silence {
    private static final long NOT_WAITING = Long.MIN_VALUE;
    private static final Duration TOO_SHORT_TO_TELL = Duration.ofSeconds(1);

    private final Scheduler scheduler;
    private int unfinished;
    private volatile long sinceNanos = NOT_WAITING;

    Silence(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void begin() {
        unfinished++;
        if (sinceNanos == NOT_WAITING) {
            sinceNanos = scheduler.nanoTime();
        }
    }

    void end(boolean answered) {
        unfinished--;
        if (answered) {
            sinceNanos = unfinished == 0 ? NOT_WAITING : scheduler.nanoTime();
        }
    }

    /** A request that its caller withdraws so soon says nothing against the bucket. */
    void withdraw() {
        if (--unfinished == 0 && length().compareTo(TOO_SHORT_TO_TELL) < 0) {
            sinceNanos = NOT_WAITING;
        }
    }

    Duration length() {
        long since = sinceNanos;
        return since == NOT_WAITING ? Duration.ZERO : Duration.ofNanos(scheduler.nanoTime() - since);
    }
}
