package io.tidewater.formats.batch;

import io.tidewater.api.rows.Times;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** What a number counts, from the start of 1970 in UTC, where it stands for a time. Nothing in a text file says so. */
public enum EpochUnit {
    S(6),
    MS(3),
    US(0),
    NS(-3);

    private static final Pattern COUNT = Pattern.compile("-?\\d{1,19}(?:\\.\\d{1,9})?");

    private final int digitsToMicros;

    EpochUnit(int digitsToMicros) {
        this.digitsToMicros = digitsToMicros;
    }

    public static boolean isCount(String text) {
        return COUNT.matcher(text).matches();
    }

    public LocalDateTime timeOf(String count) {
        BigDecimal micros = new BigDecimal(count).movePointRight(digitsToMicros);
        if (micros.toBigInteger().bitLength() >= Long.SIZE) {
            throw Times.outOfRange();
        }
        BigDecimal whole = micros.setScale(0, RoundingMode.FLOOR);
        // The column refuses or cuts these, so a rest that is smaller still must not vanish here.
        int nanos = Math.min(
                999,
                micros.subtract(whole)
                        .movePointRight(3)
                        .setScale(0, RoundingMode.UP)
                        .intValue());
        return LocalDateTime.ofInstant(Times.instant(whole.longValue()).plusNanos(nanos), ZoneOffset.UTC);
    }
}
