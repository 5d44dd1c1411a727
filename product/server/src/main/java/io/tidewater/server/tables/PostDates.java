package io.tidewater.server.tables;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Dates the posts that a node receives. Too early a date gets a post refused, so the latest time counts that any of the store's
 * servers has told lately. The node's own clock would make a stale copy look new if it were fast. Thread-safe.
 */
final class PostDates {
    /** A dozen of an idle node's listings. Dates are too late for this long after one wrong time that is ahead. */
    private static final long HOLDS_MILLIS = Duration.ofMinutes(2).toMillis();

    /** Two readings of one clock are this far apart, for rounding and delays. */
    private static final long NOISE_MILLIS = 2_000;

    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

    /** The store's time at a moment of the node's monotonic clock. */
    private record Reading(long storeMillis, long atMillis) {
        long at(long nowMillis) {
            return storeMillis + nowMillis - atMillis;
        }
    }

    private final Scheduler scheduler;
    private final ObjectStore store;
    private @Nullable Reading latest;

    PostDates(Scheduler scheduler, ObjectStore store) {
        this.scheduler = scheduler;
        this.store = store;
        keepLooking(Duration.ZERO);
    }

    synchronized long now() {
        long now = NANOSECONDS.toMillis(scheduler.nanoTime());
        Optional<Long> told = IntStream.range(0, store.buckets().known())
                .mapToObj(bucket -> store.storeTime(Keys.heartbeatsIn(bucket)))
                .flatMap(Optional::stream)
                .map(StoreTime::latestMillis)
                .max(Long::compare);
        if (told.isPresent()
                && (latest == null
                        || told.get() >= latest.at(now) - NOISE_MILLIS
                        || now - latest.atMillis() > HOLDS_MILLIS)) {
            latest = new Reading(told.get(), now);
        }
        return latest == null ? scheduler.wallMillis() : latest.at(now);
    }

    /** A post may come just after a wrong time, and long after the last post. */
    private void keepLooking(Duration pause) {
        scheduler.sleep(pause).thenRun(this::now).whenComplete((_, _) -> keepLooking(LOOK_AGAIN));
    }
}
