package io.tidewater.kafka;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Tells a topic from an earlier one of the same name, whose offsets meant other records. Connect does not. */
interface TopicIds extends AutoCloseable {
    /** The ids now. A topic that does not exist is left out. */
    Map<String, Uuid> fetch(Set<String> topics);

    String clusterId();

    /** The metadata of the connector's committed offsets, for the partitions that have one. */
    Map<TopicPartition, String> fetchCommitNotes(Collection<TopicPartition> partitions);

    @Override
    default void close() {}
}
