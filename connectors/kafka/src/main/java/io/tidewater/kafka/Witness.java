package io.tidewater.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads partitions a second time, to see which records were committed. Connect also delivers those of aborted transactions unless
 * it is told otherwise, and a sink can neither see nor change that setting.
 */
final class Witness implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration PATIENCE = Duration.ofMillis(100);

    /** The committed offsets in a range that has been read. A fetch brings far more than one poll of Connect's asks about. */
    private static final class Seen {
        final NavigableSet<Long> offsets = new TreeSet<>();
        final int epoch;
        long from;
        long to;
        long lastAsked;

        /** It holds for one leader's records, since a later one may reuse their offsets. */
        Seen(long start, int epoch) {
            this.epoch = epoch;
            from = start;
            to = start;
        }
    }

    private final Consumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Seen> seen = new HashMap<>();

    Witness(Map<String, Object> settings) {
        var own = new HashMap<>(settings);
        own.remove(ConsumerConfig.GROUP_ID_CONFIG);
        own.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        own.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        own.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        // A fetch that waited at one partition's end would hold up the next partition's.
        own.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 5);
        consumer = new KafkaConsumer<>(own, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** See {@link Topics#fetchCommitted}. */
    Topics.Committed fetchCommitted(TopicPartition partition, long from, Cursor to) {
        Seen range = seen.get(partition);
        if (range == null || range.epoch != to.epoch() || from < range.from || from > range.to) {
            range = new Seen(from, to.epoch());
            seen.put(partition, range);
            consumer.assign(List.copyOf(seen.keySet()));
            consumer.seek(partition, from);
        }
        try {
            readUpTo(partition, range, to);
        } catch (InvalidOffsetException gone) {
            throw BrokenRun.undecided(from);
        } catch (RetriableException slow) {
            LOG.debug("The brokers are slow to give {}", partition, slow);
        } catch (AuthorizationException e) {
            throw new ConnectException(
                    "cannot tell whether records of " + partition + " were aborted. Set " + SinkSettings.ISOLATION
                            + " to read_committed",
                    e);
        }
        range.from = from;
        range.offsets.headSet(from).clear();
        return new Topics.Committed(range.to, Set.copyOf(range.offsets.headSet(to.offset())));
    }

    /** An open transaction must not hold up other partitions, so only a new question is waited for. */
    private void readUpTo(TopicPartition partition, Seen range, Cursor to) {
        long deadline = System.nanoTime() + (range.lastAsked == to.offset() ? 0 : PATIENCE.toNanos());
        range.lastAsked = to.offset();
        consumer.pause(consumer.assignment());
        consumer.resume(List.of(partition));
        while (range.to < to.offset()) {
            long before = range.to;
            for (var record : consumer.poll(POLL)) {
                if (!new Cursor(record.offset(), record.leaderEpoch().orElse(to.epoch())).hasLaterLeaderThan(to)) {
                    range.offsets.add(record.offset());
                }
            }
            range.to = consumer.position(partition, POLL);
            if (range.to == before && System.nanoTime() - deadline > 0) {
                return;
            }
        }
    }

    void forget(TopicPartition partition) {
        if (seen.remove(partition) != null) {
            consumer.assign(List.copyOf(seen.keySet()));
        }
    }

    @Override
    public void close() {
        consumer.close();
    }
}
