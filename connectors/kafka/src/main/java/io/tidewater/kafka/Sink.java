package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.table.TableName;
import io.tidewater.client.Tidewater;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running task. It decides when rows are sent, which offsets may be committed, and when a partition is read again. One thread uses it. */
final class Sink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sink.class);

    private static final long MOST_UNSENT_BYTES = 16 << 20;
    private static final long MOST_BYTES_UNDER_WAY = 48 << 20;

    private final SinkTaskContext context;
    private final TopicIds topicIds;
    private final Tidewater client;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Routing routing;
    private final long flushNanos;
    private final Map<TopicPartition, PartitionFeed> feeds = new HashMap<>();

    /** Where partitions must be read again from. Their records are passed over until Connect has gone back. */
    private final Map<TopicPartition, Long> rewinds = new HashMap<>();

    /** Those that Connect has been told of. It makes them just before it next fetches, and may commit sooner. */
    private final Map<TopicPartition, Long> askedRewinds = new HashMap<>();

    private long sentNanos = System.nanoTime();
    private long unsentBytes;
    private long bytesUnderWay;

    /** Only what {@link #put} throws fails a task. */
    private @Nullable RuntimeException failure;

    Sink(SinkSettings settings, SinkTaskContext context, Tidewater client, TopicIds topicIds) {
        this.context = context;
        this.client = client;
        this.topicIds = topicIds;
        destination = new Destination(client.async(), settings);
        deadLetters = new DeadLetters(context.errantRecordReporter(), settings.toleratesErrors());
        routing = settings.routing();
        flushNanos = TimeUnit.MILLISECONDS.toNanos(settings.flushMillis());
    }

    void assign(Collection<TopicPartition> partitions) {
        Map<String, Uuid> ids = fetchIds(partitions);
        partitions.forEach(partition -> begin(partition, ids.get(partition.topic())));
        if (!partitions.isEmpty()) {
            topicIds.fetchCommitNotes(partitions).forEach(this::checkCommit);
        }
    }

    /** Kafka forgets a deleted topic's offsets, but a commit that was on its way can reach the next topic of that name. */
    private void checkCommit(TopicPartition partition, String note) {
        Uuid id = feedOf(partition).topicId();
        if (note.startsWith(notePrefix()) && !note.equals(notePrefix() + id)) {
            readAgain(partition, 0, id, "its committed offset is of an earlier topic of that name");
        }
    }

    /** A commit's metadata is this and its topic's id. A mirror may copy it to another cluster, where ids differ rightly. */
    private String notePrefix() {
        return "tidewater:" + topicIds.clusterId() + ":";
    }

    void revoke(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            rewinds.remove(partition);
            askedRewinds.remove(partition);
            PartitionFeed feed = feeds.remove(partition);
            if (feed != null) {
                feed.abandon();
            }
        }
    }

    /** After a {@link RetriableException}, the same records may be given again. */
    void put(Collection<SinkRecord> records) {
        if (failure != null) {
            throw failure;
        }
        askedRewinds.clear();
        if (bytesUnderWay > MOST_BYTES_UNDER_WAY) {
            onEach(feeds.keySet(), PartitionFeed::awaitStored);
            bytesUnderWay = 0;
        }
        take(records);
        if (unsentBytes >= MOST_UNSENT_BYTES || System.nanoTime() - sentNanos >= flushNanos) {
            send(feeds.keySet().stream()
                    .filter(partition -> feedOf(partition).hasUnsent())
                    .toList());
            sentNanos = System.nanoTime();
            unsentBytes = 0;
            bytesUnderWay = 0;
            onEach(feeds.keySet(), feed -> bytesUnderWay += feed.bytesUnderWay());
        }
        rewinds.forEach(context::offset);
        askedRewinds.putAll(rewinds);
        rewinds.clear();
        // Otherwise a quiet topic's rows would wait for Connect's next commit.
        context.timeout(Math.max(1, TimeUnit.NANOSECONDS.toMillis(sentNanos + flushNanos - System.nanoTime())));
    }

    private void take(Collection<SinkRecord> records) {
        var routed = new LinkedHashMap<TopicPartition, Map<TableName, List<Row>>>();
        var refused = new ArrayList<Map.Entry<SinkRecord, BadRowException>>();
        records.stream()
                .collect(Collectors.groupingBy(
                        record -> new TopicPartition(record.originalTopic(), record.originalKafkaPartition())))
                .forEach((partition, own) -> {
                    if (!rewinds.containsKey(partition)) {
                        Map<TableName, List<Row>> rows = route(own, refused);
                        feedOf(partition).expect(own.get(0).originalKafkaOffset(), rows);
                        routed.put(partition, rows);
                    }
                });
        routed.forEach((partition, tables) -> on(partition, feed -> unsentBytes += feed.add(tables)));
        // Last, so that they are not reported again after every wait for Tidewater.
        refused.forEach(bad -> deadLetters.report(bad.getKey(), bad.getValue()));
    }

    private Map<TableName, List<Row>> route(
            List<SinkRecord> records, List<Map.Entry<SinkRecord, BadRowException>> refused) {
        var rows = new LinkedHashMap<TableName, List<Row>>();
        for (SinkRecord record : records) {
            if (record.value() == null) {
                continue;
            }
            try {
                Row row = Row.of(record);
                rows.computeIfAbsent(routing.tableOf(record.topic(), row.values()), table -> new ArrayList<>())
                        .add(row);
            } catch (BadRowException bad) {
                refused.add(Map.entry(record, bad));
                if (!deadLetters.areTolerated()) {
                    // Connect flushes a task that has failed, and later rows would take a cursor past this record.
                    break;
                }
            }
        }
        return rows;
    }

    /** A topic that has the same id before its records are fetched and after is the one that they came from. */
    private void send(Collection<TopicPartition> partitions) {
        checkTopics(partitions);
        onEach(partitions, PartitionFeed::send);
    }

    private void checkTopics(Collection<TopicPartition> partitions) {
        Map<String, Uuid> ids = fetchIds(partitions);
        for (TopicPartition partition : partitions) {
            Uuid id = ids.get(partition.topic());
            if (!Objects.equals(id, feedOf(partition).topicId())) {
                readAgain(partition, 0, id, "its topic has been deleted or made again");
            } else if (id == null && feedOf(partition).hasUnsent()) {
                throw new ConnectException("the brokers in " + SinkSettings.BROKERS + " have no topic "
                        + partition.topic() + ": name those that this connector reads from");
            }
        }
    }

    /** Stores what these partitions hold, and gives the offsets before which nothing is needed again. */
    Map<TopicPartition, OffsetAndMetadata> flush(Map<TopicPartition, OffsetAndMetadata> consumed) {
        List<TopicPartition> partitions =
                consumed.keySet().stream().filter(feeds::containsKey).toList();
        String notePrefix;
        try {
            notePrefix = notePrefix();
            send(partitions);
            onEach(partitions, PartitionFeed::awaitStored);
        } catch (RuntimeException e) {
            LOG.warn("No offsets are committed this time: {}", e.getMessage());
            failure = e instanceof RetriableException ? failure : e;
            return Map.of();
        }
        // A commit for a deleted topic is retried for a minute. Beside other topics it cannot be left out, since
        // Connect would
        // fill in its last offset, and that might reach a new topic of the same name.
        if (partitions.stream().allMatch(partition -> feedOf(partition).topicId() == null)) {
            return Map.of();
        }
        var safe = new HashMap<>(consumed);
        safe.keySet().retainAll(feeds.keySet());
        safe.replaceAll((partition, offset) -> {
            PartitionFeed feed = feedOf(partition);
            long back = rewinds.getOrDefault(partition, askedRewinds.getOrDefault(partition, Long.MAX_VALUE));
            return new OffsetAndMetadata(
                    Math.min(Math.min(offset.offset(), back), feed.firstUnstored()), notePrefix + feed.topicId());
        });
        return safe;
    }

    private void onEach(Collection<TopicPartition> partitions, Consumer<PartitionFeed> step) {
        List.copyOf(partitions).forEach(partition -> on(partition, step));
    }

    /** A task that is fenced cannot tell whether it is the zombie. It reads again, which only the partition's owner can keep doing. */
    private void on(TopicPartition partition, Consumer<PartitionFeed> step) {
        PartitionFeed feed = feedOf(partition);
        try {
            step.accept(feed);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.STREAM_FENCED && e.code() != ErrorCode.SCHEMA_CONFLICT) {
                throw e;
            }
            readAgain(partition, feed.firstUnstored(), feed.topicId(), String.valueOf(e.getMessage()));
        }
    }

    private void readAgain(TopicPartition partition, long offset, @Nullable Uuid topicId, String why) {
        LOG.warn("Reading {} again from offset {}, because {}", partition, offset, why);
        feedOf(partition).abandon();
        begin(partition, topicId);
        rewinds.put(partition, offset);
    }

    private void begin(TopicPartition partition, @Nullable Uuid topicId) {
        feeds.put(partition, new PartitionFeed(partition, topicId, destination, deadLetters));
    }

    private PartitionFeed feedOf(TopicPartition partition) {
        return Objects.requireNonNull(feeds.get(partition), () -> partition + " is not assigned");
    }

    private Map<String, Uuid> fetchIds(Collection<TopicPartition> partitions) {
        return partitions.isEmpty()
                ? Map.of()
                : topicIds.fetch(partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
    }

    @Override
    public void close() {
        try (client) {
            topicIds.close();
        }
    }
}
