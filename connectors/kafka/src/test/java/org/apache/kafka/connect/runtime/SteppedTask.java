package org.apache.kafka.connect.runtime;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.errors.ErrorHandlingMetrics;
import org.apache.kafka.connect.runtime.errors.RetryWithToleranceOperator;
import org.apache.kafka.connect.runtime.errors.ToleranceType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.storage.ClusterConfigState;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.SimpleHeaderConverter;
import org.apache.kafka.connect.storage.StatusBackingStore;
import org.apache.kafka.connect.transforms.Transformation;
import org.apache.kafka.connect.util.ConnectorTaskId;

/** Connect's own code for running a sink, one turn of its loop at a time. That code is private to this package. */
public final class SteppedTask implements AutoCloseable {
    private final ConnectMetrics metrics;
    private final WorkerSinkTask worker;

    /** It commits only when the task asks, or loses partitions. */
    public SteppedTask(
            SinkTask task,
            Consumer<byte[], byte[]> consumer,
            Map<String, ?> converterSettings,
            UnaryOperator<SinkRecord> transform) {
        this(task, consumer, new JsonConverter(), converterSettings, transform);
    }

    public SteppedTask(
            SinkTask task,
            Consumer<byte[], byte[]> consumer,
            Converter converter,
            Map<String, ?> converterSettings,
            UnaryOperator<SinkRecord> transform) {
        String json = JsonConverter.class.getName();
        var config = new WorkerConfig(
                WorkerConfig.baseConfigDef(),
                Map.of("key.converter", json, "value.converter", json, "offset.flush.interval.ms", "1000000000"));
        converter.configure(converterSettings, false);
        var id = new ConnectorTaskId("web", 0);
        metrics = new ConnectMetrics(UUID.randomUUID().toString(), config, Time.SYSTEM, "cluster");
        var errorMetrics = new ErrorHandlingMetrics(id, metrics);
        var errors = new RetryWithToleranceOperator<ConsumerRecord<byte[], byte[]>>(
                0, 0, ToleranceType.ALL, Time.SYSTEM, errorMetrics);
        worker = new WorkerSinkTask(
                id,
                task,
                deaf(TaskStatus.Listener.class),
                TargetState.STARTED,
                config,
                ClusterConfigState.EMPTY,
                metrics,
                converter,
                converter,
                errorMetrics,
                new SimpleHeaderConverter(),
                new TransformationChain<>(List.of(new TransformationStage<>(new Transform(transform))), errors),
                consumer,
                getClass().getClassLoader(),
                Time.SYSTEM,
                errors,
                null,
                deaf(StatusBackingStore.class),
                List::of);
        worker.initialize(new TaskConfig(Map.of("task.class", task.getClass().getName(), "topics.regex", ".*")));
        worker.initializeAndStart();
    }

    public void step() {
        worker.iteration();
    }

    public void pause(boolean paused) {
        worker.transitionTo(paused ? TargetState.PAUSED : TargetState.STARTED);
    }

    /** As in a kill, nothing is flushed or committed. */
    @Override
    public void close() {
        worker.close();
        metrics.stop();
    }

    private static <T> T deaf(Class<T> listener) {
        return listener.cast(
                Proxy.newProxyInstance(listener.getClassLoader(), new Class<?>[] {listener}, (_, _, _) -> null));
    }

    private record Transform(UnaryOperator<SinkRecord> function) implements Transformation<SinkRecord> {
        @Override
        public SinkRecord apply(SinkRecord record) {
            return function.apply(record);
        }

        @Override
        public ConfigDef config() {
            return new ConfigDef();
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}
