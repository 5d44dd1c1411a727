package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.client.Tidewater;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Tables with a primary key on real nodes. The lake's own tests draw what happens to their files. */
@ExtendWith(SharedCluster.Resolver.class)
class KeyedTablesTest {

    private static final PrimaryKey.ByName LAST = new PrimaryKey.ByName(List.of("id"), null, false);
    private static final PrimaryKey.ByName HIGHEST = new PrimaryKey.ByName(List.of("id"), "n", false);
    private static final PrimaryKey.ByName FIRST = new PrimaryKey.ByName(List.of("id"), null, true);

    private final Http node;

    @AutoClose
    private final Tidewater tidewater;

    KeyedTablesTest(SharedCluster shared) {
        this.node = shared.first;
        this.tidewater = Tidewater.connect(node.address());
    }

    @Test
    void aKeyThatCouldNotHoldIsRefusedByName() {
        Map.of(
                        "id double", "cannot be part of a key",
                        "id list<int>", "cannot be part of a key",
                        "other long", "no column",
                        "id long, name string not null", "must allow nulls",
                        "id long, _delete string", "its own column _delete")
                .forEach((columns, reason) -> assertThatThrownBy(() -> create("keyed.bad", columns, List.of(), LAST))
                        .hasMessageContaining(reason));
        assertThatThrownBy(() -> create("keyed.bad", "id long, n string", List.of(), HIGHEST))
                .hasMessageContaining("whole numbers or times");
        var twoTablets = new Call.CreateTable(
                TableName.parse("keyed.bad"),
                UUID.randomUUID().toString(),
                Schema.parse("id long"),
                2,
                List.of(),
                null,
                null,
                null,
                LAST);
        assertThatThrownBy(() -> tidewater.await(tidewater.async().router().call(twoTablets)))
                .hasMessageContaining("has one tablet");
    }

    @Test
    void whatWouldBreakTheKeyIsRefusedAndStoresNothing() {
        String table = create("keyed.guarded", HIGHEST);
        append(table, row(1, 1));

        for (String column : List.of("id", "n", "_delete")) {
            assertThatThrownBy(() -> tidewater.dropColumn(table, column)).hasMessageContaining("key needs it");
        }
        assertThatThrownBy(() -> tidewater.allowNull(table, "id")).hasMessageContaining("key needs it");
        assertThatThrownBy(() -> tidewater.allowNull(table, "n")).hasMessageContaining("key needs it");
        assertThatThrownBy(() -> tidewater.renameColumn(table, "_delete", "gone"))
                .hasMessageContaining("key needs it");
        assertThat(node.post("/v1/tables/" + table + "/rows", "{\"id\": 2, \"n\": 2}\n{\"n\": 2}")
                        .text())
                .contains("bad_rows", "id");
        try (var out = tidewater.transaction(table, "nightly")) {
            out.append(List.of(row(1, 2)));
            assertThatThrownBy(() -> out.commit(null, List.of(), "id = 1")).hasMessageContaining("has a primary key");
            out.abandon();
        }

        assertThat(read(table, ScanRequest.all())).isEqualTo(Map.of(1L, 1L));
        tidewater.renameColumn(table, "id", "number");
        append(table, Map.of("number", 1, "n", 3));
        assertThat(tidewater.scan(table).readAll().rows())
                .singleElement()
                .satisfies(row -> assertThat(row).containsEntry("n", 3L));
    }

    @Test
    void aTableLikeItHasItsKey() {
        String model = create("keyed.model", HIGHEST);

        assertThat(tidewater.createTableLike("keyed.twin", model).primaryKey())
                .isNotNull()
                .isEqualTo(tidewater.describeTable(model).primaryKey());
    }

