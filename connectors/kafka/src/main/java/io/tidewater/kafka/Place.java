package io.tidewater.kafka;

import java.util.function.LongSupplier;

/**
 * Where the reading of a partition can go on.
 *
 * @param last is after the last record that the sink was given before this place, or {@link Cursor#NONE}
 */
record Place(long offset, Cursor last) {
    /** Bounds what is read twice where a transform drops most records. */
    private static final int MOST_STEPS_BACK = 1_000;

    static Place at(long offset) {
        return new Place(offset, Cursor.NONE);
    }

    /** The last record is read once more, to see whether Kafka still has it. */
    long seekOffset(LongSupplier earliest) {
        if (!last.hasEpoch()) {
            return offset;
        }
        long back = Math.max(last.offset() - 1, offset - MOST_STEPS_BACK);
        return Math.min(offset, Math.max(back, earliest.getAsLong()));
    }

    /** Whether the first record from {@link #seekOffset} on shows that a later leader has used earlier offsets again. */
    boolean isContradictedBy(Cursor first) {
        return first.offset() <= Math.max(offset, last.offset()) && first.hasLaterLeaderThan(last);
    }
}
