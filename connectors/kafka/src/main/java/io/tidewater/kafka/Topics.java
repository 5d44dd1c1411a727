package io.tidewater.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;

/** What Kafka knows and Connect does not tell a sink. */
interface Topics extends AutoCloseable {
    /** Before {@code decidedBefore}, any other offset holds no committed record. */
    record Committed(long decidedBefore, Set<Long> offsets) {}

    /** The ids now, which tell a topic from an earlier one of its name. A topic that does not exist is left out. */
    Map<String, Uuid> fetchIds(Set<String> topics);

    /** How many the topic had when {@link #fetchIds} last found it. */
    int partitionsOf(String topic);

    String clusterId();

    /** Leaves out the partitions whose topic does not exist, and refuses a topic that has no id. */
    default Map<TopicPartition, Source> fetchSources(Collection<TopicPartition> partitions) {
        var sources = new HashMap<TopicPartition, Source>();
        Set<String> names = partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
        Map<String, Uuid> ids = names.isEmpty() ? Map.of() : fetchIds(names);
        for (TopicPartition partition : partitions) {
            Uuid id = ids.get(partition.topic());
            if (Uuid.ZERO_UUID.equals(id)) {
                throw new ConnectException(
                        "the brokers give the topic " + partition.topic() + " no id, so the sink could"
                                + " not tell if it was made again. Use brokers with topic ids, as Kafka's have from 2.8");
            } else if (id != null) {
                sources.put(partition, new Source(clusterId(), id));
            }
        }
        return sources;
    }

    static ConnectException unknown(TopicPartition partition) {
        return new ConnectException("the brokers in " + SinkSettings.BROKERS + " have no topic " + partition.topic()
                + ": name those that this connector reads from");
    }

    /** The connector's committed offsets, for the partitions that have one. */
    Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions);

    /** The first offset that each partition still has. Only its leader knows, so an answer may be late, or fail as retriable. */
    Map<TopicPartition, CompletableFuture<Long>> fetchEarliest(Collection<TopicPartition> partitions);

    /** The same for the offset that each partition's next record will get. */
    Map<TopicPartition, CompletableFuture<Long>> fetchEnds(Collection<TopicPartition> partitions);

    /** Whether records may be missing from the middle of the topic. That is so too if the brokers will not tell. */
    boolean mayBeCompacted(String topic);

    /** Which of one leader's records in this range are known to be committed. It waits only briefly. */
    Committed fetchCommitted(TopicPartition partition, long from, Cursor to);

    /** Drops what {@link #fetchCommitted} has read ahead. */
    default void forget(TopicPartition partition) {}

    @Override
    default void close() {}
}
