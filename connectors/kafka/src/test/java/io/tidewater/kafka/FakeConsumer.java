package io.tidewater.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetResetStrategy;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;

/** Reads {@link FakeBrokers}. Like Kafka's consumer, it rebalances inside a poll, which may then bring records. */
final class FakeConsumer extends MockConsumer<byte[], byte[]> {
    private static final int RECORDS_PER_POLL = 3;

    /** @param meanwhile is what another thread does once the poll has begun */
    record Rebalance(Set<TopicPartition> taken, boolean lost, Set<TopicPartition> given, Runnable meanwhile) {}

    Rebalance rebalance;
    boolean startsAtTheEnd;
    Runnable afterAssignment = () -> {};

    private final FakeBrokers brokers;
    private final Map<TopicPartition, Long> positions = new HashMap<>();
    private final Set<TopicPartition> paused = new HashSet<>();
    private ConsumerRebalanceListener listener;
    private boolean woken;

    FakeConsumer(FakeBrokers brokers) {
        super(OffsetResetStrategy.EARLIEST);
        this.brokers = brokers;
    }

    @Override
    public synchronized void subscribe(Pattern topics, ConsumerRebalanceListener given) {
        listener = given;
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
        throwIfWoken();
        if (rebalance != null) {
            carryOut(rebalance);
            rebalance = null;
        }
        var fetched = new HashMap<TopicPartition, List<ConsumerRecord<byte[], byte[]>>>();
        for (TopicPartition partition : assignment()) {
            var records = brokers.topicOf(partition).records.tailMap(position(partition)).values().stream()
                    .limit(paused.contains(partition) || brokers.topicOf(partition).leaderless ? 0 : RECORDS_PER_POLL)
                    .map(record -> record.context().original())
                    .toList();
            if (!records.isEmpty()) {
                fetched.put(partition, records);
                seek(partition, records.getLast().offset() + 1);
            }
        }
        return new ConsumerRecords<>(fetched);
    }

    private void carryOut(Rebalance change) {
        change.meanwhile().run();
        var taken = change.taken().stream().filter(positions::containsKey).toList();
        if (change.lost()) {
            listener.onPartitionsLost(taken);
        } else {
            listener.onPartitionsRevoked(taken);
        }
        taken.forEach(positions::remove);
        taken.forEach(paused::remove);
        var given = change.given().stream()
                .filter(each -> !positions.containsKey(each))
                .toList();
        for (TopicPartition partition : given) {
            FakeTopic topic = brokers.topicOf(partition);
            positions.put(partition, topic.committed >= 0 ? topic.committed : startsAtTheEnd ? topic.end : 0);
        }
        listener.onPartitionsAssigned(given);
        afterAssignment.run();
    }

    @Override
    public synchronized Set<TopicPartition> assignment() {
        return new HashSet<>(positions.keySet());
    }

    @Override
    public synchronized long position(TopicPartition partition) {
        return positions.get(partition);
    }

    @Override
    public synchronized void seek(TopicPartition partition, long offset) {
        if (positions.replace(partition, offset) == null) {
            throw new IllegalStateException(partition + " is not assigned");
        }
    }

    @Override
    public synchronized void pause(Collection<TopicPartition> partitions) {
        paused.addAll(partitions);
    }

    @Override
    public synchronized void resume(Collection<TopicPartition> partitions) {
        paused.removeAll(partitions);
    }

    @Override
    public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
        throwIfWoken();
        commitAsync(offsets, (_, _) -> {});
    }

    @Override
    public synchronized void commitAsync(
            Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
        offsets.forEach((partition, offset) -> {
            brokers.topicOf(partition).committed = offset.offset();
            brokers.topicOf(partition).note = offset.metadata();
        });
        callback.onComplete(offsets, null);
    }

    @Override
    public synchronized void wakeup() {
        woken = true;
    }

    private void throwIfWoken() {
        if (woken) {
            woken = false;
            throw new WakeupException();
        }
    }
}
