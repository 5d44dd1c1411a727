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

    /** Puts an {@link ExactConverter} before the task's converter of JSON with a schema, if it has one. Is empty if the worker hides that. */
    Optional<Conversion> makeConverterExact(boolean wantsDefaults);

    /** Tells of each record that the converter or a transform refuses, on the task's thread and before any later one is put. */
    void onRefusal(ObjLongConsumer<TopicPartition> listener);
}
