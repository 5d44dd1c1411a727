package io.tidewater.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uses the worker's private fields, as Connect 3.9 and 4.4 name them. Where a release differs, the sink warns and does without. */
final class ConnectInternals implements Host {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectInternals.class);
    private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

    private final @Nullable Object task;
    private final @Nullable Metadata metadata;
    private final String resetStrategy;
    private final boolean commitsByItself;

    ConnectInternals(SinkTaskContext context) {
        task = follow(context, "sinkTask");
        Object consumer = follow(context, "consumer", "delegate");
        resetStrategy = String.valueOf(follow(consumer, "subscriptions", "defaultResetStrategy"))
                .toLowerCase(Locale.ROOT);
        commitsByItself = Boolean.TRUE.equals(follow(consumer, "autoCommitEnabled"))
                || Boolean.TRUE.equals(follow(consumer, "coordinator", "autoCommitEnabled"));
        metadata = follow(consumer, "metadata") instanceof Metadata found ? found : null;
        if (metadata == null) {
            LOG.warn("This release of Connect hides its topics' ids, so the sink has to trust each broker's");
        }
    }

    /** Whether the consumer commits offsets whose rows may not be stored. Those would pass for an operator's. */
    boolean commitsByItself() {
        return commitsByItself;
    }

    @Override
    public Optional<Uuid> fetchedId(String topic) {
        return Optional.ofNullable(metadata).map(own -> own.topicIds().get(topic));
    }

    @Override
    public boolean maySkipAhead() {
        return !resetStrategy.contains("earliest") && !resetStrategy.contains("none");
    }

    @Override
    public Optional<Conversion> makeConverterExact(boolean wantsDefaults) {
        Object plugin = follow(task, "valueConverterPlugin");
        Object holder = plugin == null ? task : plugin;
        Field field = holder == null ? null : find(holder.getClass(), plugin == null ? "valueConverter" : "instance");
        try {
            if (field == null || !(field.get(holder) instanceof Converter converter)) {
                return Optional.empty();
            }
            Object hasSchemas = follow(converter, "config", "schemasEnabled");
            if (!Boolean.TRUE.equals(hasSchemas)) {
                boolean isHidden =
                        hasSchemas == null && converter.getClass().getName().equals(JSON_CONVERTER);
                return isHidden ? Optional.empty() : Optional.of(Conversion.OTHER);
            }
            boolean keepsNulls = Boolean.FALSE.equals(follow(converter, "config", "replaceNullWithDefault"));
            Object schema = follow(converter, "config", "schemaContent") instanceof byte[] content
                    ? OriginalJson.schemaOf(content)
                    : null;
            Converter ofEnvelopes = schema == null ? converter : withoutSchema(converter);
            field.set(holder, new ExactConverter(converter, schema, ofEnvelopes, keepsNulls, wantsDefaults));
            return Optional.of(new Conversion(schema, true));
        } catch (ReflectiveOperationException e) {
            LOG.warn("The sink may not stand before the converter, so it refuses a null that has a default", e);
            return Optional.empty();
        }
    }

    private static Converter withoutSchema(Converter converter) throws ReflectiveOperationException {
        var settings = ((AbstractConfig) Objects.requireNonNull(follow(converter, "config"))).originals();
        settings.remove("schema.content");
        Converter twin = converter.getClass().getConstructor().newInstance();
        twin.configure(settings, false);
        return twin;
    }

    /** It joins those that write dead letters and log them. */
    @Override
    public void onRefusal(ObjLongConsumer<TopicPartition> listener) {
        Object errors = follow(task, "retryWithToleranceOperator");
        try {
            if (errors == null || !(follow(errors, "reporters") instanceof List<?> reporters)) {
                throw new NoSuchFieldException("reporters");
            }
            ClassLoader loader = errors.getClass().getClassLoader();
            Class<?> reporter = loader.loadClass("org.apache.kafka.connect.runtime.errors.ErrorReporter");
            var all = new ArrayList<Object>(reporters);
            all.add(Proxy.newProxyInstance(loader, new Class<?>[] {reporter}, reportingTo(listener)));
            errors.getClass().getMethod("reporters", List.class).invoke(errors, all);
        } catch (ReflectiveOperationException e) {
            LOG.warn(
                    "This release of Connect hides what a converter or a transform refuses, so no reset stores that",
                    e);
        }
    }

    private static InvocationHandler reportingTo(ObjLongConsumer<TopicPartition> listener) {
        return (proxy, method, arguments) -> {
            if (!method.getName().equals("report")) {
                return method.getDeclaringClass() == Object.class ? method.invoke(listener, arguments) : null;
            }
            boolean isOwn = String.valueOf(follow(arguments[0], "position")).equals("TASK_PUT");
            if (!isOwn && follow(arguments[0], "original") instanceof ConsumerRecord<?, ?> record) {
                listener.accept(new TopicPartition(record.topic(), record.partition()), record.offset());
            }
            return CompletableFuture.completedFuture(null);
        };
    }

    private static @Nullable Object follow(@Nullable Object start, String... fields) {
        Object found = start;
        for (String name : fields) {
            Field field = found == null ? null : find(found.getClass(), name);
            try {
                found = field == null ? null : field.get(found);
            } catch (IllegalAccessException hidden) {
                return null;
            }
        }
        return found;
    }

    private static @Nullable Field find(@Nullable Class<?> type, String name) {
        if (type == null) {
            return null;
        }
        try {
            Field field = type.getDeclaredField(name);
            return field.trySetAccessible() ? field : null;
        } catch (NoSuchFieldException absent) {
            return find(type.getSuperclass(), name);
        }
    }
}
