package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Notices single requests that keep failing, which a bucket's silence does not show while others succeed. Thread-safe. */
final class Refusals {
    /** Hedges can account for this many attempts though none has failed. */
    private static final int INNOCENT_ATTEMPTS = 3;

    private final Scheduler clock;
    private final AtomicReference<@Nullable Refusal> longest = new AtomicReference<>();

    Refusals(Scheduler clock) {
        this.clock = clock;
    }

    /** The same way to send an attempt, which now counts them. They must be sent from one thread. */
    <T> Supplier<T> counting(String key, long sizeBytes, boolean writes, Supplier<T> send) {
        return new Supplier<>() {
            private int attempts;
            private long firstNanos;

            @Override
            public T get() {
                long now = clock.nanoTime();
                if (++attempts == 1) {
                    firstNanos = now;
                } else if (attempts > INNOCENT_ATTEMPTS) {
                    note(new Refusal(key, sizeBytes, writes, Duration.ofNanos(now - firstNanos)));
                }
                return send.get();
            }
        };
    }

    Optional<Refusal> take() {
        return Optional.ofNullable(longest.getAndSet(null));
    }

    private void note(Refusal refusal) {
        longest.updateAndGet(held -> held == null || held.lasted().compareTo(refusal.lasted()) < 0 ? refusal : held);
    }
}
