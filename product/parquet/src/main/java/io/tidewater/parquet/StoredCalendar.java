package io.tidewater.parquet;

import io.tidewater.api.rows.Times;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;

/**
 * Whether a file counts days before October 1582 in the Julian calendar. Hive and Spark 2 do, as later Sparks do on
 * request, and only the footer says so.
 *
 * @param cutsNanoseconds whether the file's user has asked to have finer times cut to microseconds
 */
record StoredCalendar(boolean julian, boolean julianInt96, boolean cutsNanoseconds) {
    private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

    /** Before this, such writers also disagree with today's on the offsets of time zones. */
    private static final long FIRST_SURE_MICROS = LocalDate.of(1900, 1, 1).toEpochDay() * Times.MICROS_PER_DAY;

    static StoredCalendar of(Map<String, String> properties, boolean cutsNanoseconds) {
        boolean fromSpark = properties.containsKey("org.apache.spark.sql.parquet.row.metadata");
        String spark = properties.getOrDefault("org.apache.spark.version", fromSpark ? "2.3" : "");
        boolean old = spark.matches("[12]\\..*") || "false".equals(properties.get("writer.date.proleptic"));
        return new StoredCalendar(
                old || properties.containsKey("org.apache.spark.legacyDateTime"),
                old || spark.startsWith("3.0.") || properties.containsKey("org.apache.spark.legacyINT96"),
                cutsNanoseconds);
    }

    /** The day that has the same year, month and day in today's calendar. A 29 February that it lacks is 1 March. */
    static long fromJulian(long day) {
        if (day >= FIRST_GREGORIAN_DAY) {
            return day;
        }
        var calendar = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
        calendar.setTimeInMillis(TimeUnit.DAYS.toMillis(day));
        int year = calendar.get(Calendar.YEAR);
        int month = calendar.get(Calendar.MONTH) + 1;
        LocalDate first = LocalDate.of(calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year, month, 1);
        return first.toEpochDay() + calendar.get(Calendar.DAY_OF_MONTH) - 1;
    }

    static long requireSure(String column, long micros) {
        if (micros < FIRST_SURE_MICROS) {
            throw new IllegalArgumentException("column " + column + " has a time before 1900 in the legacy calendar of"
                    + " Spark or Hive, whose meaning depends on the writer's time zone; save it with Spark's"
                    + " datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED");
        }
        return micros;
    }
}
