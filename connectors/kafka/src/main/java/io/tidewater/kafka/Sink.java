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
import java.util.function.BiConsumer;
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
    private final FetchedIds fetchedIds;
    private final Topics topics;
    private final Tidewater client;
    private final Destination destination;
    private final Newcomers newcomers;
    private final DeadLetters deadLetters;
    private final Routing routing;
    private final LongSupplier nanos;
    private final long flushNanos;
    private final boolean checksCommits;
    private final Envelope envelope;
    private final Map<TopicPartition, PartitionFeed> feeds = new HashMap<>();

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
            FetchedIds fetchedIds,
            Tidewater client,
            Topics topics,
            LongSupplier nanos) {
        this.nanos = nanos;
        sentNanos = nanos.getAsLong();
        this.context = context;
        this.fetchedIds = fetchedIds;
        this.client = client;
        this.topics = topics;
        destination = new Destination(client.async(), settings);
        newcomers = new Newcomers(settings, context, client.async(), topics, nanos);
        deadLetters = new DeadLetters(context.errantRecordReporter(), settings.toleratesErrors());
        checksCommits = !settings.states(SinkSettings.ISOLATION);
        envelope = new Envelope(settings);
        routing = settings.routing();
        flushNanos = TimeUnit.MILLISECONDS.toNanos(settings.flushMillis());
    }

    /** The brokers are asked later, since Connect would not repeat this call if they did not answer. */
    void assign(Collection<TopicPartition> partitions) {
        newcomers.add(partitions);
    }

    /** In a rebalance, Connect can also drop fetched records of the partitions that stay. So those begin anew too. */
    void revoke(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            newcomers.remove(partition);
            end(partition);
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
        newcomers.placeAll().forEach(this::begin);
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
        var answers = new HashMap<TopicPartition, Long>();
        for (TopicPartition partition : waiting) {
            Waits.answerIfAny(Objects.requireNonNull(earliestOffsets.get(partition)))
                    .ifPresent(earliest -> answers.put(partition, earliest));
        }
        // The answer may be that of a new topic.
        checkTopics(answers.keySet());
        answers.keySet().retainAll(feeds.keySet());
        answers.forEach((partition, earliest) -> feedOf(partition).requireOffsetsFrom(earliest));
        answers.forEach((partition, earliest) ->
                context.offset(partition, feedOf(partition).beginSeek(earliest)));
        var unused = askLeaders(waiting, answer -> answer != null && answer.isCompletedExceptionally());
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
        checkJumps(given);
        for (TopicPartition partition : List.copyOf(feeds.keySet())) {
            on(partition, feed -> {
                if (feed.seek() != Seek.MADE || !(given.containsKey(partition) || feed.holdsRecords())) {
                    return;
                }
                Uuid id = feed.source().topicId();
                if (!fetchedIds.of(partition.topic()).orElse(id).equals(id)) {
                    throw new BrokenRun(
                            BrokenRun.Remedy.READ_AGAIN, "the brokers give its topic another id than the consumer has");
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

    /**
     * A consumer that retention overtakes jumps ahead without a word. Offsets are also missing for harmless reasons, such as
     * transactions and compaction. So records that follow a jump are taken only if Kafka still has the offset where it began.
     */
    private void checkJumps(Map<TopicPartition, List<SinkRecord>> given) {
        List<TopicPartition> jumped = given.entrySet().stream()
                .filter(own -> isReading(own.getKey())
                        && own.getValue().get(0).originalKafkaOffset()
                                > feedOf(own.getKey()).fetched())
                .map(Map.Entry::getKey)
                .toList();
        if (!jumped.isEmpty()) {
            topics.fetchEarliest(jumped).forEach((partition, answer) -> {
                if (Waits.awaitIfComing(answer).orElse(Long.MAX_VALUE)
                        > feedOf(partition).fetched()) {
                    storeAndReadAgain(partition);
                }
            });
        }
    }

    /** The new run's seek stops the task if offsets are gone. */
    private void storeAndReadAgain(TopicPartition partition) {
        send(List.of(partition));
        on(partition, feed -> {
            feed.awaitStored();
            readAgain(partition, feed.bookmark(), "Kafka may have deleted the offsets that follow");
        });
    }

    private boolean isReading(TopicPartition partition) {
        return feeds.containsKey(partition) && feedOf(partition).seek() == Seek.MADE;
    }

    private Routed route(PartitionFeed feed, List<SinkRecord> records, SinkRecord last) {
        var refused = new ArrayList<Map.Entry<SinkRecord, BadRowException>>();
        var rows = new LinkedHashMap<TableName, List<Row>>();
        for (SinkRecord record : records) {
            if (envelope.ignores(record)) {
                continue;
            }
            boolean isOld = feed.wasDealtWith(record);
            try {
                Row row = envelope.open(record);
                TableName table = routing.tableOf(record.topic(), row.values());
                if (!isOld || feed.refills(table, row)) {
                    rows.computeIfAbsent(table, first -> new ArrayList<>()).add(row);
                }
            } catch (BadRowException bad) {
                if (isOld) {
                    continue;
                }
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
        Map<TopicPartition, Source> sources = topics.fetchSources(partitions);
        onEach(partitions, (partition, feed) -> {
            if (!feed.source().equals(sources.get(partition))) {
                placeAgain(partition, "its topic has been deleted or made again");
            } else if (feed.countsPartitionsOtherThan(topics.partitionsOf(partition.topic()))) {
                placeAgain(partition, "its topic has gained partitions");
            }
        });
    }

    /**
     * Stores what these partitions hold, and saves their progress. The offsets that it gives Connect to commit follow that progress,
     * so that Kafka's tools show the connector's lag.
     */
    Map<TopicPartition, OffsetAndMetadata> flush(Map<TopicPartition, OffsetAndMetadata> consumed) {
        Set<TopicPartition> partitions = consumed.keySet();
        try {
            newcomers.placeAt(consumed).forEach(this::begin);
            send(partitions);
            onEach(partitions, PartitionFeed::awaitStored);
            followConsumer(consumed);
            passMarkers(partitions);
            onEach(partitions, PartitionFeed::save);
            onEach(partitions, PartitionFeed::awaitSaved);
        } catch (RuntimeException e) {
            LOG.warn("No offsets are committed this time: {}", e.getMessage());
            failure = e instanceof RetriableException ? failure : e;
            return Map.of();
        }
        // Connect would commit an offset of its own, without the signature, for a partition that is left out, and in
        // place of one that is beyond its own.
        if (!feeds.keySet().containsAll(partitions)) {
            return Map.of();
        }
        var commits = new HashMap<TopicPartition, OffsetAndMetadata>();
        onEach(partitions, (partition, feed) -> {
            long offset = Math.min(
                    feed.bookmark().place().offset(),
                    Objects.requireNonNull(consumed.get(partition)).offset());
            commits.put(partition, new OffsetAndMetadata(offset, feed.source().signature()));
        });
        return commits;
    }

    /** No record need follow a {@linkplain #checkJumps jump}, so Connect's offsets count only once Kafka shows that there was none. */
    private void followConsumer(Map<TopicPartition, OffsetAndMetadata> consumed) {
        List<TopicPartition> reading =
                consumed.keySet().stream().filter(this::isReading).toList();
        Waits.briefAnswers(topics.fetchEarliest(reading)).forEach((partition, earliest) -> {
            if (earliest > feedOf(partition).fetched()) {
                storeAndReadAgain(partition);
            } else {
                feedOf(partition)
                        .consumedUpTo(
                                Objects.requireNonNull(consumed.get(partition)).offset());
            }
        });
    }

    /**
     * Connect does not count a transaction's marker at the end of a quiet partition. Once retention had deleted it, it would look like
     * a lost record. So the sink reads it while it is there, if it may.
     */
    private void passMarkers(Collection<TopicPartition> partitions) {
        List<TopicPartition> idle = partitions.stream()
                .filter(partition -> isReading(partition) && feedOf(partition).hasBeenIdle())
                .toList();
        Waits.briefAnswers(topics.fetchEnds(idle)).forEach((partition, end) -> {
            long from = feedOf(partition).fetched();
            try {
                if (end > from) {
                    Topics.Committed found = topics.fetchCommitted(partition, from, Cursor.at(end));
                    long decided = Math.min(end, found.decidedBefore());
                    feedOf(partition).consumedUpTo(found.offsets().stream().reduce(decided, Math::min));
                }
            } catch (ConnectException unreadable) {
                LOG.debug("The end of {} cannot be read", partition, unreadable);
            } finally {
                topics.forget(partition);
            }
        });
    }

    private void onEach(Collection<TopicPartition> partitions, Consumer<PartitionFeed> step) {
        onEach(partitions, (partition, feed) -> step.accept(feed));
    }

    private void onEach(Collection<TopicPartition> partitions, BiConsumer<TopicPartition, PartitionFeed> step) {
        List.copyOf(partitions).forEach(partition -> on(partition, feed -> step.accept(partition, feed)));
    }

    /** Takes a step on the partition's run, if it has one, and begins another run if that one breaks. */
    private void on(TopicPartition partition, Consumer<PartitionFeed> step) {
        PartitionFeed feed = feeds.get(partition);
        try {
            if (feed != null) {
                step.accept(feed);
            }
        } catch (TidewaterException e) {
            // A task that is fenced cannot tell whether it is the zombie. It begins again, which only the partition's
            // owner can keep doing.
            if (e.code() == ErrorCode.STREAM_FENCED) {
                placeAgain(partition, e.getMessage());
            } else if (e.code() == ErrorCode.SCHEMA_CONFLICT) {
                readAgain(partition, feedOf(partition).bookmark(), e.getMessage());
            } else {
                throw e;
            }
        } catch (BrokenRun broken) {
            // The records may be those of a new topic.
            checkTopics(List.of(partition));
            if (feeds.containsKey(partition)) {
                repair(partition, feedOf(partition).bookmark(), broken);
            }
        }
    }

    private void repair(TopicPartition partition, Bookmark reached, BrokenRun broken) {
        switch (broken.remedy) {
            case READ_AGAIN -> readAgain(partition, reached, broken.getMessage());
            case SEARCH_FROM_START -> readAgain(partition, reached.searchFromStart(), broken.getMessage());
            case PLACE_AGAIN -> placeAgain(partition, broken.getMessage());
            case STOP -> {
                // An operator who sets the offset to this record must not skip earlier ones unawares.
                PartitionFeed stopped = feedOf(partition);
                send(List.of(partition));
                on(partition, PartitionFeed::awaitStored);
                if (stopped.equals(feeds.get(partition))) {
                    throw broken;
                }
            }
        }
    }

    /** Has the partition's next run begin from what Tidewater has stored. */
    private void placeAgain(TopicPartition partition, @Nullable String why) {
        LOG.warn("Looking up where to go on with {}, because {}", partition, why);
        end(partition);
        newcomers.add(List.of(partition));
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
        end(partition);
        var intake = new Intake(partition, checksCommits ? topics : null, nanos);
        int partitions = topics.partitionsOf(partition.topic());
        feeds.put(partition, new PartitionFeed(partition, partitions, start, intake, destination, deadLetters));
    }

    private void end(TopicPartition partition) {
        earliestOffsets.remove(partition);
        topics.forget(partition);
        PartitionFeed feed = feeds.remove(partition);
        if (feed != null) {
            feed.abandon();
        }
    }

    private PartitionFeed feedOf(TopicPartition partition) {
        return Objects.requireNonNull(feeds.get(partition), () -> partition + " is not assigned");
    }

    @Override
    public void close() {
        try (client) {
            newcomers.close();
            topics.close();
        }
    }
}
