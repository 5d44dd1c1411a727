package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long rows are kept, counted from the time that they hold in a column. With neither field it is for ever.
 *
 * @param column a top-level date, timestamp or timestamptz. A row that has null there is kept
 */
public record Retention(@Nullable String column, @Nullable Long keepMillis) {
    public static final Retention FOREVER = new Retention(null, null);

    private static final Duration SHORTEST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofDays(365_000);

    public Retention {
        if ((column == null) != (keepMillis == null)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "a retention has both a column and a period, or neither to keep rows for ever");
        }
        if (keepMillis != null && (keepMillis < SHORTEST.toMillis() || keepMillis > LONGEST.toMillis())) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "rows can be kept for 1 second to 1,000 years");
        }
    }

    public static boolean canGoBy(Field column) {
        return switch (column.type().kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }

    public static void requireTime(Field column) {
        if (!canGoBy(column)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "rows expire by a date, timestamp or timestamptz, and column \"" + column.name() + "\" is a "
                            + column.type());
        }
    }

    public static Retention of(String column, Duration keep) {
        return new Retention(column, keep.toMillis());
    }
}
