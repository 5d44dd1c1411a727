package io.tidewater.kafka;

import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What the worker that runs a task knows, and Connect's API does not tell. */
interface Host {
    /** The id by which the consumer fetches a topic's records. Brokers that lag may give the admin client another. */
    Optional<Uuid> fetchedId(String topic);

    /** Whether the consumer may pass records that Kafka still has, once retention has overtaken it. */
    boolean maySkipAhead();

    /** Whether the converter is known to leave a null as it is, though its field has a default. */
    boolean keepsNulls();

    /** Tells of each record that the converter or a transform refuses, on the task's thread and before any later one is put. */
    void onRefusal(ObjLongConsumer<TopicPartition> listener);
}
