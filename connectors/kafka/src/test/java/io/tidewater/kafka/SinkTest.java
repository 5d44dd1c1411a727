package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableName;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.json.JsonConverter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The sink over a real node, with Connect's part played step by step. Rows are sent only at a commit, so no race is left to chance. */
@Timeout(300)
class SinkTest {
    private static final String DEAD_LETTERS = "errors.deadletterqueue.topic.name=bad";

    private static TestNode node;
    private static Tidewater client;
    private static int namespaces;

    private final String namespace = "n" + namespaces++;
    private final String table = namespace + ".clicks";
    private final String byKind = "tidewater.table=" + namespace + ".${value.kind}";
    private final FakeTopic topic = new FakeTopic("clicks");
    private final List<FakeWorker> workers = new ArrayList<>();

    @BeforeAll
    static void startNode(@TempDir Path dir) throws IOException {
        node = TestNode.start(dir);
        client = node.client();
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @AfterEach
    void killWorkers() {
        workers.forEach(FakeWorker::kill);
    }

    @Test
    void recordsThatAreReadAgainAreStoredOnceThoughCompactionHasLeftGaps() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.write(null);
        topic.writeIds(5, 8);
        topic.records.keySet().removeAll(List.of(1L, 4L, 6L));
        topic.resetOffset();

        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 2L, 3L, 4L, 6L, 7L);
    }

    @Test
    void aZombieStoresNothingThatItHeldAndCommitsNoOffsetForIt() {
        topic.writeIds(0, 3);
        FakeWorker zombie = worker().poll();
        topic.writeIds(3, 5);
        worker().catchUp();

        zombie.commit();

        assertThat(topic.committed).isZero();
        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aTaskThatAZombieHasFencedReadsAgainFromWhatItHadStored() {
        FakeWorker zombie = worker();
        topic.writeIds(0, 2);
        FakeWorker owner = worker().catchUp();
        topic.writeIds(2, 8);
        owner.poll();
        zombie.pollBefore(5).commit();

        owner.commit().poll().commit();
        assertThat(topic.committed).as("before Connect has gone back").isEqualTo(2);
        owner.catchUp();

        assertThat(owner.rewinds).as("the last stored record").containsExactly(1L);
        assertThat(ids(table)).isEqualTo(upTo(8));
    }

    @ParameterizedTest
    @CsvSource({"3, true", "5, true", "9, true", "3, false", "9, false"})
    void aTopicThatIsMadeAgainIsStoredWhole(int length, boolean whileRunning) {
        topic.writeIds(0, 5);
        FakeWorker first = worker().catchUp();
        topic.makeAgain();
        topic.writeIds(5, 5L + length);

        (whileRunning ? first : worker()).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5 + length));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOffsetOfAnEarlierTopicCountsOnlyIfAMirrorBroughtIt(boolean mirrored) {
        topic.writeIds(0, 5);
        worker().catchUp();
        String note = topic.note;
        topic.makeAgain();
        topic.cluster = mirrored ? "second" : topic.cluster;
        topic.writeIds(mirrored ? 0 : 5, 12);
        topic.committed = 5;
        topic.note = note;

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(12));
    }

    @Test
    void aNewTopicIsStoredOnceThoughABrokerStillGivesTheOldId() {
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        topic.makeAgain();
        topic.writeIds(2, 6);

        topic.outdated = true;
        worker.poll().commit().poll().poll().commit();
        topic.outdated = false;
        worker.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    @Test
    void aResetStoresADeadLetterThatNowFits() {
        client.createTable(table, "id long");
        topic.write(Map.of("id", 0, "url", "/"));
        topic.writeIds(1, 2);
        worker(DEAD_LETTERS).catchUp();
        client.addColumn(table, "url", Type.STRING);

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void anIntegerThatOverflowsItsRecordsOwnSchemaIsNotStoredAsAnother() {
        client.createTable(table, "id long");
        byte[] bytes = """
                {"schema": {"type": "struct", "fields": [{"field": "id", "type": "int8"}]}, "payload": {"id": 257}}
                """.getBytes(StandardCharsets.UTF_8);
        var converter = new JsonConverter();
        converter.configure(Map.of(), false);
        topic.write(converter.toConnectData("clicks", bytes).value(), bytes);

        worker(DEAD_LETTERS).catchUp();

        assertThat(ids(table)).doesNotContain(1L);
    }

    @Test
    void brokersThatLackTheTopicFailTheTask() {
        topic.known = false;
        topic.writeIds(0, 1);

        assertThatThrownBy(worker()::catchUp).hasMessageContaining("have no topic clicks");
    }

    @Test
    void aDroppedTableFailsTheTaskAndIsFilledAgainAfterAReset() {
        topic.writeIds(0, 2);
        FakeWorker first = worker().catchUp();
        client.dropTable(table);
        topic.writeIds(2, 3);
        assertThatThrownBy(first::catchUp).hasMessageContaining(table);
        assertThat(topic.committed).isEqualTo(2);
        assertThatThrownBy(worker("tidewater.create=false")::catchUp)
                .hasMessageContaining("set tidewater.create to true");

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @Test
    void aRestoredTableIsFilledFromItsCursor() {
        loseFromTwoToFive();

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    @ParameterizedTest
    @ValueSource(strings = {"release 0.3", "compaction"})
    void aLossThatIsInDoubtStopsEveryTaskUntilAReset(String why) {
        loseFromTwoToFive();
        topic.compacted = why.equals("compaction");
        topic.note = topic.compacted ? topic.note : topic.note.split(" ", -1)[0];
        assertThatEveryTaskStops(why);

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    private void assertThatEveryTaskStops(String why, String... settings) {
        for (int attempt = 0; attempt < 2; attempt++) {
            FakeWorker worker = worker(settings);
            assertThatThrownBy(worker::catchUp).hasMessageContaining(why);
            worker.commit();
        }
    }

    @Test
    void aConnectorThatStartsAtTheEndStopsAtATopicThatWasMadeAgainWhileItWasAway() {
        String latest = "consumer.override.auto.offset.reset=latest";
        topic.writeIds(0, 2);
        worker().catchUp();
        topic.makeAgain();
        topic.writeIds(2, 4);
        worker(latest).catchUp();
        topic.writeIds(4, 5);
        assertThatEveryTaskStops("an earlier topic", latest);

        topic.setOffset(0);
        worker(latest).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aConnectorThatStartsAtTheEndSkipsNothingOfARemadeTopicThatFeedsAnotherTable() {
        String latest = "consumer.override.auto.offset.reset=latest";
        FakeWorker first = worker(byKind, latest);
        topic.write(Map.of("id", -1, "kind", "earlier"));
        first.catchUp();
        assertThat(ids(namespace + ".earlier")).containsExactly(-1L);
        topic.makeAgain();
        topic.write(Map.of("id", 0, "kind", "clicks"));
        FakeWorker second = worker(byKind, latest);
        topic.write(Map.of("id", 1, "kind", "clicks"));

        assertThatThrownBy(second::catchUp).hasMessageContainingAll(namespace + ".earlier", "an earlier topic");

        topic.setOffset(0);
        worker(byKind, latest).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a record", "a refused record", "nothing", "a restart"})
    void aConsumerThatRetentionOvertakesSkipsNothingThatKafkaStillHas(String then) {
        String latest = "consumer.override.auto.offset.reset=latest";
        FakeWorker worker = worker(latest);
        topic.writeIds(0, 2);
        worker.poll().poll();
        topic.writeIds(2, 6);
        if (then.equals("a restart")) {
            worker.commit();
        }
        topic.expireBefore(4);
        worker = (then.equals("a restart") ? worker(latest) : worker).poll();
        if (then.endsWith("record")) {
            topic.writeIds(6, 7);
        }
        if (then.contains("refused")) {
            topic.refused.add(6L);
        }

        worker.catchUp();

        assertThat(ids(table)).startsWith(0L, 1L, 4L, 5L).hasSize(then.equals("a record") ? 5 : 4);
    }

    @Test
    void refillingOneTableUndoesNoSkipInAnother() {
        List.of("clicks", "busy").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        worker(byKind).catchUp();
        Runnable restore = node.backUp(namespace + ".busy");
        topic.write(Map.of("id", 2, "kind", "clicks"));
        topic.write("text");
        topic.setOffset(4);
        topic.write(Map.of("id", 4, "kind", "busy"));
        worker(byKind).catchUp();
        restore.run();
        List.of("busy", "clicks").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));

        worker(byKind).catchUp();

        assertThat(ids(namespace + ".busy")).containsExactly(1L, 4L, 5L);
        assertThat(ids(table)).containsExactly(0L, 6L);
    }

    /** Records are refused by a table or for want of one, while an operator moves the offset both ways. */
    @ParameterizedTest
    @MethodSource("io.tidewater.kafka.ConnectLoopTest#seeds")
    void aResetStoresOnceWhateverWasRefusedOrSkipped(int seed) {
        var random = new SplittableRandom(seed);
        client.createTable(table, "id long, kind string");
        client.createTable(namespace + ".b", "id long, kind string, url string");
        List<String> kinds = List.of("clicks", "b", "late");
        var wanted = new HashMap<String, List<Long>>();
        for (int round = 0; round < 20; round++) {
            for (int n = 0; n < 8; n++) {
                String kind = kinds.get(random.nextInt(7) / 3);
                wanted.computeIfAbsent(kind, _ -> new ArrayList<>()).add(topic.end);
                topic.write(
                        random.nextInt(3) == 0
                                ? Map.of("id", topic.end, "kind", kind, "url", "/")
                                : Map.of("id", topic.end, "kind", kind));
            }
            switch (round) {
                case 8 -> client.createTable(namespace + ".late", "id long, kind string, url string");
                case 14 -> client.addColumn(table, "url", Type.STRING);
                default -> topic.electLeaderWith(topic.end);
            }
            if (random.nextBoolean()) {
                topic.setOffset(random.nextLong(topic.end + 1));
            }
            worker(byKind, DEAD_LETTERS, "tidewater.create=false")
                    .pollBefore(random.nextLong(topic.end))
                    .pollBefore(random.nextLong(2 * topic.end))
                    .commit();
        }

        for (int reset = 0; reset < 2; reset++) {
            topic.resetOffset();
            worker(byKind).catchUp();
            wanted.forEach(
                    (kind, ids) -> assertThat(ids(namespace + "." + kind)).isEqualTo(ids));
        }
    }

    /** Whatever the table has once had is there again when a task runs on after a restore. The next test has the exception. */
    @ParameterizedTest
    @MethodSource("io.tidewater.kafka.ConnectLoopTest#seeds")
    void aRestoreAmongResetsLosesNoRowInSilence(int seed) {
        var random = new SplittableRandom(seed);
        topic.writeIds(0, 1);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        for (int round = 0; round < 25; round++) {
            topic.refused.removeIf(_ -> random.nextInt(3) == 0);
            topic.refused.add(topic.end + random.nextInt(3));
            topic.writeIds(topic.end, topic.end + 4);
            if (random.nextInt(3) == 0) {
                topic.setOffset(random.nextLong(topic.committed + 1));
            }
            worker().pollBefore(random.nextLong(2 * topic.end)).commit();
            if (random.nextInt(3) == 0) {
                restore = node.backUp(table);
            } else if (random.nextBoolean() && topic.note.contains(Ledger.keyOf(table))) {
                var had = new ArrayList<>(ids(table));
                restore.run();
                topic.writeIds(topic.end, topic.end + 1);
                Throwable stop = catchThrowable(worker()::catchUp);
                if (stop != null) {
                    assertThat(stop).hasMessageContaining("Reset the connector's offsets");
                    topic.resetOffset();
                    worker().catchUp();
                }
                had.removeAll(topic.refused);
                assertThat(ids(table)).doesNotHaveDuplicates().containsAll(had);
            }
        }
    }

    @Test
    @ExpectedToFail(value = "N615: nothing says which came first", withExceptions = MultipleFailuresError.class)
    void anOffsetThatWasSetBeforeARestoreAcceptsNoLoss() {
        topic.writeIds(0, 1);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(1, 2);
        worker().catchUp();
        topic.setOffset(2);
        restore.run();
        topic.writeIds(2, 3);

        assertSoftly(
                fault -> fault.assertThat(catchThrowable(worker()::catchUp)).isNotNull());
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 0", "3, 3"})
    void aRestoreAfterATaskHasRunFromASetOffsetStopsEveryTaskUntilItIsSetAgain(int set, int answer) {
        topic.writeIds(0, 1);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(1, 2);
        worker().catchUp();
        topic.writeIds(2, set);
        topic.setOffset(set);
        worker().catchUp();
        restore.run();
        topic.writeIds(set, 4);
        assertThatEveryTaskStops("set this one to " + set);

        topic.setOffset(answer);
        worker().pollBefore(0).commit();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(answer == 0 ? upTo(4) : List.of(0L, 3L));
    }

    @Test
    void aGapWhoseOffsetAnUncleanElectionReusesDoublesNothing() {
        topic.writeIds(0, 1);
        topic.write("text");
        topic.writeIds(1, 2);
        worker(DEAD_LETTERS).catchUp();
        topic.electLeaderWith(1);
        topic.writeIds(2, 5);
        worker().catchUp();

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    @ExpectedToFail(value = "a cursor has room for 200 gaps", withExceptions = MultipleFailuresError.class)
    void aResetStoresDeadLettersFromAnyNumberOfPlaces() {
        client.createTable(table, "id long");
        upTo(2 * Gaps.MOST + 2)
                .forEach(id -> topic.write(id % 2 == 0 ? Map.of("id", id, "url", "/") : Map.of("id", id)));
        worker(DEAD_LETTERS).catchUp();
        client.addColumn(table, "url", Type.STRING);

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).doesNotHaveDuplicates().hasSizeGreaterThan(2 * Gaps.MOST);
        assertSoftly(fault -> fault.assertThat(ids(table)).contains(0L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n{\"id\": 2}", " garbage", ","})
    void aRecordWithMoreThanOneJsonObjectIsRefused(String more) {
        topic.writeJson("{\"id\": 0} \r\n");
        topic.writeJson("{\"id\": 1}" + more);

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters)
                .singleElement()
                .asString()
                .contains("offset 1", "more follows");
        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type': 'int16'                                  | -32768     | 32768
            'type': 'int32'                                  | 1.0        | 1.5
            'type': 'int64'                                  | 1          | 18446744073709551617
            'type': 'int64'                                  | 1          | '12'
            'type': 'float'                                  | 1          | 1e39
            'type': 'double'                                 | 12345678901234567000 | 9007199254740993
            'type': 'bytes', 'optional': true                | 'aGk='     | [104, 105]
            'type': 'bytes', 'optional': true                | ''         | 1
            'type': 'map', 'keys': {'type': 'int8'}, 'values': {'type': 'int8'} | [[1, 1], [2, 1]] | [[1, 1], [1, 2]]
            'type': 'map', 'keys': {'type': 'float'}, 'values': {'type': 'int8'} | [[0.1, 1], [0.2, 2]] | [[0.1, 1], [0.10000000001, 2]]
            'type': 'struct', 'fields': [{'field': 'a', 'type': 'int8'}] | {'a': 1, 'b': null} | {'a': 1, 'b': 2}
            'type': 'int32'                                  | 007        | 03000000000
            'type': 'boolean'                                | true       | 1
            'type': 'string', 'optional': true               | '1'        | 1
            'type': 'array', 'items': {'type': 'int8'}       | [127]      | [1, 128]
            """)
    void aValueThatMisfitsItsRecordsOwnSchemaIsRefused(String declared, String good, String bad) {
        writeDeclared("{'field': 'v', " + declared + "}", "'id': 0, 'v': " + good);
        writeDeclared("{'field': 'v', " + declared + "}", "'id': 1, 'v': " + bad);

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters)
                .singleElement()
                .asString()
                .containsPattern("column \"v(\\.b)?\".* declares");
        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @Test
    void aNumberWithLeadingZerosKeepsItsDigitsAndItsRecordIsChecked() {
        client.createTable(table, "id long, zip string, n decimal(38,0), d double");
        client.gainColumns(table, true);
        topic.writeJson("{\"id\": 00, \"zip\": 01067, \"n\": 18446744073709551615, \"d\":-00.5, \"hour\": 07}");
        topic.writeJson("{\"id\": 01}\n{\"id\": 2}");

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters).hasSize(1);
        assertThat(client.scan(table).readAll().row(0).values())
                .hasToString("[0, 01067, 18446744073709551615, -0.5, 7]");
    }

    @Test
    void leadingZerosStayOutOfJsonTextAndTableNamesAndStopNoNewColumn() {
        client.createTable(namespace + ".7", "v string");
        client.gainColumns(namespace + ".7", true);
        topic.writeJson("{\"kind\": 007, \"v\": {\"hour\": 09}, \"temp\": -01.5}");

        worker(byKind).catchUp();

        assertThat(client.scan(namespace + ".7").readAll().row(0).values()).hasToString("[{\"hour\":9}, 7, -1.5]");
    }

    @Test
    void aDeclaredZeroKeepsItsSignAndADecimalMayBeANumber() {
        String decimal = "'name': '" + Decimal.LOGICAL_NAME + "', 'parameters': {'scale': '1'}";
        writeDeclared(
                "{'field': 'd', 'type': 'double'}, {'field': 'f', 'type': 'array', 'items': {'type': 'float'}},"
                        + " {'field': 'n', 'type': 'bytes', " + decimal + "}",
                "'id': 0, 'd': -0.0, 'f': [0.0, -0.0], 'n': 1.5");

        worker().catchUp();

        assertThat(client.scan(table).readAll().row(0).values()).hasToString("[0, -0.0, [0.0, -0.0], 1.5]");
    }

    @ParameterizedTest
    @CsvSource({
        "int32, plain, 1, 2",
        "float, plain, 0.1, 2",
        "boolean, plain, false, true",
        "int32, org.apache.kafka.connect.data.Date, 1, 2",
        "int64, org.apache.kafka.connect.data.Timestamp, 1, 2"
    })
    void aMapOfPairsKeepsItsNegativeZeroAndItsNull(String type, String name, String first, String second) {
        writeDeclared(
                "{'field': 'm', 'type': 'map', 'keys': {'type': '%s', 'name': '%s'},".formatted(type, name)
                        + " 'values': {'type': 'double', 'optional': true, 'default': 3.0}}",
                "'id': 0, 'm': [[%s, -0.0], [%s, null]]".formatted(first, second));

        worker().catchUp();

        var map = (Map<?, ?>) client.scan(table).readAll().rows().getFirst().get("m");
        assertThat(map.values()).map(String::valueOf).containsExactlyInAnyOrder("-0.0", "null");
    }

    @Test
    void aNullDoesNotBecomeItsFieldsDefault() {
        String field = "{'field': 'v', 'type': 'int32', 'optional': true, 'default': 7}";
        List.of("'id': 0, 'v': null", "'id': 1, 'v': 7, 'w': null")
                .forEach(payload -> writeDeclared(field + ", " + field.replace("'v'", "'w'"), payload));

        worker().catchUp();

        assertThat(client.scan(table).readAll().rows())
                .map(row -> row.values().toString())
                .containsExactlyInAnyOrder("[0, null, 7]", "[1, 7, null]");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aRestoreThatReopensAGapStopsEveryTaskUntilAReset(int storedBeforeRestore) {
        client.createTable(table, "id long");
        topic.write(Map.of("id", 0, "url", "/"));
        topic.writeIds(1, 2);
        worker(DEAD_LETTERS).catchUp();
        client.addColumn(table, "url", Type.STRING);
        Runnable restore = node.backUp(table);
        topic.resetOffset();
        topic.writeIds(2, storedBeforeRestore);
        worker().catchUp();
        restore.run();
        topic.writeIds(storedBeforeRestore, 4);
        assertThatEveryTaskStops("has gaps");

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(4));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRestoreThatReopensAGapStopsTheTaskThoughTheOffsetWasSetSince(int answer) {
        topic.writeIds(0, 2);
        topic.setOffset(1);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.resetOffset();
        worker().catchUp();
        topic.setOffset(2);
        restore.run();
        topic.writeIds(2, 3);
        assertThatEveryTaskStops("has gaps");

        topic.setOffset(answer);
        worker().catchUp();
        topic.writeIds(3, 4);
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(4).subList(answer == 0 ? 0 : 1, 4));
    }

    @Test
    void anAcceptedLossThatReopensAGapStopsTheTaskThoughTheOffsetWasSetSince() {
        topic.writeIds(0, 2);
        topic.setOffset(1);
        worker().catchUp();
        var stream = client.listStreams(table).getFirst();
        String home = Ledger.keyOf(client.describeTable(table).id() + " " + stream.era());
        String ofAnEarlierEra = Ledger.keyOf(client.describeTable(table).id() + " " + (stream.era() - 1));
        client.await(node.open(table, stream.name()).saveCursor(stream.cursor().replace(home, ofAnEarlierEra)));
        topic.setOffset(2);
        topic.writeIds(2, 3);

        assertThatEveryTaskStops("has gaps");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "a reset", "a reset that is cut short"})
    void gapsThatNothingHasFilledStopNoTaskAfterARestore(String then) {
        topic.writeIds(0, 3);
        topic.refused.add(1L);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(3, 4);
        worker().catchUp();
        restore.run();
        topic.writeIds(4, 5);
        if (then.startsWith("a reset")) {
            topic.resetOffset();
        }
        if (then.endsWith("short")) {
            worker().pollBefore(1).commit();
        }

        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 2L, 3L, 4L);
    }

    @Test
    void aTaskThatStartsAtTheEndSaysHowToFillGapsAndTakesNoResetForThat() {
        String latest = "consumer.override.auto.offset.reset=latest";
        topic.writeIds(0, 1);
        FakeWorker first = worker(latest);
        topic.writeIds(1, 2);
        first.catchUp();
        Runnable restore = node.backUp(table);
        topic.setOffset(0);
        worker(latest).catchUp();
        restore.run();
        for (long id = 2; id < 4; id++) {
            topic.resetOffset();
            FakeWorker next = worker(latest);
            topic.writeIds(id, id + 1);
            assertThatThrownBy(next::catchUp).hasMessageContaining("offsets to 0");
        }

        topic.setOffset(0);
        worker(latest).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(4));
    }

    @Test
    void aResetDoublesNothingOnAMirrorWhoseOffsetsWereSetByHand() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.makeAgain();
        topic.cluster = "second";
        topic.writeIds(0, 8);
        topic.setOffset(5);
        worker().catchUp();

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(8));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aResetOnAMirrorThatHasHadNoNewRecordStopsEveryTaskUntilTheOffsetIsSet(int answer) {
        moveToAMirrorAndReset();
        assertThatEveryTaskStops("as on a mirror");

        topic.setOffset(answer);
        worker().pollBefore(0).commit();
        topic.write(Map.of("id", 5, "kind", "clicks"));
        worker().catchUp();
        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).containsAll(upTo(6)).hasSize(answer == 0 ? 11 : 6);
    }

    @Test
    @ExpectedToFail(value = "N693: the sink does not know the table yet", withExceptions = MultipleFailuresError.class)
    void aResetOnAMirrorDoublesNothingInAQuietTableThatAFieldNames() {
        moveToAMirrorAndReset(byKind);

        var _ = catchThrowable(worker(byKind)::catchUp);

        List<Long> ids = ids(table);
        assertThat(ids).containsAll(upTo(5));
        assertSoftly(fault -> fault.assertThat(ids).doesNotHaveDuplicates());
    }

    @Test
    void aRestoreToBeforeAMoveToAMirrorStopsEveryTaskThroughAResetUntilTheOffsetIsSet() {
        restoreToBeforeAMoveToAMirror();
        assertThatEveryTaskStops("as on a mirror");
        topic.resetOffset();
        assertThatEveryTaskStops("Set its offset to 5");

        topic.setOffset(5);
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(7));
    }

    @Test
    @ExpectedToFail(
            value = "N873: nothing is left that knows of the move",
            withExceptions = MultipleFailuresError.class)
    void aResetStraightAfterARestoreToBeforeAMoveToAMirrorDoublesNothing() {
        restoreToBeforeAMoveToAMirror();

        assertThatAResetDoublesNothing();
    }

    private void restoreToBeforeAMoveToAMirror() {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.makeAgain();
        topic.cluster = "second";
        topic.writeIds(0, 6);
        topic.setOffset(5);
        worker().catchUp();
        restore.run();
        topic.writeIds(6, 7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aResetOnAMirrorThatRenamesTheTopicStopsEveryTaskUntilTheOffsetIsSet(int answer) {
        moveToAMirrorThatRenamesTheTopic();
        worker().catchUp();
        topic.resetOffset();
        assertThatEveryTaskStops("as on a mirror");

        topic.setOffset(answer);
        topic.writeIds(5, 6);
        worker().catchUp();
        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).containsAll(upTo(6)).hasSize(answer == 0 ? 11 : 6);
    }

    @Test
    @ExpectedToFail(value = "N875: the move passes for a skip", withExceptions = MultipleFailuresError.class)
    void aResetDoublesNothingOnAMirrorThatRenamesTheTopicAndHasItsOffsetSetByHand() {
        moveToAMirrorThatRenamesTheTopic();
        topic.setOffset(5);
        worker().catchUp();

        assertThatAResetDoublesNothing();
    }

    private void moveToAMirrorThatRenamesTheTopic() {
        var original = new FakeTopic("original");
        original.writeIds(0, 5);
        workers.add(new FakeWorker(original, settings("tidewater.table=" + table)));
        workers.getLast().catchUp();
        topic.cluster = "second";
        topic.writeIds(0, 5);
        topic.committed = original.committed;
        topic.note = original.note;
    }

    @Test
    @ExpectedToFail(value = "N875: the move passes for a skip", withExceptions = MultipleFailuresError.class)
    void aResetDoublesNothingAfterAMoveBackFromAMirror() {
        topic.writeIds(0, 2);
        worker().catchUp();
        var mirror = new FakeTopic("clicks");
        mirror.makeAgain();
        mirror.cluster = "second";
        mirror.writeIds(0, 5);
        mirror.setOffset(2);
        workers.add(new FakeWorker(mirror, settings()));
        workers.getLast().catchUp();
        topic.writeIds(2, 6);
        topic.setOffset(5);
        worker().catchUp();

        assertThatAResetDoublesNothing();
    }

    private void assertThatAResetDoublesNothing() {
        topic.resetOffset();
        var _ = catchThrowable(worker()::catchUp);

        List<Long> ids = ids(table);
        assertThat(ids).containsAll(upTo(5));
        assertSoftly(fault -> fault.assertThat(ids).doesNotHaveDuplicates());
    }

    private void moveToAMirrorAndReset(String... settings) {
        upTo(5).forEach(id -> topic.write(Map.of("id", id, "kind", "clicks")));
        worker(settings).catchUp();
        topic.makeAgain();
        topic.cluster = "second";
        upTo(5).forEach(id -> topic.write(Map.of("id", id, "kind", "clicks")));
        topic.setOffset(5);
        worker(settings).catchUp();
        topic.resetOffset();
    }

    @Test
    void aGapThatAResetCouldNotFillStopsNoTask() {
        client.createTable(table, "id long");
        topic.write(Map.of("id", 0, "url", "/"));
        topic.writeIds(1, 2);
        worker(DEAD_LETTERS).catchUp();
        topic.resetOffset();
        worker(DEAD_LETTERS).catchUp();
        topic.writeIds(2, 3);

        worker().catchUp();

        assertThat(ids(table)).containsExactly(1L, 2L);
    }

    @Test
    void aRestoreToBeforeASkipStopsEveryTaskUntilTheOffsetIsSet() {
        topic.writeIds(0, 1);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(1, 3);
        topic.setOffset(2);
        worker().catchUp();
        restore.run();
        topic.writeIds(3, 4);
        assertThatEveryTaskStops("set this one to 2");

        topic.setOffset(2);
        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 2L, 3L);
    }

    @Test
    void aNullStaysThoughConnectIgnoresTheConnectorsConverterSetting() {
        writeDeclared("{'field': 'a', 'type': 'int64', 'optional': true, 'default': 7}", "'id': 0, 'a': null");

        worker(SinkSettings.REPLACE_NULL + "=false").catchUp();

        assertThat(client.scan(table).readAll().rows().getFirst().get("a")).isNull();
    }

    @Test
    void aNullWithADefaultIsRefusedIfTheWorkerHidesItsConverter() {
        topic.hidesConverter = true;
        String field = "{'field': 'a', 'type': 'int64', 'optional': true, 'default': 7}";
        List.of("'id': 0, 'a': 7", "'id': 1", "'id': 2, 'a': null").forEach(payload -> writeDeclared(field, payload));

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters)
                .singleElement()
                .asString()
                .contains("offset 2", SinkSettings.REPLACE_NULL);
    }

    @Test
    void butNotOnceTheConnectorNamesAConverterThatKeepsNulls() {
        topic.hidesConverter = true;
        String keepsNulls = SinkSettings.REPLACE_NULL + "=false";
        writeDeclared("{'field': 'a', 'type': 'int64', 'optional': true, 'default': 7}", "'id': 0, 'a': null");

        assertThatThrownBy(worker(keepsNulls)::catchUp).hasStackTraceContaining("name value.converter");
        worker(keepsNulls, "value.converter=JsonConverter").catchUp();

        assertThat(client.scan(table).readAll().row(0).values()).hasToString("[0, null]");
    }

    private void writeDeclared(String fields, String payload) {
        byte[] bytes =
                "{'schema': {'type': 'struct', 'fields': [{'field': 'id', 'type': 'int64'}, %s]}, 'payload': {%s}}"
                        .formatted(fields, payload)
                        .replace('\'', '"')
                        .getBytes(StandardCharsets.UTF_8);
        var converter = new JsonConverter();
        converter.configure(Map.of(), false);
        var exact = new ExactConverter(converter, null, converter, false, false);
        topic.write(exact.toConnectData("clicks", bytes).value(), bytes);
    }

    @Test
    void valuesOfMixedShapesGainAString() {
        topic.writeJson("{\"id\": 0, \"flag\": true}");
        topic.writeJson("{\"id\": 1, \"flag\": [1], \"rival\": 1}");
        topic.writeJson("{\"id\": 2, \"mixed\": [1, [2]]}");
        topic.writeJson("{\"id\": 3, \"flag\": 1.5}");

        worker().catchUp();

        assertThat(client.scan(table).readAll().rows())
                .map(row -> row.values().toString())
                .containsExactlyInAnyOrder(
                        "[0, true, null, null]",
                        "[1, [1], 1, null]",
                        "[2, null, null, [1, [2]]]",
                        "[3, 1.5, null, null]");
    }

    @Test
    void aLossThatKafkaCannotFillStopsEveryTaskUntilAReset() {
        loseFromTwoToFive();
        topic.expireBefore(3);
        for (int attempt = 0; attempt < 2; attempt++) {
            FakeWorker worker = worker();
            assertThatThrownBy(worker::poll).hasMessageContainingAll("from offset 2", "begins at 3", "Reset");
            worker.commit();
        }

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 3L, 4L, 5L);
    }

    @Test
    void anOffsetThatAnOperatorHasSetHoldsThroughRestarts() {
        loseFromTwoToFive();
        topic.setOffset(5);

        worker().pollBefore(5).commit();
        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 5L);
    }

    @Test
    void aLossThatKafkaCannotFillStopsTheTaskThoughTwoHundredOtherTablesWereWrittenSince() {
        loseFromTwoToFive();
        writeTwoHundredOtherTables();
        topic.expireBefore(3);

        assertThatEveryTaskStops("begins at 3");
    }

    @Test
    void aQuietTableAmongHundredsStopsNoTaskAndHidesNoOthersLoss() {
        List.of("quiet", "clicks").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        worker(byKind).catchUp();
        Runnable restore = node.backUp(table);
        topic.write(Map.of("id", 2, "kind", "clicks"));
        topic.write(null);
        worker(byKind).catchUp();
        writeTwoHundredOtherTables();
        restore.run();
        topic.expireBefore(4);
        topic.write(Map.of("id", 4, "kind", "quiet"));
        worker(byKind).catchUp();
        topic.write(Map.of("id", 5, "kind", "clicks"));

        assertThatEveryTaskStops("begins at 4", byKind);
        assertThat(ids(namespace + ".quiet")).containsExactly(0L, 4L);
    }

    @Test
    @ExpectedToFail(value = "a commit lists only 200 tables", withExceptions = MultipleFailuresError.class)
    void aTableThatWasMadeAgainStopsTheTaskThoughTwoHundredOthersWereWrittenSince() {
        topic.writeIds(0, 2);
        topic.write(null);
        worker().catchUp();
        writeTwoHundredOtherTables();
        client.dropTable(table);
        topic.writeIds(2, 3);

        assertSoftly(
                fault -> fault.assertThat(catchThrowable(worker()::catchUp)).isNotNull());
    }

    private void writeTwoHundredOtherTables() {
        // Stands for the other tables' records.
        var commit = topic.fetchCommits(List.of(topic.partition)).get(topic.partition);
        var bookmark = Bookmark.of(
                commit, topic.cluster, topic.fetchIds(Set.of("clicks")).get("clicks"));
        upTo(200).forEach(n -> bookmark.ledger().put(TableName.parse("other.t" + n), topic.end));
        topic.note = bookmark.toCommit(topic.cluster, topic.end).metadata();
    }

    private void loseFromTwoToFive() {
        topic.writeIds(0, 2);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(2, 5);
        worker().catchUp();
        restore.run();
        topic.writeIds(5, 6);
    }

    /** An accepted loss fences the writer and takes its cursor back, in the same table. */
    @Test
    void aRunningTaskFollowsACursorThatHasGoneBack() {
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        var stream = client.listStreams(table).getFirst();
        topic.writeIds(2, 5);
        worker.catchUp();
        client.delete(table, "id >= 2");
        client.await(node.open(table, stream.name()).saveCursor(stream.cursor()));
        topic.writeIds(5, 6);

        worker.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    @Test
    void aTableThatWasMadeAgainStopsEveryTaskUntilAReset() {
        topic.writeIds(0, 2);
        worker().catchUp();
        client.dropTable(table);
        topic.writeIds(2, 3);
        for (int attempt = 0; attempt < 2; attempt++) {
            FakeWorker worker = worker();
            assertThatThrownBy(worker::poll).hasMessageContainingAll(table, "Reset the connector's offsets");
            worker.commit();
        }

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @Test
    void aTableThatIsSeldomWrittenNeedsNoEarlierRecords() {
        List.of("rare", "clicks", "clicks").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        worker(byKind).catchUp();
        topic.expireBefore(3);
        topic.write(Map.of("id", 3, "kind", "rare"));

        assertThat(worker(byKind).catchUp().rewinds).isEmpty();
        assertThat(ids(namespace + ".rare")).containsExactly(0L, 3L);
    }

    @Test
    void aConnectorThatStartsAtTheEndGoesOnFromItsCursorThoughItNeverCommitted() {
        String latest = "consumer.override.auto.offset.reset=latest";
        topic.writeIds(-2, 0);
        FakeWorker first = worker(latest);
        topic.writeIds(0, 2);
        first.catchUp();
        topic.resetOffset();
        topic.writeIds(2, 4);
        FakeWorker second = worker(latest);
        topic.writeIds(4, 5);

        second.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatReuseOffsetsAfterAnUncleanElectionAreStored(boolean whileRunning) {
        topic.writeIds(0, 5);
        FakeWorker first = worker().catchUp();
        topic.electLeaderWith(2);
        topic.writeIds(5, 10);

        // A running consumer goes back by itself to where the two logs part.
        first.offset(topic.partition, 2);
        (whileRunning ? first : worker()).catchUp();
        assertThat(ids(table)).isEqualTo(upTo(10));

        topic.resetOffset();
        worker().catchUp();
        assertThat(ids(table)).isEqualTo(upTo(10));
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "2, 3", "2, 6", "0, 1"})
    void aRestoreToBeforeAnUncleanElectionLosesNoRecordThatReusedAnOffset(int kept, int reusing) {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(kept);
        topic.writeIds(5, 5L + reusing);
        FakeWorker running = worker();
        running.offset(topic.partition, kept);
        running.catchUp();
        assertThat(ids(table)).isEqualTo(upTo(5 + reusing));
        restore.run();
        topic.writeIds(5L + reusing, 6L + reusing);

        worker().poll().pollBefore(1).commit();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6 + reusing));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aKillWhileARestoreToBeforeAnUncleanElectionIsMendedLosesNothing(int polls) {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(2);
        topic.writeIds(5, 7);
        FakeWorker running = worker();
        running.offset(topic.partition, 2);
        running.catchUp();
        restore.run();
        topic.writeIds(7, 8);
        String note = topic.note;

        FakeWorker killed = worker().poll();
        upTo(polls).forEach(_ -> killed.pollBefore(polls).commit());
        topic.committed = 4;
        topic.note = note;
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(8));
    }

    @Test
    void aRestoreToBeforeACleanElectionReadsOnlyFromTheLastRecordThatItKept() {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(topic.end);
        topic.writeIds(5, 7);
        worker().catchUp();
        restore.run();
        topic.writeIds(7, 8);

        assertThat(worker().catchUp().rewinds).containsExactly(4L);
        assertThat(ids(table)).isEqualTo(upTo(8));
    }

    @Test
    void aRestoreToBeforeACleanElectionDoublesNothingAndUndoesNoSkip() {
        List.of("clicks", "busy", "busy").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        topic.setOffset(2);
        topic.write(Map.of("id", 3, "kind", "clicks"));
        worker(byKind).catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(topic.end);
        topic.write(Map.of("id", 4, "kind", "busy"));
        worker(byKind).catchUp();
        restore.run();
        topic.write(Map.of("id", 5, "kind", "clicks"));

        worker(byKind).catchUp();

        assertThat(ids(table)).containsExactly(3L, 5L);
        assertThat(ids(namespace + ".busy")).containsExactly(2L, 4L);
    }

    @Test
    void anUncleanElectionIsNoticedThoughAMarkerHasTheLastRecordsOffset() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.electLeaderWith(2);
        topic.writeIds(5, 7);
        topic.end++;
        topic.writeIds(7, 9);

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(9));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCleanElectionDoublesNothingThoughTheLastRecordIsGone(boolean expired) {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.electLeaderWith(5);
        topic.records.remove(4L);
        topic.expireBefore(expired ? 5 : 0);
        topic.writeIds(5, 7);

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(7));
    }

    @Test
    void aTableThatWasMadeAgainIsFilledThoughTwoHundredOthersWereWrittenSince() {
        topic.writeIds(0, 2);
        topic.write(null);
        worker().catchUp();
        writeTwoHundredOtherTables();
        client.dropTable(table);
        topic.writeIds(2, 3);
        var _ = catchThrowable(worker()::catchUp);

        topic.resetOffset();
        worker().catchUp();

        assertThat(ids(table)).contains(2L);
        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatTheSinkChoosesToReadAgainBringNoDroppedTableBack(boolean afterAnElection) {
        List.of("rare", "gone", "gone", "clicks").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        worker(byKind).catchUp();
        client.dropTable(namespace + ".gone");
        if (afterAnElection) {
            topic.electLeaderWith(3);
        } else {
            topic.note = topic.note.split(" ", -1)[0];
        }
        topic.write(Map.of("id", 4, "kind", "rare"));

        worker(byKind).poll().pollBefore(2).commit();
        worker(byKind).catchUp();

        assertThat(ids(namespace + ".rare")).containsExactly(0L, 4L);
        assertThatThrownBy(() -> client.describeTable(namespace + ".gone")).hasMessageContaining("gone");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFormerNameGoesToTheColumnThatTakesIt(boolean renamed) {
        client.createTable(table, "id long, price long");
        var _ = renamed ? client.renameColumn(table, "price", "cost") : client.dropColumn(table, "price");
        topic.write(Map.of("id", 0, "price", 4));
        FakeWorker worker = worker().catchUp();
        client.addColumn(table, "price", Type.LONG);
        topic.write(Map.of("id", 1, "price", 5));

        worker.catchUp();

        assertThat(client.scan(table).readAll().rows())
                .map(row -> row.get("id") + " " + row.get("price"))
                .containsExactlyInAnyOrder("0 null", "1 5");
    }

    @Test
    void aRecordThatWasSkippedUnderTheLastReleaseStaysOut() {
        topic.writeIds(0, 1);
        worker().catchUp();
        topic.writeIds(1, 3);
        topic.committed = 2;
        topic.note = topic.note.split(" ", -1)[0];
        assertThatEveryTaskStops("set this one to 2");

        topic.setOffset(2);
        worker().catchUp();

        assertThat(ids(table)).contains(0L, 2L);
        assertThat(ids(table)).doesNotContain(1L);
    }

    @Test
    void oneNumberMayComeUnderBothNamesOfARenamedColumn() {
        client.createTable(table, "n long");
        client.renameColumn(table, "n", "id");
        topic.writeJson("{\"n\": 0, \"id\": 0}");
        topic.writeJson("{\"n\": 1, \"id\": 2}");

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters).hasSize(1);
        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @Test
    void namesThatDifferByABlankKeepTheirOwnValues() {
        client.createTable(table, "t long, \"t \" long, u long, \"u \" long");
        client.dropColumn(table, "u");
        topic.write(Map.of("t", 1, "u", 2));
        topic.write(Map.of("t", 3, "t ", 4, "u", 5, "u ", 6));

        worker().catchUp();

        assertThat(client.scan(table).readAll().rows())
                .map(row -> new ArrayList<>(row.values()).toString())
                .containsExactlyInAnyOrder("[1, null, null]", "[3, 4, 6]");
    }

    @Test
    void aNameGoesToTheColumnThatTakesItThoughTheRenameCameWhileTheTaskRan() {
        client.createTable(table, "id long, price long");
        topic.write(Map.of("id", 0, "price", 4));
        FakeWorker worker = worker().catchUp();
        client.renameColumn(table, "price", "cost");
        client.addColumn(table, "price", Type.LONG);
        topic.write(Map.of("id", 1, "price", 5));

        worker.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(2));
        assertThat(client.scan(table).readAll().rows())
                .map(row -> row.get("id") + " " + row.get("price"))
                .containsExactlyInAnyOrder("0 null", "1 5");
    }

    @Test
    void aSkippedRecordStaysOutAfterACleanElectionThoughTheLastRecordIsGone() {
        topic.write(Map.of("id", 0, "kind", "clicks"));
        worker(byKind).catchUp();
        topic.write(Map.of("id", 1, "kind", "clicks"));
        topic.setOffset(2);
        topic.write(Map.of("id", 2, "kind", "busy"));
        worker(byKind).catchUp();
        topic.electLeaderWith(topic.end);
        topic.records.remove(2L);
        topic.write(Map.of("id", 3, "kind", "busy"));

        worker(byKind).catchUp();

        assertThat(ids(namespace + ".busy")).containsExactly(2L, 3L);
        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @Test
    void oneStructWithBytesMayComeUnderBothNamesOfARenamedColumn() {
        client.createTable(table, "id long, a struct<hash binary>");
        client.renameColumn(table, "a", "b");
        topic.writeJson("{\"id\": 0, \"a\": {\"hash\": \"AQI=\"}, \"b\": {\"hash\": \"AQI=\"}}");

        worker(DEAD_LETTERS).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @Test
    void aCleanElectionHasNothingReadAgain() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.electLeaderWith(5);
        topic.writeIds(5, 7);

        assertThat(worker().catchUp().rewinds).isEmpty();
        assertThat(ids(table)).isEqualTo(upTo(7));
    }

    @Test
    void anEarlierLeadersRecordsBeyondTheCursorStopTheTask() {
        topic.leaderEpoch = 1;
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        topic.leaderEpoch = 0;
        topic.writeIds(2, 3);

        assertThatThrownBy(worker::catchUp).hasMessageContaining("two unclean leader elections");
    }

    @Test
    void aFieldNamesTheTableAndRecordsWithoutOneAreDeadLetters() {
        client.createTable(namespace + ".a", "id long, kind string");
        client.createTable(namespace + ".b_c", "id long, kind string");
        List.of("a", "b.c", "no/name", "missing", "a")
                .forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        topic.write(Map.of("id", 5));
        topic.write("text");

        FakeWorker worker =
                worker(byKind, "tidewater.create=false", DEAD_LETTERS).catchUp();

        assertThat(ids(namespace + ".a")).containsExactly(0L, 4L);
        assertThat(ids(namespace + ".b_c")).containsExactly(1L);
        assertThat(worker.deadLetters)
                .hasSize(4)
                .asString()
                .contains("is not a table name", "there is no table", "to name its table", "gave a String");
    }

    @Test
    void aBadRecordStopsEveryTaskUntilItIsTolerated() {
        client.createTable(table, "id long");
        topic.writeIds(0, 1);
        topic.write(Map.of("id", "x"));
        topic.writeIds(1, 2);

        for (int attempt = 0; attempt < 2; attempt++) {
            FakeWorker strict = worker();
            assertThatThrownBy(strict::poll).hasMessageContainingAll("offset 1 of clicks-0", "column \"id\"");
            strict.commit();
        }
        worker("errors.tolerance=all").catchUp();

        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void aRecordThatStopsTheTaskForWantOfATableIsStoredOnceTheRouteIsMended() {
        topic.write(Map.of("id", 0, "kind", "clicks"));
        topic.write(Map.of("id", 1));
        topic.write(Map.of("id", 2, "kind", "clicks"));
        FakeWorker strict = worker(byKind);
        assertThatThrownBy(strict::poll).hasMessageContaining("offset 1 of clicks-0");
        strict.commit();

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "narrow"})
    void noOtherTablesCursorPassesARecordThatStopsTheTask(String kind) {
        client.createTable(table, "id long, kind string");
        client.createTable(namespace + ".narrow", "id long");
        List.of("clicks", kind, "clicks").forEach(each -> topic.write(Map.of("id", topic.end, "kind", each)));
        FakeWorker strict = worker(byKind, "tidewater.create=false");
        assertThatThrownBy(strict::poll).hasMessageContaining("offset 1 of clicks-0");
        strict.commit();

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadLetterAddsNoColumn(boolean toATableThatExists) {
        if (toATableThatExists) {
            client.createTable(table, "id long");
            client.gainColumns(table, true);
            topic.write(Map.of("id", "x", "junk", 1, "flag", "text"));
        }
        topic.write(Map.of("id", 0, "flag", true));
        topic.write(Map.of("id", -1, "flag", 1.5, "rival", 1));
        topic.write(Map.of("id", -1, "mixed", List.of(1.5, List.of(2))));

        FakeWorker worker = worker(DEAD_LETTERS).catchUp();

        assertThat(client.describeTable(table).schema().fields())
                .map(field -> field.name() + " " + field.type())
                .containsExactlyInAnyOrder("id long", "flag boolean");
        assertThat(ids(table)).isEqualTo(upTo(1));
        assertThat(worker.deadLetters).hasSize(topic.records.size() - 1);
    }

    @Test
    void noCursorPassesARecordBeforeItsDeadLetterIsWritten() {
        client.createTable(table, "id long");
        topic.write(Map.of("id", "x"));
        topic.writeIds(0, 2);
        FakeWorker first = worker(DEAD_LETTERS);
        first.deadLetterWrite = CompletableFuture.failedFuture(new IllegalStateException("the topic is full"));
        assertThatThrownBy(first::catchUp).hasMessage("the topic is full");

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters).hasSize(1);
        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void aPollMayBeLargerThanABatchButARecordMayNot() {
        String page = "x".repeat(900_000);
        upTo(40).forEach(id -> topic.write(Map.of("id", id, "page", page)));
        topic.write(Map.of("id", 40));
        topic.write(Map.of("id", -1, "page", page.repeat(40)));
        topic.write(Map.of("id", 41));

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters)
                .singleElement()
                .asString()
                .contains("offset 41", "the limit is");
        assertThat(ids(table)).isEqualTo(upTo(42));
    }

    @Test
    void newFieldsBecomeColumnsWhateverOtherRecordsBring() {
        topic.write(Map.of("id", 0, "fax", "1"));
        FakeWorker worker = worker(DEAD_LETTERS).poll();
        client.dropColumn(table, "fax");
        topic.write(upTo(2_000).stream().collect(Collectors.toMap(n -> "c" + n, n -> n)));
        topic.write(Map.of("id", 1, "price", 10, "fax", "2"));
        topic.write(Map.of("id", 2, "price", 10.5));

        worker.catchUp();

        assertThat(client.describeTable(table).schema()).hasToString("id long, price double");
        assertThat(ids(table)).isEqualTo(upTo(3));
        assertThat(worker.deadLetters).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFormerNameInARecordsSchemaStopsNoNewColumn(boolean renamed) {
        client.createTable(table, "id long, fax string");
        client.gainColumns(table, true);
        var _ = renamed ? client.renameColumn(table, "fax", "telefax") : client.dropColumn(table, "fax");
        Schema schema = SchemaBuilder.struct()
                .field("id", Schema.INT64_SCHEMA)
                .field("fax", Schema.OPTIONAL_STRING_SCHEMA)
                .field("city", Schema.STRING_SCHEMA)
                .build();
        topic.write(new Struct(schema).put("id", 0L).put("city", "Oslo"));

        worker().catchUp();

        assertThat(client.scan(table).readAll().row(0)).containsEntry("city", "Oslo");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerNamesHoldThroughABadRecordAndARestart(boolean restarted) {
        client.createTable(table, "id long, page string, fax string, items list<struct<n int>>");
        String old = "{\"id\": %s, \"page\": \"/\", \"fax\": \"1\", \"items\": [{\"n\": 1}]}";
        topic.writeJson(old.formatted(0));
        FakeWorker first = worker(DEAD_LETTERS).catchUp();
        client.renameColumn(table, "page", "url");
        client.renameColumn(table, "items.element.n", "count");
        client.dropColumn(table, "fax");
        List.of("true", "1", "2, \"url\": \"/\"", "-1, \"url\": \"other\"")
                .forEach(id -> topic.writeJson(old.formatted(id)));

        FakeWorker worker = (restarted ? worker(DEAD_LETTERS) : first).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
        assertThat(client.scan(table).readAll().rows())
                .allSatisfy(row ->
                        assertThat(row).containsEntry("url", "/").containsEntry("items", List.of(Map.of("count", 1))));
        assertThat(worker.deadLetters).hasSize(2).last().asString().contains("\"url\": the name appears twice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsWhoseNewFieldsCannotGoTogetherTakeNoOthersWithThem(boolean toATableThatExists) {
        if (toATableThatExists) {
            client.createTable(table, "id long");
            client.gainColumns(table, true);
        }
        topic.write(Map.of("id", 0, "log", Map.of("level", 1)));
        topic.write(Map.of("id", -1, "log.level", 1));
        var wide = upTo(600).stream().collect(Collectors.toMap(n -> "c" + n, n -> n));
        topic.write(Map.of("id", 1, "first", wide));
        topic.write(Map.of("id", -1, "second", wide));
        topic.write(Map.of("id", 2, "city", "Oslo"));

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters).hasSize(2);
        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @Test
    void aFieldThatSpellsANestedColumnsPathIsADeadLetter() {
        client.createTable(table, "id long, user struct<id long>");
        client.gainColumns(table, true);
        topic.write(Map.of("id", -1, "user.id", 1));
        topic.writeIds(0, 1);

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters).hasSize(1);
        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @Test
    void aRunningTaskFollowsAnAdminsChanges() {
        client.createTable(table, "id long, n int, tag string");
        topic.write(Map.of("id", 0));
        topic.write(Map.of("id", -1, "url", "/"));
        FakeWorker worker = worker(DEAD_LETTERS).poll();
        client.addColumn(table, "url", Type.STRING);
        client.widenColumn(table, "n", Type.LONG);
        topic.write(Map.of("id", 1, "url", "/", "n", 1L << 40));
        worker.catchUp();
        client.dropColumn(table, "tag");
        client.addColumn(table, "tag", Type.STRING);
        topic.write(Map.of("id", 2, "tag", "new"));

        worker.catchUp();

        assertThat(worker.deadLetters).singleElement().asString().contains("offset 1", "no such column");
        assertThat(ids(table)).isEqualTo(upTo(3));
        assertThat(client.scan(table).readAll().rows()).anyMatch(row -> "new".equals(row.get("tag")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStructGivesItsOwnTypes(boolean toATableThatExists) {
        if (toATableThatExists) {
            client.createTable(table, "n int");
            client.gainColumns(table, true);
        }
        Schema item = SchemaBuilder.struct().field("price", Decimal.schema(2)).build();
        Schema schema = SchemaBuilder.struct()
                .field("n", Schema.INT8_SCHEMA)
                .field("at", Timestamp.SCHEMA)
                .field("day", Date.SCHEMA)
                .field("time", Time.SCHEMA)
                .field("bytes", Schema.BYTES_SCHEMA)
                .field("items", SchemaBuilder.array(item))
                .field("shares", SchemaBuilder.map(Schema.STRING_SCHEMA, Schema.FLOAT32_SCHEMA))
                .field("flag", SchemaBuilder.bool().optional().defaultValue(true))
                .build();
        topic.write(new Struct(schema)
                .put("n", (byte) 1)
                .put("at", Timestamp.toLogical(Timestamp.SCHEMA, 1_234))
                .put("day", Date.toLogical(Date.SCHEMA, -1))
                .put("time", Time.toLogical(Time.SCHEMA, 3_600_001))
                .put("bytes", ByteBuffer.wrap(new byte[] {1, 2, 3}, 1, 2))
                .put("items", List.of(new Struct(item).put("price", new BigDecimal("19.99"))))
                .put("shares", Map.of("a", 0.5f)));

        worker("tidewater.create.partition.by=day(at), bucket(4, n)", "tidewater.create.tablets=2")
                .catchUp();

        var definition = client.describeTable(table);
        assertThat(definition.schema())
                .hasToString("n int, at timestamptz, day date, time string, bytes binary,"
                        + " items list<struct<price decimal(38,2)>>, shares map<string, float>, flag boolean");
        assertThat(definition.partitionBy()).hasSize(toATableThatExists ? 0 : 2);
        assertThat(definition.tablets()).isEqualTo(toATableThatExists ? 1 : 2);
        assertThat(client.scan(table).readAll().row(0).values())
                .containsExactly(
                        1,
                        Instant.ofEpochMilli(1_234),
                        LocalDate.of(1969, 12, 31),
                        "01:00:00.001",
                        new byte[] {2, 3},
                        List.of(Map.of("price", new BigDecimal("19.99"))),
                        Map.of("a", 0.5f),
                        null);
    }

    @ParameterizedTest
    @CsvSource({
        "tidewater.url, ftp://127.0.0.1, is not a node's URL",
        "tidewater.url, '', needs a value",
        "tidewater.table, clicks, write namespace.name",
        "tidewater.table, web.${topik}, write namespace.name",
        "tidewater.tabel, web.clicks, there is no setting",
        "tidewater.ca.file, no-such-file, cannot read",
        "tidewater.create.partition.by, day(at, write COLUMN",
        "tidewater.create.partition.by, week(at), write COLUMN",
        "tidewater.create.partition.by, 'a,,b', write COLUMN",
        "tidewater.create.partition.by, 'day(at) bucket(4, n)', write COLUMN",
        "tidewater.create.partition.by, 'day(at), bucket(0, n)', at least 1",
        "tidewater.flush.ms, 0, at least 1",
        "tidewater.kafka.bootstrap.servers, no-port, Invalid url"
    })
    void aWrongSettingIsRefusedByName(String key, String value, String why) {
        var checked = new TidewaterSinkConnector().validate(settings(key + "=" + value));

        assertThat(checked.configValues())
                .filteredOn(each -> each.name().equals(key))
                .singleElement()
                .satisfies(each -> assertThat(each.errorMessages().toString()).contains(why));
    }

    private FakeWorker worker(String... own) {
        workers.add(new FakeWorker(topic, settings(own)));
        return workers.getLast();
    }

    private Map<String, String> settings(String... own) {
        var settings = new HashMap<>(Map.of(
                "name",
                "web",
                "tidewater.url",
                node.address(),
                "tidewater.kafka.bootstrap.servers",
                "unused",
                "tidewater.table",
                namespace + ".${topic}",
                "tidewater.flush.ms",
                "1000000000",
                "tidewater.create",
                "true"));
        for (String setting : own) {
            String[] parts = setting.split("=", 2);
            settings.put(parts[0], parts[1]);
            if (setting.equals(DEAD_LETTERS)) {
                // Without this, Connect fails the task after writing the letter.
                settings.put("errors.tolerance", "all");
            }
        }
        return settings;
    }

    private static List<Long> ids(String table) {
        return client.scan(table).readAll().rows().stream()
                .map(row -> (Long) row.get("id"))
                .sorted()
                .toList();
    }

    private static List<Long> upTo(int end) {
        return LongStream.range(0, end).boxed().toList();
    }
}
