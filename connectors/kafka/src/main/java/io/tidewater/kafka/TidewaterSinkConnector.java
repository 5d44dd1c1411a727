package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.Tidewater;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;
import org.jspecify.annotations.Nullable;

/** Writes topics to tables, each record once. docs/kafka.md is its manual. */
public final class TidewaterSinkConnector extends SinkConnector {
    static final String VERSION =
            Objects.requireNonNullElse(TidewaterSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

    private Map<String, String> settings = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return SinkSettings.definition();
    }

    /** It also tries both clusters, so that a wrong address or token is refused when the connector is submitted. */
    @Override
    public Config validate(Map<String, String> given) {
        var values = new LinkedHashMap<>(config().validateAll(given));
        BiConsumer<String, String> refuse =
                (key, why) -> values.computeIfAbsent(key, ConfigValue::new).addErrorMessage(why);
        for (String key : given.keySet()) {
            if (key.startsWith("tidewater.") && !key.startsWith(SinkSettings.KAFKA) && !values.containsKey(key)) {
                refuse.accept(key, "there is no setting " + key + ". The sink has " + config().names());
            }
        }
        if (values.values().stream().allMatch(value -> value.errorMessages().isEmpty())) {
            var own = new SinkSettings(given);
            own.findConflicts(refuse);
            tryClusters(own, refuse);
        }
        return new Config(new ArrayList<>(values.values()));
    }

    private static void tryClusters(SinkSettings settings, BiConsumer<String, String> refuse) {
        try (Tidewater client = settings.client().build()) {
            client.status();
        } catch (TidewaterException e) {
            String key = e.code() == ErrorCode.UNAUTHENTICATED ? SinkSettings.TOKEN : SinkSettings.URL;
            refuse.accept(key, "cannot use Tidewater: " + e.getMessage());
        }
        try (var brokers = new Brokers(settings)) {
            brokers.requireAnswer();
            var unused = brokers.fetchSources(
                    Stream.of(String.valueOf(settings.originals().getOrDefault("topics", ""))
                                    .split(",", -1))
                            .filter(topic -> !topic.isBlank())
                            .map(topic -> new TopicPartition(topic.strip(), 0))
                            .toList());
        } catch (KafkaException e) {
            refuse.accept(
                    SinkSettings.BROKERS,
                    "cannot use Kafka with the " + SinkSettings.KAFKA + "* settings: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
    }

    /** Connect calls this before it sets or resets offsets, and refuses the request if it throws. */
    @Override
    public boolean alterOffsets(Map<String, String> given, Map<TopicPartition, @Nullable Long> offsets) {
        var own = new SinkSettings(given);
        try (Tidewater client = own.client().build();
                var brokers = new Brokers(own)) {
            new OffsetChanges(new Inventory(client.async(), own), brokers).record(offsets);
        }
        return true;
    }

    @Override
    public void start(Map<String, String> given) {
        settings = new LinkedHashMap<>(given);
    }

    @Override
    public Class<? extends Task> taskClass() {
        return TidewaterSinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int tasks) {
        return Collections.nCopies(tasks, settings);
    }

    @Override
    public void stop() {}
}
