package io.tidewater.kafka;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What Kafka knows and Connect does not tell a sink. */
interface Topics extends AutoCloseable {
    /** The ids now, which tell a topic from an earlier one of its name. A topic that does not exist is left out. */
    Map<String, Uuid> fetchIds(Set<String> topics);

    String clusterId();

    /** The connector's committed offsets, for the partitions that have one. */
    Map<TopicPartition, OffsetAndMetadata> fetchCommits(Collection<TopicPartition> partitions);

    long fetchOffset(TopicPartition partition, OffsetSpec which);

    @Override
    default void close() {}
}
