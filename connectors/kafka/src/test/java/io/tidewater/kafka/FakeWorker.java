package io.tidewater.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Drives a sink as Connect does, but one step at a time. */
final class FakeWorker implements SinkTaskContext {
    final List<String> deadLetters = new ArrayList<>();
    final List<Long> rewinds = new ArrayList<>();
    final Long firstSeek;
    CompletableFuture<Void> deadLetterWrite = CompletableFuture.completedFuture(null);
    long nanos;

    private final FakeTopic topic;
    private final boolean hasDeadLetters;
    private final boolean latest;
    private final Sink sink;
    private long position;
    private Long rewind;
    private boolean commitRequested;

    FakeWorker(FakeTopic topic, Map<String, String> given) {
        this.topic = topic;
        hasDeadLetters = given.containsKey("errors.deadletterqueue.topic.name");
        latest = "latest".equals(given.get("consumer.override.auto.offset.reset"));
        position = latest && topic.committed < 0 ? topic.end : Math.max(topic.start, topic.committed);
        var settings = new SinkSettings(given);
        sink = new Sink(
                settings,
                this,
                _ -> Optional.of(topic.id()),
                settings.client().connectTimeout(null).build(),
                topic,
                () -> nanos);
        sink.assign(assignment());
        try {
            pollBefore(0);
        } catch (RuntimeException stopped) {
            kill();
            throw stopped;
        }
        firstSeek = rewind;
        rewinds.clear();
    }

    FakeWorker poll() {
        return pollBefore(Long.MAX_VALUE);
    }

    FakeWorker pollBefore(long end) {
        position = rewind == null ? position : rewind;
        rewind = null;
        position = latest && position < topic.start ? topic.end : position;
        List<SinkRecord> records = List.copyOf(
                topic.records.subMap(position, Math.max(position, end)).values());
        long last = records.isEmpty() ? position - 1 : records.getLast().kafkaOffset();
        records = records.stream()
                .filter(record -> !topic.refused.contains(record.kafkaOffset()))
                .toList();
        while (!takes(records)) {
            Thread.onSpinWait();
        }
        position = last + 1;
        return this;
    }

    private boolean takes(List<SinkRecord> records) {
        try {
            sink.put(records);
            return true;
        } catch (RetriableException slow) {
            if (commitRequested) {
                commitRequested = false;
                commit();
            }
            return false;
        }
    }

    /** Tries until the sink gives an offset or fails, so a slow node changes nothing. */
    FakeWorker commit() {
        while (true) {
            var safe = sink.flush(Map.of(topic.partition, new OffsetAndMetadata(position)));
            if (!safe.isEmpty()) {
                topic.committed = safe.get(topic.partition).offset();
                topic.note = safe.get(topic.partition).metadata();
                return this;
            }
            pollBefore(0);
        }
    }

    FakeWorker catchUp() {
        do {
            poll().commit();
        } while (topic.committed != topic.end);
        return this;
    }

    void kill() {
        sink.close();
    }

    @Override
    public ErrantRecordReporter errantRecordReporter() {
        return !hasDeadLetters
                ? null
                : (_, why) -> {
                    deadLetters.add(why.getMessage());
                    return deadLetterWrite;
                };
    }

    @Override
    public void offset(TopicPartition partition, long offset) {
        rewind = offset;
        rewinds.add(offset);
    }

    @Override
    public void offset(Map<TopicPartition, Long> offsets) {
        offsets.forEach(this::offset);
    }

    @Override
    public Set<TopicPartition> assignment() {
        return Set.of(topic.partition);
    }

    @Override
    public Map<String, String> configs() {
        return Map.of();
    }

    @Override
    public void timeout(long millis) {}

    @Override
    public void pause(TopicPartition... partitions) {}

    @Override
    public void resume(TopicPartition... partitions) {}

    @Override
    public void requestCommit() {
        commitRequested = true;
    }
}