    @Test
    void creatingOneThatExistsFailsUnlessItHasThatKey() {
        String table = create("keyed.again", HIGHEST);
        tidewater.createTable("keyed.plain", "id long, n long");

        tidewater.createTableIfNotExists(
                table, "id long, n long", PrimaryKey.of("ID").withVersionColumn("n"));
        for (PrimaryKey.ByName other : List.of(LAST, FIRST, PrimaryKey.of("n"))) {
            assertThatThrownBy(() -> tidewater.createTableIfNotExists(table, "id long, n long", other))
                    .hasMessageContaining("with the key id (the row with the highest n stands)");
        }
        assertThatThrownBy(() -> tidewater.createTableIfNotExists("keyed.plain", "id long", LAST))
                .hasMessageContaining("with no key");
    }

    @Test
    void everyWriterDeletesKeysAndOnlyWhereThatMeansSomething() {
        String table = create("keyed.deleted", LAST);
        append(table, row(1, 1), row(2, 2), row(3, 3), row(4, 4));
        try (var writer = tidewater.stream(table, "feed")) {
            writer.deleteKeys(List.of(Map.of("id", 1), Map.of("id", 99)));
        }
        try (var out = tidewater.transaction(table, "nightly")) {
            out.append(List.of(row(2, 20)));
            out.deleteKeys(List.of(Map.of("id", 2), Map.of("id", 3)));
            out.append(List.of(row(3, 30)));
            out.commit("monday");
        }
        assertThat(read(table, ScanRequest.all())).isEqualTo(Map.of(3L, 30L, 4L, 4L));

        String first = create("keyed.undeletable", FIRST);
        tidewater.gainColumns(first, true);
        tidewater.createTable("keyed.none", "id long");
        for (String other : List.of(first, "keyed.none")) {
            try (var writer = tidewater.stream(other, "feed")) {
                assertThatThrownBy(() -> writer.deleteKeys(List.of(Map.of("id", 1))))
                        .hasMessageContaining("cannot delete keys");
            }
        }
        assertThatThrownBy(() -> append(first, Map.of("id", 1, "_delete", true)))
                .hasMessageContaining("_delete");
        assertThat(node.count(first)).isZero();
    }

    @Test
    void getFindsAKeyOfEveryType() {
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("not", "it's \"quoted\" \\");
        row.put("bytes", new byte[] {0, -1, 16});
        row.put("flag", true);
        row.put("price", new BigDecimal("1E+2"));
        row.put("day", LocalDate.of(2027, 1, 10));
        row.put("local", LocalDateTime.of(2027, 1, 10, 12, 0));
        row.put("at", Instant.ofEpochSecond(1_800_000_000, 1_000));
        row.put("uid", UUID.randomUUID());
        row.put("big", Long.MIN_VALUE);
        String table = create(
                "keyed.typed",
                "\"not\" string, bytes binary, flag boolean, price decimal(9,2), day date, local timestamp, at timestamptz, uid uuid, big long",
                List.of(),
                PrimaryKey.of(row.keySet().toArray(String[]::new)));
        append(table, row);
        Object[] key = row.values().toArray();

        assertThat(tidewater.get(table, key).orElseThrow()).containsEntry("uid", row.get("uid"));
        key[8] = 0;
        assertThat(tidewater.get(table, key)).isEmpty();
        assertThatThrownBy(() -> tidewater.get(table, 7)).hasMessageContaining("one value for each column");
    }

    @Test
    void httpHasTheSame() {
        String wanted = "{\"table\": \"keyed.http\", \"columns\": \"id long, n long\", \"key\": [\"id\"]";
        assertThat(node.post("/v1/tables", wanted + ", \"tablets\": 2}").text()).contains("has one tablet");
        assertThat(node.post("/v1/tables", wanted + ", \"keep\": \"any\"}").text())
                .contains("first or last");
        assertThat(node.post("/v1/tables", wanted + ", \"version_column\": \"n\"}")
                        .text())
                .contains("version_field_id");
        assertThat(node.post("/v1/tables", wanted + ", \"if_not_exists\": true}")
                        .code())
                .isEqualTo("table_exists");
        node.post(
                "/v1/tables/keyed.http/rows",
                "{\"id\": 1, \"n\": 2}\n{\"id\": 1, \"n\": 1}\n{\"id\": 2, \"n\": 1}\n{\"id\": 2, \"n\": 1, \"_delete\": true}");

        assertThat(node.post("/v1/tables/keyed.http/scan", "{\"key\": [1], \"columns\": [\"n\"]}")
                        .text())
                .isEqualTo("{\"n\":2}\n");
        assertThat(node.post("/v1/tables/keyed.http/scan", "{\"key\": [\"2\"]}").text())
                .isEmpty();
        assertThat(node.post("/v1/tables/keyed.http/scan", "{\"key\": [null]}").code())
                .isEqualTo("bad_request");
    }

