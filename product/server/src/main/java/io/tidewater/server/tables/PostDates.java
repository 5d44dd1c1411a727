package io.tidewater.server.tables;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.WaryClock;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Dates the posts that a node receives. Too early a date gets a post refused, so every bucket's clock counts, and a leap back is not
 * believed at once. The node's own clock would make a stale copy look new if it were fast. Thread-safe.
 */
final class PostDates {
    /** Short, since dates are too late for this long if the time before the leap was the wrong one. */
    private static final Duration PROBATION = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final ObjectStore store;
    private @Nullable WaryClock clock;

    PostDates(Scheduler scheduler, ObjectStore store) {
        this.scheduler = scheduler;
        this.store = store;
        this.clock = clockIfTold();
    }

    synchronized long now() {
        if (clock == null) {
            clock = clockIfTold();
        }
        return clock == null ? scheduler.wallMillis() : clock.now().latestMillis();
    }

    private @Nullable WaryClock clockIfTold() {
        return told().map(first -> new WaryClock(() -> told().orElse(first), scheduler::nanoTime, PROBATION))
                .orElse(null);
    }

    private Optional<StoreTime> told() {
        return IntStream.range(0, store.buckets().known())
                .mapToObj(bucket -> store.storeTime(Keys.heartbeatsIn(bucket)))
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(StoreTime::latestMillis));
    }
}
