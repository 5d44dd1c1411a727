package io.tidewater.kafka;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What Kafka knows and Connect does not tell a sink. */
interface Topics extends AutoCloseable {
    /** Before {@code decidedBefore}, any other offset holds no committed record. */
    record Committed(long decidedBefore, Set<Long> offsets) {}

    /** The ids now, which tell a topic from an earlier one of its name. A topic that does not exist is left out. */
    Map<String, Uuid> fetchIds(Set<String> topics);

    String clusterId();

    /** The connector's committed offsets, for the partitions that have one. */
    Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions);

    /** The first offset that each partition still has. Only its leader knows, so an answer may be late, or fail as retriable. */
    Map<TopicPartition, CompletableFuture<Long>> fetchEarliest(Collection<TopicPartition> partitions);

    /** Whether records may be missing from the middle of the topic. That is so too if the brokers will not tell. */
    boolean mayBeCompacted(String topic);

    /** Which of one leader's records in this range are known to be committed. It waits only briefly. */
    Committed fetchCommitted(TopicPartition partition, long from, Cursor to);

    /** Drops what {@link #fetchCommitted} has read ahead. */
    default void forget(TopicPartition partition) {}

    @Override
    default void close() {}
}