    @Test
    void aFreshScanGivesTheRowThatStandsInEachMode() {
        Map.of(LAST, 2L, HIGHEST, 9L, FIRST, 5L).forEach((key, stands) -> {
            String table = create("keyed.mode" + stands, key);
            append(table, row(1, 5), row(1, 9));
            assertThat(tidewater.count(table, ScanRequest.all())).isEqualTo(1);
            append(table, row(1, 2), row(2, 2));

            assertThat(read(table, ScanRequest.all())).isEqualTo(Map.of(1L, stands, 2L, 2L));
            assertThat(read(table, ScanRequest.all().withWhere("id = 1"))).isEqualTo(Map.of(1L, stands));
            assertThat(node.count(table)).isEqualTo(2);
        });
    }

    @Test
    void rowsOfManyPartitionsAndLargeBatchesKeepTheirOrder() {
        String table = create("keyed.ordered", "id long, n long, ballast string", List.of("bucket(4, n)"), LAST);
        try (var writer = tidewater.stream(table, "feed")) {
            writer.append(LongStream.range(0, 20).mapToObj(n -> row(n % 2, n)).toList());
            writer.flush();
            writer.append(List.of(row(0, 100), Map.of("id", 7, "n", 7, "ballast", "x".repeat(3 << 20))));
        }

        assertThat(read(table, ScanRequest.all())).isEqualTo(Map.of(0L, 100L, 1L, 19L, 7L, 7L));
    }

    @Test
    void aCommitComesAfterAcknowledgedRowsAndItsPartsInTheOrderListed() {
        String table = create("keyed.staged", LAST);
        tidewater.createTable("keyed.input", "id long");
        for (boolean asJob : List.of(false, true)) {
            append(table, row(1, 0), row(2, 0));
            // Their ids sort against the order in which they are listed.
            var numbers = new TreeMap<String, Long>(Comparator.reverseOrder());
            for (long n = 1; n <= 4; n++) {
                try (var part = tidewater.stage(table)) {
                    part.append(List.of(row(1, n)));
                    numbers.put(part.finish(), n);
                }
            }
            List<String> parts = List.copyOf(numbers.keySet());
            if (asJob) {
                try (var job = tidewater.job("fill", List.of("keyed.input"))) {
                    job.markRead("keyed.input");
                    job.appendParts(table, parts);
                    job.commit();
                }
            } else {
                try (var out = tidewater.transaction(table, "nightly")) {
                    out.commit("monday", parts);
                }
            }

            assertThat(read(table, ScanRequest.all())).isEqualTo(Map.of(1L, numbers.get(parts.getLast()), 2L, 0L));
        }
    }

