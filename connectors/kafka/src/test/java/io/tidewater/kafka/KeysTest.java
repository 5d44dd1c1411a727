package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.Converter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Topics that feed tables with a primary key. The acceptance tests run Debezium itself. */
class KeysTest extends SinkScenarios {
    private static final String DEBEZIUM = "tidewater.envelope=debezium";
    private static final String UPSERT = "tidewater.envelope=upsert";
    private static final String ANY_COLUMNS = "tidewater.accept.column.changes=*";
    private static final String WORD_ON_KEYS =
            "always been FULL or DEFAULT, and its key never DEFERRABLE, you may instead add clicks to";
    private static final String NAME = "{'field': 'name', 'type': 'string', 'optional': true}";

    private String keyField = "{'field': 'id', 'type': 'int32'}";
    private String otherFields = NAME;
    private int transaction = 1;
    private boolean commitsEach = true;
    private int lsn = 1;

    @Test
    void eventsLeaveEachKeysLastRowThroughKillsAndAReset() {
        tombstone(9);
        worker(DEBEZIUM).catchUp().kill();
        event("r", "first", 1, "'name': 'a'");
        event("r", "last", 2, "'name': 'b'");
        event("u", 1, "'name': 'c'");
        worker(DEBEZIUM).catchUp().kill();
        event("d", 2, "");
        tombstone(2);
        event("c", 3, "'name': 'b'");
        worker(DEBEZIUM).poll().kill();
        worker(DEBEZIUM).catchUp().kill();
        assertThat(rows()).containsExactly("1 c", "3 b");

        reset();
        // Compaction has left only the tombstone of this delete.
        tombstone(1);
        worker(DEBEZIUM).catchUp();
        assertThat(rows()).containsExactly("3 b");
    }

    @Test
    void aTruncationStopsTheTaskUntilTheOperatorHasMadeItAndAgainAfterARestore() {
        event("c", 1, "'name': 'a'");
        worker(DEBEZIUM).catchUp().kill();
        Runnable restore = node.backUp(table);
        event("c", 2, "'name': 'b'");
        write(null, "'op': 't', 'source': {}");
        event("c", 3, "'name': 'c'");
        assertStops("truncated", "offset to 3");
        assertThat(rows()).containsExactly("1 a", "2 b");

        client.delete(table, "id is not null");
        setOffset(3);
        worker(DEBEZIUM).catchUp().kill();
        assertThat(rows()).containsExactly("3 c");

        restore.run();
        assertStops("truncated");
        client.delete(table, "id is not null");
        setOffset(3);
        worker(DEBEZIUM).catchUp().kill();

        reset();
        worker(DEBEZIUM).catchUp();
        assertThat(rows()).containsExactly("3 c");
    }

    @ParameterizedTest
    @CsvSource({"r, true, first", "r, last, true", "c, false, true", "c, false, last_in_data_collection"})
    void anotherSnapshotStopsTheTaskUntilTheOperatorVouchesForIt(String op, String before, String stage) {
        event(op, before, 1, "'name': 'a'");
        event("r", stage, 2, "'name': 'b'");
        assertStops("another snapshot", "offset to 1");
        assertStops("another snapshot");

        setOffset(1);
        worker(DEBEZIUM).catchUp();
        assertThat(rows()).containsExactly("1 a", "2 b");
    }

