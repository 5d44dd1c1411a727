package io.tidewater.kafka;

/**
 * What {@link Debezium} must know of a partition's earlier events to judge the next. It is stored with the cursor.
 *
 * @param key a hash of the key's schema
 * @param columns a hash of the row's schema, which is empty before the first event that has one
 * @param columnsSince the source's log position at the first event with those columns, or 0
 */
record Note(
        String key,
        boolean inSnapshot,
        String columns,
        long columnsSince,
        Inserts inserts,
        boolean wasDelete,
        SourceColumns had) {
    static final Note NONE = new Note("", false, "", 0, Inserts.NONE, false, SourceColumns.NONE);

    Note with(SourceColumns next) {
        return new Note(key, inSnapshot, columns, columnsSince, inserts, wasDelete, next);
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
                        Inserts.parse(words[4]),
                        Boolean.parseBoolean(words[5]),
                        SourceColumns.parse(words[6]));
    }

    @Override
    public String toString() {
        return equals(NONE)
                ? ""
                : key + "," + inSnapshot + "," + columns + "," + columnsSince + "," + inserts + "," + wasDelete + ","
                        + had;
    }
}
