package io.tidewater.core.shard.calls;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the store's time that hold even if one of its servers has a wrong clock. After a leap they span both the new time
 * and the one that it would have been, until the leap has lasted for a while. One thread at a time may use it.
 */
final class WaryClock {
    private static final long LEAST_LEAP_MILLIS = 2_000;
    private static final long DRIFT_DIVISOR = 1_000;

    private final Supplier<StoreTime> store;
    private final LongSupplier nanos;
    private final Duration probation;

    private StoreTime believed;
    private long believedAtNanos;
    private @Nullable Long leaptAtNanos;

    WaryClock(Supplier<StoreTime> store, LongSupplier nanos, Duration probation) {
        this.store = store;
        this.nanos = nanos;
        this.probation = probation;
        this.believed = store.get();
        this.believedAtNanos = nanos.getAsLong();
    }

    StoreTime now() {
        StoreTime told = store.get();
        long nowNanos = nanos.getAsLong();
        long passed = NANOSECONDS.toMillis(nowNanos - believedAtNanos);
        long earliest = believed.earliestMillis() + passed;
        long latest = believed.latestMillis() + passed;
        long apart = Math.max(earliest - told.latestMillis(), told.earliestMillis() - latest);
        if (apart > LEAST_LEAP_MILLIS + passed / DRIFT_DIVISOR) {
            leaptAtNanos = leaptAtNanos == null ? nowNanos : leaptAtNanos;
            if (nowNanos - leaptAtNanos < probation.toNanos()) {
                return new StoreTime(Math.min(earliest, told.earliestMillis()), Math.max(latest, told.latestMillis()));
            }
        }
        believed = told;
        believedAtNanos = nowNanos;
        leaptAtNanos = null;
        return told;
    }
}
