package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.Converter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How records become rows, columns and dead letters. */
class SinkTest extends SinkScenarios {
    private static final String KAFKAS_CONVERTER = "value.converter=" + JsonConverter.class.getName();

    private Converter converter = new ExactJsonConverter();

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
            'type': 'map', 'keys': {'type': 'bytes', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '1'}}, 'values': {'type': 'int8'} | [[1.5, 1], ['EA==', 2]] | [[1.5, 1], ['Dw==', 2]]
            'type': 'map', 'keys': {'type': 'bytes', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '1'}}, 'values': {'type': 'int8'} | [['Dw==', 1]] | [['Dw==', 1], ['AA8=', 2]]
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
    @ValueSource(strings = {"null", "-0.0"})
    void aValueThatKafkasConverterChangesStopsTheTaskThoughErrorsAreTolerated(String value) {
        converter = new JsonConverter();
        String field = "{'field': 'a', 'type': 'double', 'optional': true, 'default': 7}";
        List.of("'id': 0, 'a': 7", "'id': 1").forEach(payload -> writeDeclared(field, payload));
        worker(KAFKAS_CONVERTER, "transforms=some").catchUp();
        writeDeclared(field, "'id': 2, 'a': " + value);

        for (String named : List.of(KAFKAS_CONVERTER, "value.converter=")) {
            assertThatThrownBy(worker(named, DEAD_LETTERS)::catchUp)
                    .hasMessageContainingAll("offset 2", ExactJsonConverter.class.getName());
        }
        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void aNullThatKafkasConverterHasKeptIsStored() {
        topic.write(
                new Struct(withDefault()).put("id", 0L),
                envelopeOf("{'field': 'a', 'type': 'int64', 'optional': true, 'default': 7}", "'id': 0, 'a': null"));

        worker("value.converter=").catchUp();

        assertThat(client.scan(table).readAll().row(0).values()).hasToString("[0, null]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | value.converter=Avro
            true  | value.converter=Avro value.converter.ignore.default.for.nullables=true
            false | value.converter=     value.converter.ignore.default.for.nullables=true
            false | value.converter=Avro value.converter.ignore.default.for.nullables=true transforms=some
            true  | value.converter=Avro tidewater.accept.defaults=true transforms=some
            """)
    void anotherConvertersDefaultIsStoredOnlyIfItCannotBeANullOrTheConnectorAcceptsIt(boolean stored, String settings) {
        Schema schema = SchemaBuilder.struct()
                .field("id", Schema.INT64_SCHEMA)
                .field("items", SchemaBuilder.array(withDefault()))
                .build();
        for (long id : upTo(2)) {
            var item = new Struct(withDefault()).put("id", id).put("a", 6 + id);
            topic.write(new Struct(schema).put("id", id).put("items", List.of(item)), new byte[5]);
        }

        Throwable stop = catchThrowable(worker((settings + " " + DEAD_LETTERS).split(" +"))::catchUp);

        if (stored) {
            assertThat(ids(table)).isEqualTo(upTo(2));
        } else {
            assertThat(stop)
                    .hasMessageContainingAll("offset 1", "field a has its default", SinkSettings.ACCEPT_DEFAULTS);
        }
    }

    private static Schema withDefault() {
        return SchemaBuilder.struct()
                .field("id", Schema.INT64_SCHEMA)
                .field("a", SchemaBuilder.int64().optional().defaultValue(7L).build())
                .build();
    }

    @Test
    void jsonThatGetsItsSchemaFromTheWorkersSettingsStopsTheTask() {
        topic.write(new Struct(withDefault()).put("id", 1L), "{\"id\": 1.5}".getBytes(StandardCharsets.UTF_8));

        assertThatThrownBy(worker("value.converter=")::catchUp).hasMessageContaining("Name value.converter");
    }

    @Test
    void aMapWhoseDecimalKeysAreEqualIsRefused() {
        Schema schema = SchemaBuilder.struct()
                .field("m", SchemaBuilder.map(Decimal.schema(2), Schema.INT64_SCHEMA))
                .build();
        topic.write(new Struct(schema).put("m", Map.of(new BigDecimal("1.5"), 1L)));
        topic.write(new Struct(schema).put("m", Map.of(new BigDecimal("1.5"), 1L, new BigDecimal("1.50"), 2L)));

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters)
                .singleElement()
                .asString()
                .contains("offset 1");
    }

    private static byte[] envelopeOf(String fields, String payload) {
        return "{'schema': {'type': 'struct', 'fields': [{'field': 'id', 'type': 'int64'}, %s]}, 'payload': {%s}}"
                .formatted(fields, payload)
                .replace('\'', '"')
                .getBytes(StandardCharsets.UTF_8);
    }

    private void writeDeclared(String fields, String payload) {
        byte[] bytes = envelopeOf(fields, payload);
        converter.configure(Map.of(), false);
        topic.write(converter.toConnectData("clicks", bytes).value(), bytes);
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
    void aRunningTaskStoresNullsOnceTheyAreAllowed() {
        client.createTable(table, "id long, price long not null");
        topic.write(Map.of("id", 0, "price", 4));
        FakeWorker worker = worker().catchUp();
        client.allowNull(table, "price");
        topic.writeJson("{\"id\": 1, \"price\": null}");
        topic.write(Map.of("id", 2));

        worker.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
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
    void oneStructWithBytesMayComeUnderBothNamesOfARenamedColumn() {
        client.createTable(table, "id long, a struct<hash binary>");
        client.renameColumn(table, "a", "b");
        topic.writeJson("{\"id\": 0, \"a\": {\"hash\": \"AQI=\"}, \"b\": {\"hash\": \"AQI=\"}}");

        worker(DEAD_LETTERS).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(1));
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
            client.createTable(table, "n long");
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
                .hasToString("n long, at timestamptz, day date, time string, bytes binary,"
                        + " items list<struct<price decimal(38,2)>>, shares map<string, double>, flag boolean");
        assertThat(definition.partitionBy()).hasSize(toATableThatExists ? 0 : 2);
        assertThat(definition.tablets()).isEqualTo(toATableThatExists ? 1 : 2);
        assertThat(client.scan(table).readAll().row(0).values())
                .containsExactly(
                        1L,
                        Instant.ofEpochMilli(1_234),
                        LocalDate.of(1969, 12, 31),
                        "01:00:00.001",
                        new byte[] {2, 3},
                        List.of(Map.of("price", new BigDecimal("19.99"))),
                        Map.of("a", 0.5),
                        null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int32  | time.Date           | 20516                    |               | 2026-03-04
            int32  | time.Date           | 20516                    | int           | 20516
            int64  | time.Timestamp      | -1                       |               | 1969-12-31T23:59:59.999
            int64  | time.MicroTimestamp | 1772618400123456         |               | 2026-03-04T10:00:00.123456
            int64  | time.MicroTimestamp | 1772618400123456         | timestamptz   | 2026-03-04T10:00:00.123456Z
            int64  | time.MicroTimestamp | 1772618400123456         | long          | 1772618400123456
            int64  | time.NanoTimestamp  | 1772618400123456000      |               | 2026-03-04T10:00:00.123456
            string | time.ZonedTimestamp | '2026-03-04T11:00+01:00' |               | 2026-03-04T10:00:00Z
            string | time.ZonedTimestamp | '2026-03-04T11:00+01:00' | string        | 2026-03-04T11:00+01:00
            int32  | time.Time           | 3600001                  |               | 01:00:00.001
            int64  | time.MicroTime      | -3020399000001           |               | -838:59:59.000001
            int64  | time.MicroTime      | 5                        | long          | 5
            struct | data.VariableScaleDecimal | {'scale': 8, 'value': 'Dw=='} |      | 0.00000015
            struct | data.VariableScaleDecimal | {'scale': 1, 'value': 'Dw=='} | decimal(9,2) | 1.50
            """)
    void debeziumsTypesAreReadAtAnyDepthUnlessTheColumnHoldsTheirPlainForm(
            String sentAs, String name, String value, String column, String stored) {
        if (column != null) {
            client.createTable(table, "id long, v %1$s, deep list<struct<m map<string, %1$s>>>".formatted(column));
            client.gainColumns(table, true);
        }
        String declared = "'type': '%s', 'name': 'io.debezium.%s'".formatted(sentAs, name)
                + ", 'fields': [{'field': 'scale', 'type': 'int32'}, {'field': 'value', 'type': 'bytes'}]";
        writeDeclared(
                "{'field': 'v', %1$s}, {'field': 'deep', 'type': 'array', 'items': {'type': 'struct', 'fields': [{'field': 'm', 'type': 'map', 'keys': {'type': 'string'}, 'values': {%1$s}}]}}, {'field': 'n', 'type': 'int8'}"
                        .formatted(declared),
                "'id': 0, 'v': %1$s, 'deep': [{'m': {'k': %1$s}}], 'n': 1".formatted(value));

        worker().catchUp();

        assertThat(client.scan(table).readAll().row(0).values())
                .hasToString("[0, %1$s, [{m={k=%1$s}}], 1]".formatted(stored));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPromotedFieldIsRoundedOnlyIntoAFloatThatAPersonChose(boolean madeByTheSink) {
        client.createTable(table, "id long, lat float");
        client.gainColumns(table, madeByTheSink);
        List.of("'id': 0, 'lat': 0.1", "'id': 1, 'lat': 52.52000812")
                .forEach(payload -> writeDeclared("{'field': 'lat', 'type': 'double'}", payload));

        if (madeByTheSink) {
            assertThatThrownBy(worker()::catchUp).hasMessageContainingAll("offset 1", "widen-column");
            client.widenColumn(table, "lat", Type.DOUBLE);
        }
        worker().catchUp();

        assertThat(client.scan(table).readAll().rows())
                .map(row -> String.valueOf(row.get("lat")))
                .contains(madeByTheSink ? "52.52000812" : "52.520008");
    }

    @Test
    void aDoubleThatTheSinkCreatedRoundsNoNumber() {
        topic.writeJson("{\"id\": 0, \"price\": 0.5}");
        FakeWorker worker = worker(DEAD_LETTERS).catchUp();
        topic.writeJson("{\"id\": 1, \"price\": 1234567890123456.78}");

        assertThat(worker.catchUp().deadLetters).singleElement().asString().contains("would be rounded");
    }

    @Test
    void nanosecondsAreCutOnlyIfTheConnectorAsks() {
        writeDeclared(
                "{'field': 'v', 'type': 'int64', 'name': 'io.debezium.time.NanoTimestamp'}", "'id': 0, 'v': 1999");

        assertThatThrownBy(worker()::catchUp).hasMessageContaining(SinkSettings.CUT_NANOSECONDS);
        worker("tidewater.cut.nanoseconds=true").catchUp();

        assertThat(client.scan(table).readAll().row(0).values()).hasToString("[0, 1970-01-01T00:00:00.000001]");
    }

    @Test
    void aDebeziumTimeThatNoColumnHoldsIsADeadLetter() {
        client.createTable(table, "id long, v timestamp");
        writeDeclared(
                "{'field': 'v', 'type': 'int64', 'name': 'io.debezium.time.Timestamp'}",
                "'id': 0, 'v': " + Long.MAX_VALUE);

        assertThat(worker(DEAD_LETTERS).catchUp().deadLetters)
                .singleElement()
                .asString()
                .contains("years 1 to 9999");
    }

    @Test
    void aDecimalOfVariableScaleStillGoesToAStructThatTheLastReleaseMadeForIt() {
        client.createTable(table, "id long, v struct<scale int, value binary>");
        client.gainColumns(table, true);
        writeDeclared(
                "{'field': 'n', 'type': 'int8'}, {'field': 'v', 'type': 'struct', 'name': 'io.debezium.data.VariableScaleDecimal',"
                        + " 'fields': [{'field': 'scale', 'type': 'int32'}, {'field': 'value', 'type': 'bytes'}]}",
                "'id': 0, 'n': 1, 'v': {'scale': 1, 'value': 'Dw=='}");

        worker().catchUp();

        assertThat(client.scan(table).readAll().row(0).values()).asString().containsPattern("scale=1, .*, 1]");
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
        "tidewater.progress.table, progress, is not a table name",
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
}
