package io.tidewater.kafka;

import java.lang.reflect.Field;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The ids by which a task's consumer fetches its topics. Just after a topic is made again, a broker that lags may give the admin
 * client another, and the new topic's records would then be stored under both ids.
 */
interface FetchedIds {
    Optional<Uuid> of(String topic);

    /** No API of Connect's tells them, so this reads the worker's private fields, as Connect 3.9 and 4.4 name them. */
    static FetchedIds in(SinkTaskContext context) {
        if (read(read(read(context, "consumer"), "delegate"), "metadata") instanceof Metadata metadata) {
            return topic -> Optional.ofNullable(metadata.topicIds().get(topic));
        }
        LoggerFactory.getLogger(FetchedIds.class)
                .warn("This release of Connect hides its topics' ids, so the sink has to trust each broker's");
        return topic -> Optional.empty();
    }

    private static @Nullable Object read(@Nullable Object holder, String name) {
        try {
            Field field = holder == null ? null : holder.getClass().getDeclaredField(name);
            return field != null && field.trySetAccessible() ? field.get(holder) : null;
        } catch (ReflectiveOperationException hidden) {
            return null;
        }
    }
}
