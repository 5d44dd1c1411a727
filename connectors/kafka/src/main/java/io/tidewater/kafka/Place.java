package io.tidewater.kafka;

/**
 * Where the reading of a partition can go on.
 *
 * @param last is after the last record that the sink has dealt with, or {@link Cursor#NONE}. It lies beyond the offset while the
 *     sink searches for records that reuse offsets
 */
record Place(long offset, Cursor last) {
    /** Bounds what is read twice where a transform drops most records. */
    private static final int MOST_STEPS_BACK = 1_000;

    static Place at(long offset) {
        return new Place(offset, Cursor.NONE);
    }

    /** Every record up to here has been dealt with. */
    Cursor passed() {
        return new Cursor(Math.max(offset, last.offset()), last.epoch());
    }

    /** The last record is read once more, to see whether Kafka still has it. */
    long seekOffset(long earliest) {
        long back = last.hasEpoch() ? Math.max(last.offset() - 1, offset - MOST_STEPS_BACK) : offset;
        // A seek before the earliest offset leaves the choice to the consumer's auto.offset.reset.
        return Math.max(earliest, Math.min(offset, back));
    }

    /**
     * Whether the first record from {@link #seekOffset} on leaves open that a later leader has used earlier offsets again. It may
     * lie beyond this place even so, if the last record's offset now holds a transaction's marker or a record that is filtered out.
     */
    boolean isPutInDoubtBy(Cursor first) {
        return offset > 0 && first.hasLaterLeaderThan(last);
    }
}
