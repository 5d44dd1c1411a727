package io.tidewater.core.port;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A table's retention at one instant: which rows have expired, and which are close enough in age to share a file. */
public record Expiry(Field column, long periodMillis, long nowMillis) {
    /** Compaction joins only files that lie in the same such fraction of the period, so a file soon expires whole. */
    private static final int AGES = 16;

    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    public boolean hasRuleOf(@Nullable Expiry other) {
        return other != null && column.equals(other.column) && periodMillis == other.periodMillis;
    }

    /** How often a table is worth a look. */
    public long intervalMillis() {
        return Math.ceilDiv(ageMillis(), 2);
    }

    /** A file that has only partly expired is left to go whole, unless it spans more than two ages. */
    public Erasure erasure() {
        long cutoff = nowMillis - periodMillis;
        return new Erasure(null, before(cutoff), before(cutoff - 2 * ageMillis()), null);
    }

    /** The age that a value of the column falls in, given as days or microseconds. All the future is one age. */
    public long ageOf(long value) {
        long millis = isDate() ? value * DAY_MILLIS : Math.floorDiv(value, 1000);
        return Math.floorDiv(
                Math.clamp(millis, nowMillis - periodMillis - ageMillis(), nowMillis + ageMillis()), ageMillis());
    }

    private long ageMillis() {
        return Math.ceilDiv(periodMillis, AGES);
    }

    /** A date is before an instant once its whole day is, in UTC. */
    private Filter before(long millis) {
        var literal = new ColumnBuilder(column);
        if (isDate()) {
            literal.appendInt(Math.toIntExact(Math.floorDiv(millis, DAY_MILLIS)));
        } else {
            literal.appendLong(millis * 1000);
        }
        return new Filter.Compare(column, Filter.Operator.LESS, literal.build());
    }

    private boolean isDate() {
        return column.type().kind() == Type.Kind.DATE;
    }
}
