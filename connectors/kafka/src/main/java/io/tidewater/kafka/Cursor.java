package io.tidewater.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The point just after one record of a partition.
 *
 * @param epoch that of the leader which took the record. After an unclean election, offsets are used again in a later one
 */
record Cursor(long offset, int epoch) {
    private static final int UNKNOWN = -1;

    static final Cursor NONE = new Cursor(0, UNKNOWN);

    static Cursor at(long offset) {
        return new Cursor(offset, UNKNOWN);
    }

    static Cursor after(SinkRecord record) {
        int epoch = Originals.of(record).flatMap(ConsumerRecord::leaderEpoch).orElse(UNKNOWN);
        return new Cursor(record.originalKafkaOffset() + 1, epoch);
    }

    /** Further words are the note of {@link Debezium#admit}, or release 0.4's, which no longer mean anything. */
    static Cursor parse(@Nullable String text) {
        if (text == null) {
            return NONE;
        }
        String[] parts = text.split(" ", 2)[0].split("@", 2);
        return new Cursor(Long.parseLong(parts[0]), parts.length == 1 ? UNKNOWN : Integer.parseInt(parts[1]));
    }

    /** Whether the record is new to whoever has had those up to the other cursor: its offset is higher, or its leader later. */
    boolean isAfter(Cursor other) {
        return offset > other.offset || hasLaterLeaderThan(other);
    }

    /** The order in which Kafka took the records: by leader, and then by offset. */
    boolean isBefore(Cursor other) {
        boolean leadersDiffer = hasEpoch() && other.hasEpoch() && epoch != other.epoch;
        return leadersDiffer ? epoch < other.epoch : offset < other.offset;
    }

    boolean hasLaterLeaderThan(Cursor other) {
        return other.hasEpoch() && epoch > other.epoch;
    }

    boolean hasEpoch() {
        return epoch != UNKNOWN;
    }

    @Override
    public String toString() {
        return hasEpoch() ? offset + "@" + epoch : Long.toString(offset);
    }
}