    @Test
    void aSnapshotGoesOnAfterAKillAndAnIncrementalOneMayComeAtAnyTime() {
        event("r", "first", 1, "'name': 'a'");
        worker(DEBEZIUM).catchUp().kill();
        event("r", "last", 2, "'name': 'b'");
        event("r", "incremental", 1, "'name': 'c'");
        worker(DEBEZIUM).catchUp();
        assertThat(rows()).containsExactly("1 c", "2 b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type': 'string' | '__debezium_unavailable_value'
            'type': 'bytes'  | 'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=='
            'type': 'array', 'items': {'type': 'string'} | ['__debezium_unavailable_value']
            """)
    void aValueThatTheEventLacksIsNeverStored(String declared, String placeholder) {
        otherFields += ", {'field': 'big', 'optional': true, " + declared + "}";
        event("c", 1, "'name': 'a'");
        event("u", 1, "'name': 'b', 'big': " + placeholder);
        assertStops("\"big\"", "REPLICA IDENTITY FULL");
        assertThat(rows()).containsExactly("1 a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'id': 0 | 'op': 'd', 'source': {}, 'before': {'id': 0, 'code': 11}
            'id': 4 | 'op': 'd', 'source': {}, 'before': {'id': 4, 'code': 11}
            'id': 5 | 'op': 'u', 'source': {}, 'after': {'id': 5, 'code': 11}
            'id': 0 | 'op': 'u', 'source': {}, 'before': {'id': 0, 'code': 11}, 'after': {'id': 0, 'code': 12}
            'id': 0 |
            """)
    void anEventThatMayNameAnotherKeyThanItsRowHadStopsTheTaskUntilTheOperatorVouchesForItsTable(
            String key, String event) {
        keyField = "{'field': 'id', 'type': 'int32', 'default': 4}";
        otherFields += ", {'field': 'code', 'type': 'int32'}";
        event("c", 0, "'name': 'a', 'code': 10");
        event("c", 4, "'name': 'b', 'code': 11");
        write(key, event);
        setOffset(0);
        assertStopsUnder("tidewater.accept.keys.of=other", "whole old row", "REPLICA IDENTITY FULL", WORD_ON_KEYS);
        assertThat(rows()).containsExactly("0 a", "4 b");

        worker(DEBEZIUM, "tidewater.accept.keys.of=other,clicks").catchUp();
        assertThat(rows()).isNotEqualTo(List.of("0 a", "4 b"));
    }

    @Test
    void aWholeOldRowProvesAKeyOfZero() {
        event("c", 0, "'name': 'a'");
        event("u", 0, "'name': 'b'");
        event("d", 0, "");
        worker(DEBEZIUM).catchUp().kill();
        tombstone(0);
        event("c", 1, "'name': 'c'");
        worker(DEBEZIUM).catchUp();
        assertThat(rows()).containsExactly("1 c");
    }

    @Test
    void aDeleteOfAKeyThatItsTransactionHasInsertedStopsTheTask() {
        event("c", 1, "'name': 'a'");
        event("c", 2, "'name': 'b'");
        commitsEach = false;
        for (int copy = 0; copy < 2; copy++) {
            lsn = 10;
            event("c", 3, "'name': 'c'");
            event("d", 1, "");
            event("c", 1, "'name': 'd'");
        }
        event("d", 2, "");
        worker(DEBEZIUM).catchUp().kill();
        event("d", 3, "");
        assertStops("may have inserted", WORD_ON_KEYS);
        assertThat(rows()).containsExactly("1 d", "3 c");
    }

    @Test
    void afterMoreInsertsThanTheSinkRemembersAnyDeleteOfTheirTransactionStopsTheTask() {
        commitsEach = false;
        for (int id = 0; id <= Inserts.MOST + 1; id++) {
            event("c", id, "'name': 'a'");
        }
        event("d", Inserts.MOST + 1, "");
        assertStops("may have inserted");
        assertThat(rows()).hasSize(Inserts.MOST + 2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'field': 'name', 'type': 'string', 'optional': true, 'parameters': {'length': '5'}}
            {'field': 'name', 'type': 'string', 'optional': true, 'default': 'x'}
            {'field': 'name', 'type': 'string', 'optional': true}, {'field': 'more', 'type': 'int32', 'optional': true}
            """)
    void anyChangeOfColumnsStopsTheTaskUntilTheOperatorVouchesForThatOne(String changed) {
        event("c", 1, "'name': 'a'");
        otherFields = changed;
        event("c", 2, "'name': 'b'");
        String word = assertStopsAtNewColumns(DEBEZIUM);
        assertThat(rows()).containsExactly("1 a");
        worker(DEBEZIUM, word).catchUp().kill();

        // Debezium has crashed, and sends both again.
        lsn -= 2;
        otherFields = NAME;
        event("c", 1, "'name': 'a'");
        otherFields = changed;
        event("c", 2, "'name': 'b'");
        worker(DEBEZIUM).catchUp().kill();

        otherFields = NAME;
        event("c", 3, "'name': 'c'");
        assertThat(assertStopsAtNewColumns(word)).isNotEqualTo(word);
        assertThat(rows()).containsExactly("1 a", "2 b");
    }

    @Test
    void aWordOnAnotherTopicsChangeDoesNotCoverTheSameChangeHere() {
        event("c", 1, "'name': 'a'");
        otherFields += ", " + NAME.replace("name", "note");
        event("c", 2, "'name': 'b'");
        assertStopsAtNewColumns(assertStopsAtNewColumns(DEBEZIUM).replace("clicks", "views"));
    }

    @ParameterizedTest
    @CsvSource({"never", "first", "later"})
    void aColumnThatTheSourceDropsAndAddsAgainStopsTheTaskWhenTheCopyDropsIt(String when) {
        String note = NAME.replace("name", "note");
        otherFields = NAME + ", " + note;
        event("c", 1, "'name': 'a', 'note': 'old'");
        worker(DEBEZIUM).catchUp().kill();
        if (when.equals("first")) {
            client.dropColumn(table, "note");
        }
        // A column that only the copy has lost stops nothing.
        otherFields = note + ", " + NAME;
        event("c", 2, "'name': 'b'");
        otherFields = NAME;
        event("c", 3, "'name': 'c'");
        worker(DEBEZIUM, ANY_COLUMNS).catchUp().kill();
        if (when.equals("later")) {
            client.dropColumn(table, "note");
        }

        otherFields += ", " + note;
        event("c", 4, "'name': 'd', 'note': 'new'");
        assertStopsUnder(ANY_COLUMNS, "\"note\"", "Copy the table again");
        assertThat(rows()).containsExactly("1 a", "2 b", "3 c");
    }

    @Test
    void anArrayOfArraysOfTextStopsTheTask() {
        otherFields = "{'field': 'grid', 'type': 'array', 'items': {'type': 'string'}}";
        event("c", 1, "'grid': ['[Ljava.lang.String;@2597be99']");
        assertStops("array of arrays");
    }

    @Test
    void underTheOperatorsWordANewColumnIsGainedEvenWhileItIsNullAndADroppedOneBecomesNull() {
        event("c", 1, "'name': 'a'");
        otherFields += ", {'field': 'note', 'type': 'string', 'optional': true}";
        event("c", 2, "'name': 'b'");
        otherFields = "{'field': 'note', 'type': 'string', 'optional': true}";
        event("u", 1, "'note': 'n'");
        worker(DEBEZIUM, ANY_COLUMNS).catchUp();
        assertThat(client.describeTable(table).schema().names()).contains("note");
        assertThat(rows()).containsExactly("1 null", "2 b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'optional': true, 'default': 5 | 5
            'optional': true, 'default': 5 | null
            'optional': false              | 7
            """)
    void aNewColumnThatTheSourceFilledStopsTheTaskUntilItIsAdded(String declared, String value) {
        event("c", 1, "'name': 'a'");
        otherFields += ", {'field': 'n', 'type': 'int32', " + declared + "}";
        event("c", 2, "'name': 'b', 'n': " + value);
        assertStopsUnder(ANY_COLUMNS, "\"n\"", "add-column");

        client.addColumn(table, "n", Type.LONG);
        worker(DEBEZIUM, ANY_COLUMNS).catchUp();
        assertThat(client.scan(table).readAll().rows())
                .map(row -> row.get("id") + " " + row.get("n"))
                .containsOnly("1 null", "2 " + value);
    }

    @Test
    void aColumnThatMayHaveBeenRenamedStopsTheTask() {
        event("c", 1, "'name': 'a'");
        otherFields = NAME.replace("name", "title");
        event("c", 2, "'title': 'b'");
        assertStopsUnder(ANY_COLUMNS, "\"title\"", "[name]", "rename-column");

        client.renameColumn(table, "name", "title");
        worker(DEBEZIUM, ANY_COLUMNS).catchUp().kill();
        assertThat(client.scan(table).readAll().rows())
                .map(row -> row.get("title"))
                .containsOnly("a", "b");

        otherFields += ", " + NAME;
        event("c", 3, "'name': 'c'");
        assertStopsUnder(ANY_COLUMNS, "two of the source's columns");
    }

    @Test
    void aRecordThatIsNoKeyedEventStopsTheTask() {
        write(null, "'op': 'c', 'source': {}, 'after': {'id': 1}");
        assertStops("no key", "message.key.columns");
        topic.writeJson("{\"id\": 1}");
        setOffset(1);
        assertStops("not a change event");
        otherFields = "{'field': '_delete', 'type': 'boolean'}";
        event("c", 1, "'_delete': true");
        setOffset(2);
        assertStops("keeps this name");
    }

    @Test
    void aTableWithAnotherKeyOrNoneStopsTheTask() {
        client.createTable(table, "id long, name string");
        event("c", 1, "'name': 'a'");
        assertStops("its key is id", "has no key");

        client.dropTable(table);
        worker(DEBEZIUM).catchUp().kill();
        keyField = NAME;
        otherFields = "{'field': 'id', 'type': 'int32'}";
        write("'name': 'b'", "'op': 'c', 'source': {}, 'after': {'id': 1, 'name': 'b'}");
        assertStopsUnder(ANY_COLUMNS, "its key is name", "has the key");
    }

    @Test
    void aCopyDoesNotBeginWhereKafkaHasDeletedEvents() {
        event("c", 1, "'name': 'a'");
        event("c", 2, "'name': 'b'");
        topic.expireBefore(1);
        assertStops("Kafka has deleted the offsets 0 to 0");
    }

    @Test
    void eventsThatWereGatheredBeforeTheTopicGainedPartitionsAreJudgedAgain() {
        for (int id = 0; id < 20; id++) {
            event("c", id, "'name': 'a'");
        }
        FakeWorker worker = worker(DEBEZIUM).poll();
        topic.partitions = 2;
        assertThatThrownBy(worker::catchUp).hasMessageContaining("belongs in another partition");
    }

    @Test
    void aKeysNewSchemaStopsTheTaskOnlyAmongSeveralPartitions() {
        event("c", 1, "'name': 'a'");
        keyField = keyField.replace("32", "64");
        event("u", 1, "'name': 'b'");
        worker(DEBEZIUM, ANY_COLUMNS).catchUp().kill();

        topic.partitions = 2;
        keyField = keyField.replace("64", "16");
        event("u", 1, "'name': 'c'");
        // Without its bytes, the key may belong in any partition.
        var last = topic.records.remove(--topic.end);
        topic.write(new SchemaAndValue(last.keySchema(), last.key()), null, last.value(), null);
        assertStops("the key's schema has changed");
        assertThat(rows()).containsExactly("1 b");
    }

    @Test
    void aDecimalOfVariableScaleMayBeTheKey() {
        keyField = """
                {'field': 'id', 'type': 'struct', 'name': 'io.debezium.data.VariableScaleDecimal',
                 'fields': [{'field': 'scale', 'type': 'int32'}, {'field': 'value', 'type': 'bytes'}]}""";
        String one = "'id': {'scale': 0, 'value': 'AQ=='}";
        String other = "'id': {'scale': 1, 'value': 'GQ=='}";
        String event = "'op': 'c', 'source': {}, 'after': {%s, 'name': 'a'}";
        write(one, event.formatted(one));
        write(other, event.formatted(other));
        write(one, "'op': 'd', 'source': {}, 'before': {" + one + "}");
        worker(DEBEZIUM).catchUp().kill();
        assertThat(rows()).containsExactly("2.5 a");

        write(one, event.formatted(other));
        assertStops("the record's key has");
    }

    @Test
    void aPlainTopicFillsATableWithAKeyOfEachKind() {
        topic.writeJson("{\"id\": 1, \"v\": 2, \"name\": \"first\"}");
        topic.writeJson("{\"id\": 1, \"v\": 3, \"name\": \"highest\"}");
        topic.writeJson("{\"v\": 9, \"name\": \"no key\"}");
        topic.writeJson("{\"id\": 1, \"v\": 1, \"name\": \"last\"}");
        Map.of("first", "keep=first", "highest", "version.column=v", "last", "keep=last")
                .forEach((stands, rule) -> {
                    topic.forgetCommit();
                    FakeWorker worker = worker(
                            "name=" + stands, "tidewater.create.key=id", "tidewater.create." + rule, DEAD_LETTERS);
                    assertThat(worker.catchUp().deadLetters).hasSize(1);
                    assertThat(rows()).containsExactly("1 " + stands);
                    client.dropTable(table);
                });
    }

    @Test
    void underUpsertTheRecordsKeyIsTheRowsAndATombstoneDeletesIt() {
        upsert("1", Map.of("id", 1L, "name", "a"));
        upsert("2", Map.of("name", "b"));
        upsert("3", Map.of("id", 4L, "name", "c"));
        upsert(null, Map.of("id", 5L, "name", "d"));
        upsert("1", null);
        assertThat(worker(UPSERT, "tidewater.create.key=id", DEAD_LETTERS).catchUp().deadLetters)
                .satisfiesExactly(
                        other -> assertThat(other).contains("key has 3 here, and its value 4"),
                        none -> assertThat(none).contains("no key"));
        assertThat(rows()).containsExactly("2 b");
    }

    @Test
    void underUpsertAKeyWithFieldsNamesItsOwnColumns() {
        topic.write(new SchemaAndValue(null, Map.of("id", 1L)), null, Map.of("name", "a"), null);
        topic.write(new SchemaAndValue(null, Map.of("id", 2L)), null, Map.of("name", "b"), null);
        topic.write(new SchemaAndValue(null, Map.of("id", 1L)), null, null, null);
        worker(UPSERT).catchUp();
        assertThat(rows()).containsExactly("2 b");
    }

    @ParameterizedTest
    @CsvSource({
        "tidewater.envelope=debezium, errors.tolerance=all",
        "tidewater.envelope=debezium, tidewater.create.version.column=v",
        "tidewater.envelope=upsert, tidewater.table=a.${value.kind}",
        "tidewater.envelope=upsert, tidewater.create.keep=first",
        "tidewater.create.key=id, tidewater.create.tablets=2",
        "tidewater.envelope=none, tidewater.create.keep=first"
    })
    void settingsThatCannotGoTogetherAreRefused(String first, String refused) {
        var found = new ArrayList<String>();
        new SinkSettings(settings(first, refused)).findConflicts((key, _) -> found.add(key));
        assertThat(found).containsExactly(refused.substring(0, refused.indexOf('=')));
    }

    private void assertStops(String... words) {
        assertStopsUnder(DEBEZIUM, words);
    }

    /** Gives the setting that accepts the change. */
    private String assertStopsAtNewColumns(String setting) {
        return assertStopsUnder(setting, "columns have changed").replaceFirst(".*add (\\S+) to (\\S+).*", "$2=$1");
    }

    private String assertStopsUnder(String setting, String... words) {
        return assertThatThrownBy(() -> {
                    FakeWorker worker = worker(DEBEZIUM, setting);
                    try {
                        worker.catchUp();
                    } finally {
                        // Connect flushes a task that has failed.
                        worker.commit().kill();
                    }
                })
                .hasMessageContainingAll(words)
                .actual()
                .getMessage();
    }

    private List<String> rows() {
        return client.scan(table).readAll().rows().stream()
                .map(row -> row.get("id") + " " + row.get("name"))
                .sorted()
                .toList();
    }

    private void upsert(String key, Map<String, ?> value) {
        topic.write(new SchemaAndValue(Schema.OPTIONAL_STRING_SCHEMA, key), null, value, null);
    }

    private void tombstone(int id) {
        write("'id': " + id, null);
    }

    private void event(String op, int id, String members) {
        event(op, "false", id, members);
    }

    private void event(String op, String snapshot, int id, String members) {
        String after = op.equals("d") ? "null" : "{'id': " + id + ", " + members + "}";
        String before = op.equals("u") || op.equals("d")
                ? "{'id': " + id + ", " + (members.isEmpty() ? "'name': 'a'" : members) + "}"
                : "null";
        String event = "'op': '%s', 'source': {'snapshot': '%s', 'txId': %d, 'lsn': %d}, 'before': %s, 'after': %s"
                .formatted(op, snapshot, transaction, lsn++, before, after);
        write("'id': " + id, event);
        transaction += commitsEach ? 1 : 0;
    }

    private void write(String key, String event) {
        String fields = """
                {'field': 'before', 'type': 'struct', 'optional': true, 'fields': [%1$s, %2$s]},
                {'field': 'after', 'type': 'struct', 'optional': true, 'fields': [%1$s, %2$s]}, {'field': 'op', 'type': 'string'},
                {'field': 'source', 'type': 'struct', 'fields': [{'field': 'snapshot', 'type': 'string', 'optional': true},
                    {'field': 'txId', 'type': 'int64', 'optional': true}, {'field': 'lsn', 'type': 'int64', 'optional': true}]}
                """.formatted(keyField, otherFields);
        byte[] keyBytes = json(keyField, key);
        byte[] bytes = json(fields, event);
        Object value = read(new ExactJsonConverter(), bytes).value();
        topic.write(read(new JsonConverter(), keyBytes), keyBytes, value, bytes);
    }

    private static byte[] json(String fields, String payload) {
        String text = "{'schema': {'type': 'struct', 'fields': [" + fields + "]}, 'payload': {" + payload + "}}";
        return payload == null ? null : text.replace('\'', '"').getBytes(UTF_8);
    }

    private static SchemaAndValue read(Converter converter, byte[] bytes) {
        converter.configure(Map.of(), false);
        return converter.toConnectData("clicks", bytes);
    }
}
