package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.kafka.FakeConsumer.Rebalance;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.runtime.SteppedTask;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connect's own loop drives two sinks through trouble. Both may hold a partition at once, as a zombie and its successor do. */
@Timeout(300)
class ConnectLoopTest {
    private static final int STEPS = 300;
    private static final long FLUSH_NANOS = 1_000_000;
    private static final List<String> KINDS = List.of("common", "common", "common", "rare", "filtered");

    private static TestNode node;
    private static int namespaces;

    private final FakeBrokers brokers = new FakeBrokers();
    private final List<Worker> workers = new ArrayList<>();
    private final String namespace = "n" + namespaces++;
    private final List<String> tables = List.of(namespace + ".common", namespace + ".rare");
    private SplittableRandom random;
    private List<Runnable> backups = List.of();
    private String newTopicName;
    private String offsetReset = "earliest";
    private long written;
    private long nanos;

    @BeforeAll
    static void startNode(@TempDir Path dir) throws IOException {
        node = TestNode.start(dir);
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @BeforeEach
    void startWorkers() {
        tables.forEach(table -> node.client().createTable(table, "id long, kind string"));
        workers.addAll(List.of(new Worker(), new Worker()));
    }

    @AfterEach
    void killWorkers() {
        workers.forEach(worker -> worker.loop.close());
    }

    /** Connect clears a revoked partition's records by their new topic, so it keeps or drops the wrong ones. */
    @ParameterizedTest
    @ValueSource(strings = {"renamed", "a"})
    void renamedRecordsThatAwaitARetryDuringARebalanceAreStoredOnce(String name) {
        newTopicName = name;
        Worker worker = stall();
        rebalanceFirstTopic(worker);

        brokers.silent = false;
        catchUp(worker);

        assertThat(storedIds()).containsExactlyInAnyOrderElementsOf(wantedIds());
    }

    @Test
    void noOffsetIsCommittedForRecordsThatARebalanceTookBack() {
        Worker worker = stall();
        worker.loop.pause(true);
        worker.loop.step();
        rebalanceFirstTopic(worker);

        brokers.silent = false;
        worker.loop.step();
        worker.requestCommit();
        worker.loop.step();

        assertThat(brokers.topics.getFirst().committed).isNotPositive();
        restart(0);
        catchUp(workers.getFirst());
        assertThat(storedIds()).containsExactlyInAnyOrderElementsOf(wantedIds());
    }

    @Test
    void aTaskThatStartsWhileTheBrokersAreSilentWaitsForThem() {
        write(() -> "common");
        brokers.silent = true;
        workers.getFirst().loop.step();

        brokers.silent = false;
        catchUp(workers.getFirst());

        assertThat(storedIds()).containsExactlyInAnyOrderElementsOf(wantedIds());
    }

    @Test
    void aConnectorThatStartsAtTheEndStoresTheRecordsThatEndItsFirstPoll() {
        write(() -> "common");
        offsetReset = "latest";
        restart(0);
        Worker worker = workers.getFirst();
        worker.consumer.afterAssignment = () -> write(() -> "common");

        catchUp(worker);

        assertThat(storedIds()).containsExactlyInAnyOrder(2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionWithoutALeaderHoldsUpNoOther(boolean hasCommits) {
        if (hasCommits) {
            write(() -> "common");
            catchUp(workers.getFirst());
        }
        write(() -> "common");
        FakeTopic healthy = brokers.topics.getFirst();
        brokers.topics.getLast().leaderless = true;
        restart(0);
        Worker worker = workers.getFirst();

        for (int step = 0; step < STEPS && healthy.committed != healthy.end; step++) {
            worker.loop.step();
            worker.requestCommit();
        }

        assertThat(healthy.committed).isEqualTo(healthy.end);
        brokers.topics.getLast().leaderless = false;
        catchUp(worker);
        assertThat(storedIds()).containsExactlyInAnyOrderElementsOf(wantedIds());
    }

    @Test
    void aTopicThatIsMadeAgainIsStoredWholeByAConnectorThatStartsAtTheEnd() {
        offsetReset = "latest";
        restart(0);
        Worker worker = workers.getFirst();
        catchUp(worker);
        FakeTopic topic = brokers.topics.getFirst();
        worker.consumer.rebalance = new Rebalance(Set.of(topic.partition), false, Set.of(), () -> {});
        worker.loop.step();
        topic.makeAgain();
        write(() -> "common");
        worker.consumer.rebalance = new Rebalance(Set.of(), false, Set.of(topic.partition), () -> {});
        worker.loop.step();
        write(() -> "common");

        catchUp(worker);

        assertThat(storedIds()).contains(1L, 2L, 3L);
        assertThat(storedIds()).contains(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "rebalance", "restart", "minutes"})
    void anOpenTransactionHoldsUpOnlyItsPartitionAndItsAbortStoresNothing(String meanwhile) {
        IntStream.range(0, 9).forEach(_ -> write(() -> "common"));
        FakeTopic held = brokers.topics.getFirst();
        FakeTopic other = brokers.topics.getLast();
        held.openTransaction = 1;
        while (other.committed != other.end) {
            workers.getFirst().loop.step();
            workers.getFirst().requestCommit();
        }
        assertThat(held.committed).isEqualTo(1);
        switch (meanwhile) {
            case "rebalance" -> rebalanceFirstTopic(workers.getFirst());
            case "restart" -> restart(0);
            case "minutes" -> {
                nanos += Duration.ofMinutes(2).toNanos();
                workers.getFirst().loop.step();
                workers.getFirst().requestCommit();
                workers.getFirst().loop.step();
                assertThat(held.committed)
                        .as("it asks again, but not from the start")
                        .isEqualTo(1);
            }
            default -> {}
        }

        held.aborted.addAll(List.of(1L, 8L));
        held.openTransaction = Long.MAX_VALUE;
        catchUp(workers.getFirst());

        held.records.keySet().removeAll(held.aborted);
        assertThat(storedIds()).containsExactlyInAnyOrderElementsOf(wantedIds());
    }

    /** Leaves a sink with rows that it has taken and cannot send, and Connect with later records that it must bring again. */
    private Worker stall() {
        IntStream.range(0, 12).forEach(_ -> write(() -> "common"));
        Worker worker = workers.getFirst();
        worker.loop.step();
        worker.loop.step();
        brokers.silent = true;
        nanos += FLUSH_NANOS;
        worker.loop.step();
        return worker;
    }

    private void rebalanceFirstTopic(Worker worker) {
        Set<TopicPartition> first = Set.of(brokers.topics.getFirst().partition);
        worker.consumer.rebalance = new Rebalance(first, false, first, () -> {});
        worker.loop.step();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void eachRecordIsStoredOnce(int seed) {
        random = new SplittableRandom(seed);
        newTopicName = Arrays.asList(null, "renamed", "a").get(seed % 3);
        // A restore can fill a hole that an earlier fault left, so half the runs have none.
        boolean restores = seed % 2 == 1;
        if (restores) {
            // A backup from before a stream's first record would rightly stop the task.
            KINDS.forEach(kind -> write(() -> kind));
            catchUp(workers.getFirst());
        }

        for (int step = 0; step < STEPS; step++) {
            act(random.nextInt(8) / 7, restores);
        }
        brokers.silent = false;
        // Only the filter sees this record, so a table's loss must come to light unasked.
        write(() -> "filtered");
        restart(0);
        catchUp(workers.getFirst());

        assertThat(storedIds()).containsExactlyInAnyOrderElementsOf(wantedIds());
    }

    private void act(int index, boolean restores) {
        Worker worker = workers.get(index);
        write(() -> KINDS.get(random.nextInt(KINDS.size())));
        nanos += FLUSH_NANOS / 3;
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4 -> brokers.silent = !brokers.silent;
            case 5, 6, 7, 8 -> worker.requestCommit();
            case 9, 10 -> worker.loop.pause(random.nextInt(3) == 0);
            case 11, 12, 13 ->
                worker.consumer.rebalance = new Rebalance(
                        partitions(_ -> random.nextBoolean()),
                        random.nextInt(5) == 0,
                        partitions(_ -> random.nextInt(4) > 0),
                        random.nextInt(3) == 0 ? () -> worker.loop.pause(false) : () -> {});
            case 14 -> restart(index);
            case 15 -> {
                if (restores) {
                    backUpOrRestore();
                }
            }
            default -> {}
        }
        workers.get(index).loop.step();
    }

    private void backUpOrRestore() {
        if (backups.isEmpty()) {
            backups = tables.stream().map(node::backUp).toList();
        } else {
            killWorkers();
            backups.get(random.nextInt(backups.size())).run();
            backups = List.of();
            workers.replaceAll(_ -> new Worker());
        }
    }

    private void restart(int index) {
        workers.get(index).loop.close();
        workers.set(index, new Worker());
    }

    private void write(Supplier<String> kind) {
        brokers.topics.forEach(
                topic -> topic.writeJson("{\"id\": %d, \"kind\": \"%s\"}".formatted(written++, kind.get())));
    }

    private void catchUp(Worker worker) {
        while (brokers.topics.stream().anyMatch(topic -> topic.committed != topic.end)) {
            worker.loop.step();
            worker.requestCommit();
        }
    }

    private Set<TopicPartition> partitions(Predicate<FakeTopic> chosen) {
        return brokers.topics.stream()
                .filter(chosen)
                .map(topic -> topic.partition)
                .collect(Collectors.toSet());
    }

    private List<Object> storedIds() {
        return tables.stream()
                .flatMap(table -> node.client().scan(table).readAll().rows().stream())
                .<Object>map(row -> row.get("id"))
                .toList();
    }

    private List<Object> wantedIds() {
        return brokers.topics.stream()
                .flatMap(topic -> topic.records.values().stream())
                .filter(record -> transform(record) != null)
                .<Object>map(record -> ((Map<?, ?>) record.value()).get("id"))
                .toList();
    }

    private SinkRecord transform(SinkRecord record) {
        if (((Map<?, ?>) record.value()).get("kind").equals("filtered")) {
            return null;
        }
        String topic = Objects.requireNonNullElse(newTopicName, record.topic());
        return record.newRecord(topic, record.kafkaPartition(), null, null, null, record.value(), record.timestamp());
    }

    private final class Worker extends SinkTask {
        final FakeConsumer consumer = new FakeConsumer(brokers);
        final SteppedTask loop;
        private Sink sink;

        Worker() {
            consumer.rebalance = new Rebalance(Set.of(), false, partitions(_ -> true), () -> {});
            consumer.startsAtTheEnd = offsetReset.equals("latest");
            loop = new SteppedTask(this, consumer, Map.of("schemas.enable", false), ConnectLoopTest.this::transform);
        }

        void requestCommit() {
            context.requestCommit();
        }

        @Override
        public void start(Map<String, String> unused) {
            var settings = new SinkSettings(Map.of(
                    "name",
                    "web",
                    "consumer.override.auto.offset.reset",
                    offsetReset,
                    "tidewater.url",
                    node.address(),
                    SinkSettings.TOKEN,
                    TestNode.ADMIN,
                    "tidewater.kafka.bootstrap.servers",
                    "unused",
                    "tidewater.table",
                    namespace + ".${value.kind}",
                    "tidewater.flush.ms",
                    "1"));
            sink = new Sink(
                    settings,
                    context,
                    FetchedIds.in(context),
                    settings.client().connectTimeout(null).build(),
                    brokers,
                    () -> nanos);
        }

        @Override
        public void open(Collection<TopicPartition> partitions) {
            sink.assign(partitions);
        }

        @Override
        public void put(Collection<SinkRecord> records) {
            sink.put(records);
        }

        @Override
        public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> consumed) {
            return sink.flush(consumed);
        }

        @Override
        public void close(Collection<TopicPartition> partitions) {
            sink.revoke(partitions);
        }

        @Override
        public void stop() {
            sink.close();
        }

        @Override
        public String version() {
            return "test";
        }
    }
}
