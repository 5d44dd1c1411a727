package io.tidewater.kafka;

import io.tidewater.client.Tidewater;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** Gives Connect's calls to a {@link Sink}. */
public final class TidewaterSinkTask extends SinkTask {
    private @Nullable Sink sink;

    @Override
    public String version() {
        return TidewaterSinkConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> given) {
        var settings = new SinkSettings(given);
        if (settings.isSetTo("consumer.override.enable.auto.commit", "true")) {
            throw new ConnectException("with enable.auto.commit, the consumer commits records before they are stored."
                    + " Set consumer.override.enable.auto.commit to false in the connector");
        }
        // Connect does not restart a failed task, so one that starts during an outage waits for its end.
        Tidewater client = settings.client().connectTimeout(null).build();
        try {
            sink = new Sink(settings, context, FetchedIds.in(context), client, new Brokers(settings), System::nanoTime);
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    @Override
    public void open(Collection<TopicPartition> partitions) {
        Objects.requireNonNull(sink).assign(partitions);
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        Objects.requireNonNull(sink).put(records);
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> consumed) {
        return Objects.requireNonNull(sink).flush(consumed);
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        Objects.requireNonNull(sink).revoke(partitions);
    }

    @Override
    public void stop() {
        if (sink != null) {
            sink.close();
        }
    }
}
