package io.tidewater.kafka;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;

/** A topic of one partition, with its connector's committed offset. */
final class FakeTopic implements TopicIds {
    final TopicPartition partition = new TopicPartition("clicks", 0);
    final TreeMap<Long, SinkRecord> records = new TreeMap<>();
    long end;
    long committed;
    String note = "";
    String cluster = "first";
    boolean known = true;
    boolean outdated;
    private int incarnation = 1;

    void write(Object value) {
        var schema = value instanceof Struct struct ? struct.schema() : null;
        records.put(end, new SinkRecord(partition.topic(), 0, null, null, schema, value, end));
        end++;
    }

    void writeIds(long from, long to) {
        for (long id = from; id < to; id++) {
            write(Map.of("id", id));
        }
    }

    void makeAgain() {
        incarnation++;
        records.clear();
        end = 0;
        committed = 0;
        note = "";
    }

    @Override
    public String clusterId() {
        return cluster;
    }

    @Override
    public Map<TopicPartition, String> fetchCommitNotes(Collection<TopicPartition> partitions) {
        return Map.of(partition, note);
    }

    @Override
    public Map<String, Uuid> fetch(Set<String> topics) {
        return known ? Map.of(partition.topic(), new Uuid(7, outdated ? incarnation - 1 : incarnation)) : Map.of();
    }
}
