package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.table.TableName;
import io.tidewater.client.Tidewater;
import io.tidewater.kafka.PartitionFeed.Seek;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
    private static final long RETRY_MILLIS = 500;
    private static final long HELD_MILLIS = 50;

    /** One partition's records from one poll. */
    private record Routed(
            Map<TableName, List<Row>> rows, List<Map.Entry<SinkRecord, BadRowException>> refused, SinkRecord last) {}

    private final SinkTaskContext context;
    private final Host host;
    private final Topics topics;
    private final Tidewater client;
    private final Destination destination;
    private final EarlierTopics earlierTopics;
    private final DeadLetters deadLetters;
    private final Routing routing;
    private final LongSupplier nanos;
    private final long flushNanos;
    private final boolean checksCommits;
    private final Conversion conversion;
    private final Map<TopicPartition, PartitionFeed> feeds = new HashMap<>();

    /** Assigned partitions that have no feed yet. */
    private final Set<TopicPartition> unplaced = new HashSet<>();

    /** Where the consumer began, for those of them that Connect has since offered to commit. */
    private final Map<TopicPartition, Long> firstPositions = new HashMap<>();

    /** A deletion revokes a topic's partitions, so these outlast the feeds. */
    private final Map<String, Uuid> firstIds = new HashMap<>();

    /** What the feeds that need a seek have asked their leaders. */
    private final Map<TopicPartition, CompletableFuture<Long>> earliestOffsets = new HashMap<>();

    /** Connect may keep a partition paused through a rebalance, so these outlast the feeds too. */
    private final Set<TopicPartition> paused = new HashSet<>();

    private long sentNanos;
    private long unsentBytes;
    private long bytesUnderWay;

    /** Only what {@link #put} throws fails a task. */
    private @Nullable RuntimeException failure;

    Sink(
            SinkSettings settings,
            SinkTaskContext context,
            Host host,
            Tidewater client,
            Topics topics,
            LongSupplier nanos) {
        this.nanos = nanos;
        sentNanos = nanos.getAsLong();
        this.context = context;
        this.host = host;
        this.client = client;
        this.topics = topics;
        destination = new Destination(client.async(), settings);
        earlierTopics = new EarlierTopics(client.async(), settings);
        deadLetters = new DeadLetters(context.errantRecordReporter(), settings.toleratesErrors());
        checksCommits = !settings.states(SinkSettings.ISOLATION);
        conversion = host.makeConverterExact(settings.wantsDefaults())
                .orElseGet(() -> new Conversion(null, settings.decidesOnNulls()));
        routing = settings.routing();
        flushNanos = TimeUnit.MILLISECONDS.toNanos(settings.flushMillis());
        host.onRefusal((partition, offset) -> {
            if (feeds.containsKey(partition)) {
                feedOf(partition).addStray(offset);
            }
        });
    }

    /** The brokers are asked later, since Connect would not repeat this call if they did not answer. */
    void assign(Collection<TopicPartition> partitions) {
        unplaced.addAll(partitions);
    }

    private void place(Set<TopicPartition> partitions) {
        if (partitions.isEmpty()) {
            return;
        }
        Map<String, Uuid> ids = fetchIds(partitions);
        Map<TopicPartition, OffsetAndMetadata> commits = topics.fetchCommits(partitions);
        for (TopicPartition partition : List.copyOf(partitions)) {
            begin(partition, startOf(partition, ids.get(partition.topic()), commits.get(partition)));
            unplaced.remove(partition);
            firstPositions.remove(partition);
        }
    }

    private Bookmark startOf(TopicPartition partition, @Nullable Uuid topicId, @Nullable OffsetAndMetadata commit) {
        if (topicId == null) {
            return Bookmark.startOf(null);
        }
        boolean madeAgain =
                !firstIds.computeIfAbsent(partition.topic(), topic -> topicId).equals(topicId);
        if (commit != null) {
            Bookmark start = Bookmark.of(commit, topics.clusterId(), topicId);
            if (Bookmark.isForeign(commit, topics.clusterId()) && !routing.goesByValue()) {
                meetTable(partition, topicId, start.ledger());
            }
            return start;
        }
        if (madeAgain || destination.settings().startsAtEarliest()) {
            return Bookmark.startOf(topicId);
        }
        // The partition's end may have moved since the consumer took it. Connect tells that position only in a
        // commit, and keeps it for as long as every put throws.
        Long position = firstPositions.get(partition);
        if (position == null) {
            context.requestCommit();
            throw new RetriableException("waiting for Connect to say where it began to read " + partition);
        }
        earlierTopics.forget();
        return Bookmark.at(topicId, Ledger.Origin.END, position);
    }

    /**
     * An offset that was set or mirrored knows nothing of the table, which may be restored or reset before its next record. A table
     * that refuses this is left to refuse that record.
     */
    private void meetTable(TopicPartition partition, Uuid topicId, Ledger ledger) {
        try {
            TableName table = routing.tableOf(partition.topic(), Map.of());
            Cursor cursor = Waits.await(earlierTopics.fetchCursor(table, partition, topicId), "Tidewater");
            if (cursor.equals(Cursor.NONE)) {
                Waits.await(earlierTopics.noteStart(table, partition, topicId, ledger), "Tidewater");
            } else {
                ledger.noteAtStart(table, cursor.offset());
            }
        } catch (TidewaterException e) {
            LOG.warn("The table of {} cannot be read yet: {}", partition, e.getMessage());
        }
    }

    /** In a rebalance, Connect can also drop fetched records of the partitions that stay. So those begin anew too. */
    void revoke(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            unplaced.remove(partition);
            firstPositions.remove(partition);
            earliestOffsets.remove(partition);
            topics.forget(partition);
            PartitionFeed feed = feeds.remove(partition);
            if (feed != null) {
                feed.abandon();
            }
        }
        Map.copyOf(feeds).forEach((partition, feed) -> begin(partition, feed.bookmark()));
    }

    /** After a {@link RetriableException}, the same records may be given again. */
    void put(Collection<SinkRecord> records) {
        if (failure != null) {
            throw failure;
        }
        // Otherwise a retry would wait for Connect's next commit.
        context.timeout(RETRY_MILLIS);
        feeds.values().forEach(feed -> feed.pass(Seek.ASKED));
        place(unplaced);
        if (bytesUnderWay > MOST_BYTES_UNDER_WAY) {
            onEach(feeds.keySet(), PartitionFeed::awaitStored);
            bytesUnderWay = 0;
        }
        take(records);
        if (unsentBytes >= MOST_UNSENT_BYTES || nanos.getAsLong() - sentNanos >= flushNanos) {
            send(feeds.keySet().stream()
                    .filter(partition -> feedOf(partition).hasUnsent())
                    .toList());
            sentNanos = nanos.getAsLong();
            unsentBytes = 0;
            bytesUnderWay = 0;
            onEach(feeds.keySet(), feed -> bytesUnderWay += feed.bytesUnderWay());
        }
        boolean holds = pauseThoseThatHold();
        askForSeeks();
        // Otherwise a quiet topic's rows would wait for Connect's next commit.
        long untilFlush = Math.max(1, TimeUnit.NANOSECONDS.toMillis(sentNanos + flushNanos - nanos.getAsLong()));
        context.timeout(holds ? Math.min(untilFlush, HELD_MILLIS) : untilFlush);
    }

    private boolean pauseThoseThatHold() {
        feeds.forEach((partition, feed) -> {
            if (feed.holdsRecords() && paused.add(partition)) {
                context.pause(partition);
            } else if (!feed.holdsRecords() && paused.remove(partition)) {
                context.resume(partition);
            }
        });
        return paused.stream().anyMatch(feeds::containsKey);
    }

    /** Nothing may fail after this in the same {@link #put}, or Connect would bring its records again after seeking. */
    private void askForSeeks() {
        List<TopicPartition> waiting = feeds.keySet().stream()
                .filter(partition -> feedOf(partition).seek() == Seek.NEEDED)
                .toList();
        // A partition without a leader must not hold up the others, so only a first question is awaited, and briefly.
        Waits.awaitBriefly(askLeaders(waiting, Objects::isNull));
        for (TopicPartition partition : waiting) {
            Waits.answerIfAny(Objects.requireNonNull(earliestOffsets.get(partition)))
                    .ifPresent(earliest -> {
                        long offset = feedOf(partition).bookmark().place().seekOffset(earliest);
                        offset = host.maySkipAhead() ? Math.max(offset, earliest) : offset;
                        context.offset(partition, offset);
                        feedOf(partition).seekTo(offset, earliest);
                    });
        }
        var unused = askLeaders(waiting, CompletableFuture::isCompletedExceptionally);
    }

    private Collection<CompletableFuture<Long>> askLeaders(
            List<TopicPartition> partitions, Predicate<CompletableFuture<Long>> byLastAnswer) {
        List<TopicPartition> chosen = partitions.stream()
                .filter(partition -> byLastAnswer.test(earliestOffsets.get(partition)))
                .toList();
        Map<TopicPartition, CompletableFuture<Long>> asked = chosen.isEmpty() ? Map.of() : topics.fetchEarliest(chosen);
        earliestOffsets.putAll(asked);
        return asked.values();
    }

    /** If a transform renames topics, Connect may bring records of a partition that it has revoked. */
    private void take(Collection<SinkRecord> records) {
        var routed = new LinkedHashMap<TopicPartition, Routed>();
        Map<TopicPartition, List<SinkRecord>> given = records.stream()
                .collect(Collectors.groupingBy(
                        record -> new TopicPartition(record.originalTopic(), record.originalKafkaPartition())));
        given.forEach((partition, own) -> lookBefore(partition, own.get(0).originalKafkaOffset()));
        for (TopicPartition partition : List.copyOf(feeds.keySet())) {
            on(partition, feed -> {
                if (feed.seek() != Seek.MADE || !(given.containsKey(partition) || feed.holdsRecords())) {
                    feed.tookNothing();
                    return;
                }
                Uuid id = feed.topicId();
                if (id != null && !host.fetchedId(partition.topic()).orElse(id).equals(id)) {
                    throw new BrokenRun.AnotherTopic();
                }
                Intake.Ready ready = feed.receive(given.getOrDefault(partition, List.of()));
                if (ready != null) {
                    Routed found = route(feed, ready.records(), ready.last());
                    feed.open(found.rows());
                    routed.put(partition, found);
                }
            });
        }
        routed.forEach((partition, found) -> on(partition, feed -> {
            unsentBytes += feed.add(found.rows());
            // Last, so that they are not reported again after every wait for Tidewater.
            found.refused().forEach(bad -> deadLetters.report(bad.getKey(), bad.getValue()));
            feed.tookUpTo(found.last());
        }));
    }

    /** One missing offset, such as a transaction's marker, cannot hide both a deleted record and a skipped one. */
    private void lookBefore(TopicPartition partition, long first) {
        if (mayHaveSkipped(partition) && first > feedOf(partition).fetched() + 1) {
            long earliest = fetchEarliest(partition);
            if (earliest < first) {
                followRetention(partition, earliest);
            }
        }
    }

    /** No record need follow a skip. Gives the partitions whose leaders have not answered. */
    private Set<TopicPartition> lookAhead(List<TopicPartition> partitions) {
        var unsure =
                new HashSet<>(partitions.stream().filter(this::mayHaveSkipped).toList());
        Map<TopicPartition, CompletableFuture<Long>> asked = unsure.isEmpty() ? Map.of() : topics.fetchEarliest(unsure);
        Waits.awaitBriefly(asked.values());
        asked.forEach((partition, answer) -> {
            // A topic that was just deleted has no answer either.
            if (answer.isDone() && !answer.isCompletedExceptionally() && unsure.remove(partition)) {
                followRetention(partition, answer.join());
            }
        });
        return unsure;
    }

    private boolean mayHaveSkipped(TopicPartition partition) {
        return host.maySkipAhead()
                && feeds.containsKey(partition)
                && feedOf(partition).seek() == Seek.MADE;
    }

    private void followRetention(TopicPartition partition, long earliest) {
        if (earliest > feedOf(partition).fetched()) {
            send(List.of(partition));
            on(partition, PartitionFeed::awaitStored);
            readAgain(partition, feedOf(partition).bookmark(), "Kafka has deleted its offsets before " + earliest);
        }
    }

    private Routed route(PartitionFeed feed, List<SinkRecord> records, SinkRecord last) {
        var refused = new ArrayList<Map.Entry<SinkRecord, BadRowException>>();
        var rows = new LinkedHashMap<TableName, List<Row>>();
        for (SinkRecord record : records) {
            if (record.value() == null) {
                continue;
            }
            try {
                Row row = Row.of(record, conversion);
                TableName table = routing.tableOf(record.topic(), row.values());
                if (!feed.wasSkipped(record, table)) {
                    rows.computeIfAbsent(table, first -> new ArrayList<>()).add(row);
                }
            } catch (BadRowException bad) {
                if (feed.precedesStart(record)) {
                    continue;
                }
                feed.addStray(record.originalKafkaOffset());
                refused.add(Map.entry(record, bad));
                if (!deadLetters.areTolerated()) {
                    // Connect flushes a task that has failed, and later rows would take a cursor past this record.
                    break;
                }
            }
        }
        return new Routed(rows, refused, last);
    }

    /** A topic that has the same id before its records are fetched and after is the one that they came from. */
    private void send(Collection<TopicPartition> partitions) {
        checkTopics(partitions);
        onEach(partitions, PartitionFeed::lookAtTables);
        onEach(partitions, PartitionFeed::send);
    }

    private void checkTopics(Collection<TopicPartition> partitions) {
        Map<String, Uuid> ids = fetchIds(partitions);
        for (TopicPartition partition : partitions) {
            Uuid id = ids.get(partition.topic());
            if (!Objects.equals(id, feedOf(partition).topicId())) {
                readAgain(partition, Bookmark.startOf(id), "its topic has been deleted or made again");
            } else if (id == null && feedOf(partition).hasUnsent()) {
                throw new ConnectException("the brokers in " + SinkSettings.BROKERS + " have no topic "
                        + partition.topic() + ": name those that this connector reads from");
            }
        }
    }

    /** Stores what these partitions hold, and gives the offsets before which nothing is needed again. */
    Map<TopicPartition, OffsetAndMetadata> flush(Map<TopicPartition, OffsetAndMetadata> consumed) {
        consumed.forEach((partition, position) -> {
            if (unplaced.contains(partition)) {
                firstPositions.put(partition, position.offset());
            }
        });
        List<TopicPartition> partitions;
        String clusterId;
        Set<TopicPartition> unsure;
        try {
            // Otherwise the next owner of a partition that is read from its end would begin at a later end.
            place(firstPositions.keySet());
            partitions = consumed.keySet().stream().filter(feeds::containsKey).toList();
            clusterId = topics.clusterId();
            send(partitions);
            onEach(partitions, PartitionFeed::awaitStored);
            unsure = lookAhead(partitions);
        } catch (RuntimeException e) {
            LOG.warn("No offsets are committed this time: {}", e.getMessage());
            failure = e instanceof RetriableException ? failure : e;
            return Map.of();
        }
        // No partition can be left out, since Connect would fill in its last offset without the bookmark. But a commit
        // for nothing but deleted topics can be spared, which would be retried for a minute.
        if (partitions.stream().allMatch(partition -> feedOf(partition).topicId() == null)) {
            return Map.of();
        }
        var safe = new HashMap<TopicPartition, OffsetAndMetadata>();
        consumed.forEach((partition, offset) -> {
            PartitionFeed feed = feeds.get(partition);
            if (feed != null) {
                if (!unsure.contains(partition)) {
                    feed.consumedUpTo(offset.offset());
                }
                safe.put(partition, feed.bookmark().toCommit(clusterId, offset.offset()));
            }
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
            readAgain(partition, feed.bookmark(), e.getMessage());
        } catch (BrokenRun broken) {
            // The records may be those of a new topic.
            checkTopics(List.of(partition));
            if (feedOf(partition).equals(feed)) {
                readAgain(partition, mend(partition, feed.bookmark(), broken), broken.getMessage());
            }
        }
    }

    /** Finds a start from which nothing is missed, or fails the task. */
    private Bookmark mend(TopicPartition partition, Bookmark reached, BrokenRun broken) {
        if (broken instanceof BrokenRun.EarlierLeader) {
            throw new ConnectException("in " + partition + ", " + broken.getMessage() + ", as after two unclean leader"
                    + " elections, so it may be stored already. If that remains so after a restart, set the"
                    + " connector's offsets past that leader's records");
        }
        if (!(broken instanceof BrokenRun.TableIsBehind behind)) {
            return broken instanceof BrokenRun.OffsetsReused ? reached.searchFromStart() : reached;
        }
        long earliest = fetchEarliest(partition);
        if (behind.wentBack && behind.cursor < earliest) {
            throw cannotRefill(behind, partition + " now begins at " + earliest);
        }
        if (behind.wentBack
                && behind.cursor < reached.place().passed().offset()
                && topics.mayBeCompacted(partition.topic())) {
            throw cannotRefill(behind, "compaction may have removed some from " + partition);
        }
        long from = Math.max(earliest, Math.min(behind.cursor, reached.place().offset()));
        if (from == earliest) {
            reached.ledger().forgetUnlistedBefore(earliest);
        }
        // The run then reads the record before it, and searches from the start only if a later leader has replaced
        // that.
        boolean checksLeader = from > earliest && behind.beforeElection.hasEpoch();
        return reached.goBackTo(
                checksLeader ? new Place(from, new Cursor(from, behind.beforeElection.epoch())) : Place.at(from));
    }

    private ConnectException cannotRefill(BrokenRun loss, String why) {
        return new ConnectException(loss.getMessage() + ", as in a restore, and " + why + ". "
                + destination.settings().howToStartOver() + " to go on with those that Kafka still has"
                + EarlierTopics.WARNING);
    }

    private void readAgain(TopicPartition partition, Bookmark start, @Nullable String why) {
        LOG.warn(
                "Reading {} again from offset {}, because {}",
                partition,
                start.place().offset(),
                why);
        begin(partition, start);
    }

    private void begin(TopicPartition partition, Bookmark start) {
        earliestOffsets.remove(partition);
        topics.forget(partition);
        var intake = new Intake(partition, checksCommits ? topics : null, nanos);
        PartitionFeed earlier = feeds.put(
                partition, new PartitionFeed(partition, start, intake, destination, earlierTopics, deadLetters));
        if (earlier != null) {
            earlier.abandon();
        }
    }

    private long fetchEarliest(TopicPartition partition) {
        return Waits.await(
                Objects.requireNonNull(topics.fetchEarliest(List.of(partition)).get(partition)), "Kafka");
    }

    private PartitionFeed feedOf(TopicPartition partition) {
        return Objects.requireNonNull(feeds.get(partition), () -> partition + " is not assigned");
    }

    private Map<String, Uuid> fetchIds(Collection<TopicPartition> partitions) {
        return partitions.isEmpty()
                ? Map.of()
                : topics.fetchIds(partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
    }

    @Override
    public void close() {
        try (client) {
            topics.close();
        }
    }
}
