package io.tidewater.store.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.store.StoreTime;
import java.util.Optional;

/**
 * What the {@code Date} of a store's answers says of its clock. A slow answer says little, so it only narrows what
 * earlier ones have shown. Thread-safe.
 */
public final class StoreClock {
    /** The header has whole seconds. */
    private static final long ROUNDED_OFF_MILLIS = 1000;

    /** Two clocks that NTP corrects at its highest rate, in opposite directions, part by one in this many. */
    private static final long DRIFT_DIVISOR = 1000;

    private record Known(StoreTime time, long atNanos) {
        StoreTime at(long nowNanos) {
            long passed = NANOSECONDS.toMillis(nowNanos) - NANOSECONDS.toMillis(atNanos);
            long drift = Math.ceilDiv(Math.abs(passed), DRIFT_DIVISOR);
            return new StoreTime(time.earliestMillis() + passed - drift, time.latestMillis() + passed + drift);
        }
    }

    private volatile Optional<Known> known = Optional.empty();

    /** The store read its clock at some moment between these two. An answer that contradicts the earlier ones replaces them. */
    public synchronized void heard(long dateMillis, long askedNanos, long answeredNanos) {
        var told = new StoreTime(
                dateMillis, dateMillis + ROUNDED_OFF_MILLIS + NANOSECONDS.toMillis(answeredNanos - askedNanos));
        StoreTime narrowed = at(answeredNanos)
                .map(before -> new StoreTime(
                        Math.max(before.earliestMillis(), told.earliestMillis()),
                        Math.min(before.latestMillis(), told.latestMillis())))
                .filter(both -> both.earliestMillis() <= both.latestMillis())
                .orElse(told);
        known = Optional.of(new Known(narrowed, answeredNanos));
    }

    public Optional<StoreTime> at(long nowNanos) {
        return known.map(last -> last.at(nowNanos));
    }
}
