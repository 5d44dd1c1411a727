package io.tidewater.kafka;

import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a record as the broker sent it, with its bytes and its leader's epoch. Connect keeps that for dead letters, behind
 * public methods of a class that is not part of its API.
 */
final class Originals {
    private static final Logger LOG = LoggerFactory.getLogger(Originals.class);

    private record Getters(Method context, Method original) {}

    private static final ClassValue<Optional<Getters>> GETTERS = new ClassValue<>() {
        @Override
        protected Optional<Getters> computeValue(Class<?> type) {
            try {
                Method context = type.getMethod("context");
                return Optional.of(new Getters(context, context.getReturnType().getMethod("original")));
            } catch (NoSuchMethodException e) {
                LOG.warn("This release of Connect hides the records that it fetched, so the sink cannot notice an"
                        + " unclean leader election, or a number that the converter has changed");
                return Optional.empty();
            }
        }
    };

    private Originals() {}

    static Optional<ConsumerRecord<?, ?>> of(SinkRecord record) {
        return GETTERS.get(record.getClass()).map(getters -> {
            try {
                return (ConsumerRecord<?, ?>)
                        getters.original().invoke(getters.context().invoke(record));
            } catch (ReflectiveOperationException e) {
                throw new ConnectException(e);
            }
        });
    }
}
