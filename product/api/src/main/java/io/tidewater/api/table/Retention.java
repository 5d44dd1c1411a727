package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** A table keeps a row for this long after the time in one of its columns. The column is known by its id, so no renaming can change what goes. */
public record Retention(int fieldId, long keepMillis) {
    private static final ZoneOffset LAST_ZONE = ZoneOffset.ofHours(-12);
    private static final Duration SHORTEST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofDays(36_500);

    /** As people give it, and as a namespace keeps it for its new tables. */
    public record ByName(String column, long keepMillis) {

        public ByName {
            requireInRange(keepMillis);
        }

        /** What would set it on the command line. */
        public String asFlags() {
            Duration keep = Duration.ofMillis(keepMillis);
            boolean wholeDays = keep.equals(Duration.ofDays(keep.toDays()));
            return "--column " + column + " --keep " + (wholeDays ? keep.toDays() + "d" : keep.toSeconds() + "s");
        }

        /** Fails as {@link ErrorCode#BAD_REQUEST} unless that is a column of times. */
        public Retention boundTo(Schema schema) {
            Field field = schema.indexOf(column) >= 0 ? schema.field(column) : schema.fieldAt(column);
            return new Retention(field.id(), keepMillis).checkedAgainst(schema);
        }

        public boolean fits(Schema schema) {
            return schema.indexOf(column) >= 0 && holdsTimes(schema.field(column));
        }
    }

    public Retention {
        requireInRange(keepMillis);
    }

    /** Under the name that its column has in this schema. */
    public ByName namedIn(Schema schema) {
        return new ByName(columnIn(schema).name(), keepMillis);
    }

    /**
     * The filter that the rows pass which have expired by then. A date expires once all of its day has. A date or a time
     * without a zone may be local to any place, so it expires only once it has in the last zone on Earth. A null never expires.
     */
    public String expiredAt(long nowMillis, Schema schema) {
        Field column = columnIn(schema);
        Instant oldestKept = Instant.ofEpochMilli(nowMillis - keepMillis);
        Object literal = switch (column.type().kind()) {
            case DATE -> LocalDate.ofInstant(oldestKept, LAST_ZONE);
            case TIMESTAMP -> LocalDateTime.ofInstant(oldestKept, LAST_ZONE);
            default -> oldestKept;
        };
        return "\"" + column.name().replace("\"", "\"\"") + "\" < '" + literal + "'";
    }

    Retention checkedAgainst(Schema schema) {
        Field column = columnIn(schema);
        if (!holdsTimes(column)) {
            throw refusal("retention needs a column of dates or timestamps, and \"" + column.name() + "\" is "
                    + column.type());
        }
        return this;
    }

    private Field columnIn(Schema schema) {
        return schema.fields().stream()
                .filter(field -> field.id() == fieldId)
                .findFirst()
                .orElseThrow(
                        () -> refusal("retention goes by one of the table's own columns, and not by a nested field"));
    }

    private static boolean holdsTimes(Field column) {
        return List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(column.type());
    }

    static void requireInRange(long keepMillis) {
        if (keepMillis < SHORTEST.toMillis() || keepMillis > LONGEST.toMillis()) {
            throw refusal("rows can be kept for between one second and 36,500 days, not " + keepMillis + " ms");
        }
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
