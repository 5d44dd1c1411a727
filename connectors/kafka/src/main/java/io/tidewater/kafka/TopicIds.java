package io.tidewater.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;

/** Tells a topic from an earlier one of the same name, whose offsets meant other records. Connect does not. */
interface TopicIds extends AutoCloseable {
    /** The ids now. A topic that does not exist is left out. */
    Map<String, Uuid> fetch(Set<String> topics);

    @Override
    default void close() {}
}
