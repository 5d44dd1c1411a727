package io.tidewater.kafka;

import io.tidewater.client.AsyncTidewater;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/** A task's partitions that have no run yet. Their {@link Placement} runs on another thread, since it can outlast a task's wait. */
final class Newcomers implements AutoCloseable {
    /** How long the brokers may not know a topic that the consumer has been given. Some lag just after it is made. */
    private static final long MOST_UNKNOWN_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Round(Set<TopicPartition> partitions, Future<Map<TopicPartition, Bookmark>> starts) {}

    private final SinkSettings settings;
    private final SinkTaskContext context;
    private final AsyncTidewater client;
    private final Topics topics;
    private final LongSupplier nanos;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();

    /** When each was added. */
    private final Map<TopicPartition, Long> waiting = new HashMap<>();

    /** Where the consumer began, for those that Connect has since offered to commit. */
    private final Map<TopicPartition, Long> firstPositions = new HashMap<>();

    /** If one of these is unknown to the brokers, it has been deleted, and Connect will soon take its partitions away. */
    private final Set<String> seenTopics = new HashSet<>();

    private @Nullable Round round;

    Newcomers(
            SinkSettings settings, SinkTaskContext context, AsyncTidewater client, Topics topics, LongSupplier nanos) {
        this.settings = settings;
        this.context = context;
        this.client = client;
        this.topics = topics;
        this.nanos = nanos;
    }

    void add(Collection<TopicPartition> partitions) {
        partitions.forEach(partition -> waiting.put(partition, nanos.getAsLong()));
    }

    void remove(TopicPartition partition) {
        waiting.remove(partition);
        firstPositions.remove(partition);
        if (round != null) {
            round.partitions().remove(partition);
        }
    }

    /** Gives the starts of those that have one now, and forgets them. After a {@link RetriableException}, ask again. */
    Map<TopicPartition, Bookmark> placeAll() {
        return place(waiting.keySet());
    }

    /** The same at a commit. Otherwise the next owner of a partition that is read from its end would begin at a later end. */
    Map<TopicPartition, Bookmark> placeAt(Map<TopicPartition, OffsetAndMetadata> consumed) {
        consumed.forEach((partition, position) -> {
            if (waiting.containsKey(partition)) {
                firstPositions.putIfAbsent(partition, position.offset());
            }
        });
        return place(firstPositions.keySet());
    }

    private Map<TopicPartition, Bookmark> place(Set<TopicPartition> partitions) {
        if (round == null) {
            Map<TopicPartition, Placement.Sighting> seen = look(partitions);
            if (seen.isEmpty()) {
                return Map.of();
            }
            var placement = new Placement(new Inventory(client, settings), topics);
            round = new Round(new HashSet<>(seen.keySet()), thread.submit(() -> placement.place(seen)));
        }
        Round own = round;
        try {
            var starts = new HashMap<>(Waits.await(own.starts(), "Tidewater"));
            starts.keySet().retainAll(own.partitions());
            starts.keySet().forEach(this::remove);
            return starts;
        } finally {
            round = own.starts().isDone() ? null : own;
        }
    }

    private Map<TopicPartition, Placement.Sighting> look(Set<TopicPartition> partitions) {
        Map<TopicPartition, Source> sources = topics.fetchSources(partitions);
        sources.keySet().forEach(partition -> seenTopics.add(partition.topic()));
        for (TopicPartition partition : partitions) {
            long waited = nanos.getAsLong() - Objects.requireNonNull(waiting.get(partition));
            if (!seenTopics.contains(partition.topic()) && waited > MOST_UNKNOWN_NANOS) {
                throw Topics.unknown(partition);
            }
        }
        Map<TopicPartition, OffsetAndMetadata> commits =
                sources.isEmpty() ? Map.of() : topics.fetchCommits(sources.keySet());
        var seen = new HashMap<TopicPartition, Placement.Sighting>();
        sources.forEach((partition, source) -> {
            OffsetAndMetadata commit = commits.get(partition);
            long first = commit != null || settings.startsAtEarliest() ? Progress.NONE : firstPositionOf(partition);
            // A copy that lacked its first events would lack rows for good, so Kafka must still have them.
            first = first == Progress.NONE && settings.copiesDatabase() ? 0 : first;
            seen.put(partition, new Placement.Sighting(source, commit, first));
        });
        return seen;
    }

    /**
     * The partition's end may have moved since the consumer took it. Connect tells that position only in a commit, and keeps it for as
     * long as every put throws.
     */
    private long firstPositionOf(TopicPartition partition) {
        Long position = firstPositions.get(partition);
        if (position == null) {
            context.requestCommit();
            throw new RetriableException("waiting for Connect to say where it began to read " + partition);
        }
        return position;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
