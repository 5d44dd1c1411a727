package io.tidewater.kafka;

/**
 * What {@link Debezium} must know of a partition's earlier events to judge the next. It is stored with the cursor.
 *
 * @param key a hash of the key's schema
 * @param columns a hash of the row's schema, which is empty before the first event that has one
 * @param columnsSince the source's log position at the first event with those columns, or 0
 * @param lastMove the last change of a key in the transaction that is under way
 */
record Note(String key, boolean inSnapshot, String columns, long columnsSince, Position lastMove, boolean wasDelete) {
    static final Note NONE = new Note("", false, "", 0, Position.NONE, false);

    /** Each part is 0 if the event does not give it. */
    record Position(long transaction, long lsn) {
        static final Position NONE = new Position(0, 0);
    }

    /** Release 0.4 left other words after its cursors. */
    static Note parse(String text) {
        String[] words = text.split(",", -1);
        return words.length != 7
                ? NONE
                : new Note(
                        words[0],
                        Boolean.parseBoolean(words[1]),
                        words[2],
                        Long.parseLong(words[3]),
                        new Position(Long.parseLong(words[4]), Long.parseLong(words[5])),
                        Boolean.parseBoolean(words[6]));
    }

    @Override
    public String toString() {
        return equals(NONE)
                ? ""
                : key + "," + inSnapshot + "," + columns + "," + columnsSince + "," + lastMove.transaction() + ","
                        + lastMove.lsn() + "," + wasDelete;
    }
}
