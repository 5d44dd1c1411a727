package io.tidewater.kafka;

import io.tidewater.client.stream.StreamWriter;
import java.util.Objects;

/**
 * The last word of a cursor, which says where it was written. It travels with the rows, so it shows a restore or an accepted loss
 * whatever has become of Kafka's commits.
 *
 * @param home stands for the table's id, which a restore changes, and the era of its tokens, which an accepted loss changes
 * @param reading is the {@linkplain Ledger#id ledger} under which the stream last took a new record, and so was past its gaps
 * @param asks whether that ledger's tasks have stopped instead, for an operator to decide on the gaps
 */
record Stamp(String home, String reading, boolean asks) {
    static final String SIGN = "#";

    /** A cursor that has none is taken to be at home. */
    static Stamp of(StreamWriter writer) {
        String cursor = Objects.requireNonNullElse(writer.cursor(), "");
        if (!cursor.contains(SIGN)) {
            return new Stamp(homeOf(writer), "", false);
        }
        String[] parts = cursor.substring(cursor.indexOf(SIGN) + 1).split("[.?]", -1);
        return new Stamp(parts[0], parts[1], cursor.contains("?"));
    }

    static String homeOf(StreamWriter writer) {
        return Ledger.keyOf(writer.table().id() + " " + writer.era());
    }

    @Override
    public String toString() {
        return SIGN + home + (asks ? '?' : '.') + reading;
    }
}
