package io.tidewater.store.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.store.StoreTime;

/** An answer's {@code Date}, which the store read off its clock at some moment between two of this process's. */
record DatedAnswer(long dateMillis, long askedNanos, long answeredNanos) {
    /** The header has whole seconds. */
    private static final long ROUNDED_OFF_MILLIS = 1000;

    StoreTime at(long nowNanos) {
        return new StoreTime(
                dateMillis + NANOSECONDS.toMillis(nowNanos - answeredNanos),
                dateMillis + ROUNDED_OFF_MILLIS + NANOSECONDS.toMillis(nowNanos - askedNanos));
    }
}
