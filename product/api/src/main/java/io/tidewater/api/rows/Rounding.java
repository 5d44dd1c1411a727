package io.tidewater.api.rows;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.function.IntPredicate;

/**
 * Says which digits a value may lose on its way into a column. A value loses none unless some person has agreed, either by
 * choosing the column's type or by asking for it.
 *
 * @param cutsNanoseconds whether the writer has asked to have times cut to microseconds. Otherwise a finer time is refused
 * @param isGained tells by a field's id whether writers brought it. A {@code double} of that kind refuses to round
 */
public record Rounding(boolean cutsNanoseconds, IntPredicate isGained) {
    public static final Rounding USUAL = new Rounding(false, id -> false);

    /** For a table that gains columns. Nothing records who added a column, so all that it was not created with count as gained. */
    public static Rounding gainingSince(Schema first) {
        int lastChosen = first.highestId();
        return new Rounding(false, id -> id > lastChosen);
    }

    public Rounding cuttingNanoseconds(boolean cuts) {
        return new Rounding(cuts, isGained);
    }

    boolean keepsEveryDigitIn(Field field) {
        return isGained.test(field.id());
    }
}
