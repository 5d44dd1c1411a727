package io.tidewater.api.rows;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;

/** Dates as days and timestamps as microseconds, in the years 1 to 9999: all that Python and SQL readers can show. */
public final class Times {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_DAY = 86_400_000_000L;

    static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    static final long FIRST_MICRO = FIRST_DAY * MICROS_PER_DAY;
    static final long LAST_MICRO = (LAST_DAY + 1) * MICROS_PER_DAY - 1;

    static final String TOO_FINE = " has nanoseconds: round it to microseconds, or ask to have them cut"
            + " (--cut-nanoseconds in a load, cut_nanoseconds over HTTP or in Python, cutNanoseconds() in Java, cut-nanoseconds in a sink)";

    private Times() {}

    public static Instant instant(long micros) {
        return Instant.ofEpochSecond(
                Math.floorDiv(micros, MICROS_PER_SECOND), Math.floorMod(micros, MICROS_PER_SECOND) * 1_000);
    }

    /** Drops any nanoseconds. A caller that stores the result must have dealt with them. */
    public static long micros(Instant instant) {
        long seconds = instant.getEpochSecond();
        if (seconds < FIRST_MICRO / MICROS_PER_SECOND || seconds > LAST_MICRO / MICROS_PER_SECOND) {
            throw outOfRange();
        }
        return seconds * MICROS_PER_SECOND + instant.getNano() / 1_000;
    }

    public static int days(LocalDate date) {
        long days = date.toEpochDay();
        if (days < FIRST_DAY || days > LAST_DAY) {
            throw outOfRange();
        }
        return (int) days;
    }

    /** The refusal of a time that is finer than a column, in words that serve every kind of writer. */
    public static BadRowException tooFine(String time) {
        return new BadRowException(time + TOO_FINE);
    }

    public static BadRowException outOfRange() {
        return new BadRowException("the date is outside the years 1 to 9999");
    }

    static Object withoutZone(Object value) {
        if (value instanceof OffsetDateTime time) {
            return time.toInstant();
        }
        return value instanceof ZonedDateTime time ? time.toInstant() : value;
    }
}
