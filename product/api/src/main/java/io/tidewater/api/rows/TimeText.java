package io.tidewater.api.rows;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A date or a time in one of the spellings that have only one reading: the year comes first, or the month has its English
 * name. So 01/02/2024 is not among them, and nor is a zone such as CST, which several countries use.
 *
 * @param time null if the text is only a date
 * @param zone null if the text names none
 */
record TimeText(
        LocalDate date, @Nullable LocalTime time, @Nullable ZoneId zone) {
    private static final String WEEKDAY = "(?:(?<weekday>(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*+),? )?";
    private static final String DAY = "(?<day>\\d\\d?)";
    private static final String ORDINAL = DAY + "(?:st|nd|rd|th)?";
    private static final String MONTH = "(?<month>[a-z]{3,9})\\.?";
    private static final String YEAR = "(?<year>\\d{4})";

    /** Go and JavaScript write the zone's name after the offset, which alone decides. */
    private static final String ZONE_NAME = "(?: (?-i:[A-Z]{2,4}T|UTC)| \\([a-z ]+\\))?";

    private static final String CLOCK = "(?:(?:[T:]|,? (?:at )?)(?<hour>\\d\\d?):(?<minute>\\d\\d)"
            + "(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?(?:\\h?(?<half>[ap])m)?"
            + " ?(?:(?:UTC|GMT)?(?<offset>[-+]\\d\\d(?:\\d\\d|(?::\\d\\d){0,2}))" + ZONE_NAME
            + "|(?<utc>Z|UTC|GMT)|(?<region>[a-z]+/[a-z_/-]+))?"
            + "(?<note>\\[[\\w/+-]+])?)?";

    private static final List<Pattern> SPELLINGS = List.of(
            spelling(YEAR + "[-/.](?<month>\\d\\d?)[-/.]" + DAY),
            spelling(ORDINAL + "[-/ ]" + MONTH + "[-/ ]" + YEAR),
            spelling(MONTH + " " + ORDINAL + ",? " + YEAR),
            // C's ctime and the date command put the year last.
            Pattern.compile(WEEKDAY + MONTH + " {1,2}" + DAY + CLOCK + " " + YEAR, Pattern.CASE_INSENSITIVE));

    private static Pattern spelling(String date) {
        return Pattern.compile(WEEKDAY + date + CLOCK, Pattern.CASE_INSENSITIVE);
    }

    /** Null if the text has none of the spellings, or names no real date or no single instant. */
    static @Nullable TimeText read(String text) {
        for (Pattern spelling : SPELLINGS) {
            Matcher parts = spelling.matcher(text);
            if (parts.matches()) {
                try {
                    return of(parts);
                } catch (DateTimeException notReal) {
                    return null;
                }
            }
        }
        return null;
    }

    /** A date alone stands for its midnight. */
    LocalDateTime local() {
        return date.atTime(time == null ? LocalTime.MIDNIGHT : time);
    }

    /** A time without a zone is in UTC. */
    Instant instant() {
        return local().atZone(zone == null ? ZoneOffset.UTC : zone).toInstant();
    }

    private static TimeText of(Matcher parts) {
        String month = parts.group("month");
        LocalDate date = LocalDate.of(
                number(parts, "year"),
                Character.isDigit(month.charAt(0)) ? Month.of(number(parts, "month")) : named(Month.values(), month),
                number(parts, "day"));
        String weekday = parts.group("weekday");
        if (weekday != null && named(DayOfWeek.values(), weekday) != date.getDayOfWeek()) {
            throw new DateTimeException("the date falls on another day of the week");
        }
        if (parts.group("hour") == null) {
            return new TimeText(date, null, null);
        }
        String fraction = parts.group("fraction") == null ? "" : parts.group("fraction");
        int nanos = Integer.parseInt(fraction + "0".repeat(9 - fraction.length()));
        LocalTime time = LocalTime.of(hour(parts), number(parts, "minute"), number(parts, "second"), nanos);
        return new TimeText(date, time, zone(parts, date.atTime(time)));
    }

    private static int hour(Matcher parts) {
        int hour = number(parts, "hour");
        String half = parts.group("half");
        if (half != null && (hour < 1 || hour > 12)) {
            throw new DateTimeException("AM and PM need an hour from 1 to 12");
        }
        return half == null ? hour : hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
    }

    /** Java writes the region in brackets after the offset, which alone decides. */
    private static @Nullable ZoneId zone(Matcher parts, LocalDateTime local) {
        if (parts.group("offset") != null) {
            return ZoneOffset.of(parts.group("offset"));
        }
        if (parts.group("utc") != null) {
            return ZoneOffset.UTC;
        }
        if (parts.group("note") != null) {
            throw new DateTimeException("a region in brackets needs an offset before it");
        }
        ZoneId region = parts.group("region") == null ? null : ZoneId.of(parts.group("region"));
        if (region != null && region.getRules().getValidOffsets(local).size() != 1) {
            throw new DateTimeException("the clocks there skip or repeat that time");
        }
        return region;
    }

    /** Takes a whole name, or its first three or more letters. */
    private static <T extends Enum<T>> T named(T[] choices, String name) {
        for (T choice : choices) {
            if (choice.name().startsWith(name.toUpperCase(Locale.ROOT))) {
                return choice;
            }
        }
        throw new DateTimeException("no month or day is called " + name);
    }

    private static int number(Matcher parts, String group) {
        return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
    }
}