    @Test
    void changesGiveEachChangedKeyOnceUntilOneIsForgotten() {
        String table = create("keyed.followed", LAST);
        append(table, row(1, 1), row(2, 1), row(3, 1), row(4, 1));
        Receipt first = tidewater.checkpoint(table);
        append(table, row(1, 2), row(1, 3), Map.of("id", 2, "_delete", true), row(5, 1));
        Receipt second = tidewater.checkpoint(table);
        ScanRequest since = ScanRequest.all().withSince(first.position());
        ScanRequest changes = since.withChanges(true);

        assertThat(tidewater.scan(second, changes).readAll().rows())
                .extracting(row -> row.get("id") + ":" + row.get("n") + ":" + row.get("_delete"))
                .containsExactlyInAnyOrder("1:3:null", "2:null:true", "5:1:null");
        assertThat(tidewater.count(second, changes.withWhere("id > 1"))).isEqualTo(2);
        assertThat(tidewater.count(second, changes.withSince("start"))).isEqualTo(4);
        assertThatThrownBy(() -> tidewater.count(second, since)).hasMessageContaining("Ask for changes");
        assertThatThrownBy(() -> tidewater.count(second, changes.withWhere("n = 1")))
                .hasMessageContaining("only by the key");
        assertThatThrownBy(() -> tidewater
                        .scan(second, changes.withColumns(List.of("id", "n")))
                        .readAll())
                .hasMessageContaining("_delete among");

        // A copy from the first receipt has key 1's oldest row, and would never hear of what became of it.
        assertThat(tidewater.delete(table, "id = 1").rows()).isEqualTo(1);
        Receipt third = tidewater.checkpoint(table);
        assertThatThrownBy(() -> tidewater.count(third, changes))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.BAD_POSITION));
        assertThat(tidewater.count(third, changes.withSince(second.position()))).isZero();
        assertThat(tidewater.count(second, changes)).isEqualTo(3);
    }

    @Test
    void sinceAloneServesATableThatKeepsTheFirst() {
        String table = create("keyed.events", FIRST);
        append(table, row(1, 1));
        Receipt first = tidewater.checkpoint(table);
        append(table, row(1, 2), row(2, 2));

        assertThat(tidewater
                        .scan(tidewater.checkpoint(table), ScanRequest.all().withSince(first.position()))
                        .readAll()
                        .rows())
                .containsExactly(Map.of("id", 2L, "n", 2L));
    }

    @Test
    void aClientThatDecodesFilesOrResumesAScanSeesNoHiddenRow() {
        String table = create("keyed.large", LAST);
        append(table, LongStream.range(0, 100_000).mapToObj(id -> row(id, 0)).toList());
        tidewater.checkpoint(table);
        append(table, LongStream.range(0, 1_000).mapToObj(id -> row(7 * id, 1)).toList());
        Map<Long, Long> expected = LongStream.range(0, 100_000)
                .boxed()
                .collect(Collectors.toMap(id -> id, id -> id < 7_000 && id % 7 == 0 ? 1L : 0L));

        for (FileSource files : FileSource.values()) {
            try (var client = Tidewater.builder(node.address()).files(files).build()) {
                assertThat(byId(client.scan(table).readAll())).isEqualTo(expected);
            }
        }

        // A reader that resumes counts the rows that it has had, which are fewer than those that are stored.
        Receipt receipt = tidewater.checkpoint(table);
        String path = "/v1/tables/" + table + "/scan?resume=0." + PinnedName.idOf(receipt) + "&skip=";
        assertThat(node.post(path + 100_000, "{\"format\": \"native\"}").text())
                .hasSizeLessThan(1_000)
                .isEqualTo(node.post(path + 200_000, "{\"format\": \"native\"}").text());
        assertThat(node.post(path + 99_999, "{\"format\": \"native\"}").text())
                .isNotEqualTo(
                        node.post(path + 100_000, "{\"format\": \"native\"}").text());
    }

    private String create(String table, PrimaryKey.ByName key) {
        return create(table, "id long, n long", List.of(), key);
    }

    private String create(String table, String columns, List<String> partitionBy, PrimaryKey.ByName key) {
        tidewater.createTable(table, Schema.parse(columns), partitionBy, key);
        return table;
    }

    private static Map<String, ?> row(long id, long n) {
        return Map.of("id", id, "n", n);
    }

    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only read.
    private void append(String table, Map<String, ?>... rows) {
        append(table, Arrays.asList(rows));
    }

    private void append(String table, List<? extends Map<String, ?>> rows) {
        try (var writer = tidewater.stream(table, "feed")) {
            writer.append(rows);
        }
    }

    private Map<Long, Long> read(String table, ScanRequest request) {
        return byId(tidewater.scan(table, request).readAll());
    }

    /** Fails if an id comes twice. */
    private static Map<Long, Long> byId(RowBatch rows) {
        return rows.rows().stream().collect(Collectors.toMap(row -> (Long) row.get("id"), row -> (Long) row.get("n")));
    }
}
