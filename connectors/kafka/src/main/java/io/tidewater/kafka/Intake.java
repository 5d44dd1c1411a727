package io.tidewater.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Holds a run's records from their delivery until they are taken, which waits for the end of their transactions. */
final class Intake {
    private static final long MOST_WAIT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** The committed records among those up to {@code last}. */
    record Ready(List<SinkRecord> records, SinkRecord last) {}

    private final TopicPartition partition;
    private final @Nullable Topics witness;
    private final LongSupplier nanos;
    private final List<SinkRecord> held = new ArrayList<>();
    private long movedNanos;

    /** Without a witness, every record counts as committed. */
    Intake(TopicPartition partition, @Nullable Topics witness, LongSupplier nanos) {
        this.partition = partition;
        this.witness = witness;
        this.nanos = nanos;
    }

    /** Leaves out those that it holds already. */
    void add(List<SinkRecord> records) {
        if (held.isEmpty()) {
            movedNanos = nanos.getAsLong();
            held.addAll(records);
        } else {
            Cursor last = Cursor.after(held.get(held.size() - 1));
            records.stream()
                    .dropWhile(record -> !Cursor.after(record).isAfter(last))
                    .forEach(held::add);
        }
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    @Nullable
    Ready peek() {
        if (held.isEmpty()) {
            return null;
        } else if (witness == null) {
            return new Ready(List.copyOf(held), held.get(held.size() - 1));
        }
        Cursor first = Cursor.after(held.get(0));
        List<SinkRecord> asked = held.stream()
                .takeWhile(record -> Cursor.after(record).epoch() == first.epoch())
                .toList();
        var committed =
                witness.fetchCommitted(partition, first.offset() - 1, Cursor.after(asked.get(asked.size() - 1)));
        List<SinkRecord> decided = asked.stream()
                .takeWhile(record -> record.originalKafkaOffset() < committed.decidedBefore())
                .toList();
        if (decided.isEmpty()) {
            if (nanos.getAsLong() - movedNanos > MOST_WAIT_NANOS) {
                throw BrokenRun.undecided(first.offset() - 1);
            }
            return null;
        }
        movedNanos = nanos.getAsLong();
        return new Ready(
                decided.stream()
                        .filter(record -> committed.offsets().contains(record.originalKafkaOffset()))
                        .toList(),
                decided.get(decided.size() - 1));
    }

    void removeUpTo(Cursor last) {
        held.subList(
                        0,
                        (int) held.stream()
                                        .takeWhile(
                                                record -> !Cursor.after(record).equals(last))
                                        .count()
                                + 1)
                .clear();
    }
}
