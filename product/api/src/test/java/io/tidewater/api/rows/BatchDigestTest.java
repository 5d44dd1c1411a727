package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every rule holds for both digests, since a cluster stores the older one until it reaches level 5. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class BatchDigestTest {
    private static final Schema SCHEMA = Schema.parse("""
            id int not null, flag boolean, ratio float, price decimal(9,2), key uuid, url string,
            points list<struct<x double, tag string>>, counts map<string, list<long>>
            """);
    private static final Object[] FULL = {
        -7,
        true,
        0.1f,
        new BigDecimal("-1.50"),
        new UUID(1, 2),
        "/page",
        List.of(List.of(1.5, "a"), Arrays.asList(null, "b")),
        Map.of("k", List.of(1L, 2L))
    };
    private static final Object[] BARE = {8, null, null, null, null, null, null, null};

    private final boolean joinsTexts;

    BatchDigestTest(boolean joinsTexts) {
        this.joinsTexts = joinsTexts;
    }

    /** Logs and snapshots hold these numbers, so they must never change. */
    @Test
    void theHashesAreFixed() {
        assertThat(BatchDigest.beforeLevel4(SCHEMA, BatchCodec.encode(rows(FULL, BARE))))
                .isEqualTo(new BatchDigest(9099885132800398587L, -5363840226333747973L, 9203586707365036032L));
        assertThat(digest(rows(FULL, BARE)))
                .isEqualTo(new BatchDigest(9099885131955119244L, -5363840227179027316L, 9203586707365036032L));
        byte[] longer = BatchCodec.encode(rows(FULL, FULL, withUrl("x".repeat(77)), BARE, FULL));
        assertThat(BatchDigest.of(SCHEMA, longer).all()).isEqualTo(-7106752838781336649L);
        assertThat(BatchDigest.ofJoinedTexts(SCHEMA, longer).all()).isEqualTo(-3923126803515917110L);
    }

    @Test
    void everyByteAndEveryBoundaryOfTheJoinedTextsShowsInBothHalves() {
        var hashes = new ArrayList<Long>();
        for (int at = 0; at < 100; at++) {
            String text = "a".repeat(at) + "b" + "a".repeat(99 - at);
            hashes.add(digest(rows(BARE, withUrl(text), withUrl("c"), BARE)).all());
        }
        assertThat(hashes).map(Long::intValue).doesNotHaveDuplicates();

        for (String[] cut : new String[][] {{"ab", "c"}, {"a", "bc"}, {"abc", ""}, {"abc", null}, {null, "abc"}}) {
            hashes.add(
                    digest(rows(BARE, withUrl(cut[0]), withUrl(cut[1]), BARE)).all());
        }
        assertThat(hashes).map(hash -> hash >>> Integer.SIZE).doesNotHaveDuplicates();
    }

    @Test
    void aChangeToAnyValueShows() {
        Object[] others = {
            7,
            false,
            0.2f,
            new BigDecimal("1.50"),
            new UUID(2, 2),
            "/pagf",
            List.of(Arrays.asList(null, "b"), List.of(1.5, "a")),
            Map.of("k", List.of(1L, 3L))
        };
        BatchDigest original = digest(rows(FULL, FULL, FULL));
        for (int column = 0; column < FULL.length; column++) {
            for (Object value : Arrays.asList(others[column], BARE[column])) {
                Object[] changed = FULL.clone();
                changed[column] = value;

                assertThat(digest(rows(FULL, changed, FULL)).all()).isNotEqualTo(original.all());
                assertThat(digest(rows(changed, FULL)).firstRow()).isNotEqualTo(original.firstRow());
                assertThat(digest(rows(FULL, changed)).lastRow()).isNotEqualTo(original.lastRow());
            }
        }
    }

    @Test
    void soDoesTheOrderOfRows() {
        assertThat(digest(rows(FULL, BARE, BARE, FULL)).all())
                .isNotEqualTo(digest(rows(BARE, FULL, FULL, BARE)).all());
    }

    @Test
    void aRowHashesAlikeWhereverTheBatchIsCut() {
        RowBatch rows = rows(FULL, BARE, FULL, FULL, BARE);
        List<Long> alone = IntStream.range(0, rows.rowCount())
                .mapToObj(row -> digest(rows.slice(row, row + 1)).all())
                .toList();

        for (int from = 0; from < rows.rowCount(); from++) {
            for (int to = from + 1; to <= rows.rowCount(); to++) {
                BatchDigest part = digest(rows.slice(from, to));
                assertThat(List.of(part.firstRow(), part.lastRow()))
                        .containsExactly(alone.get(from), alone.get(to - 1));
            }
        }
    }

    @Test
    void noChangeOfSchemaMakesTheSameRowsDiffer() {
        Schema later = SCHEMA.widen("id", Type.parse("long"))
                .widen("ratio", Type.parse("double"))
                .widen("price", Type.parse("decimal(30,2)"))
                .addColumn("points.element.y", Type.parse("int"))
                .addColumn("note", Type.parse("string"))
                .addColumn("more", Type.parse("struct<a int not null>"));
        RowBatch rows = rows(FULL, FULL, BARE);
        long widened = digest(rows.project(later)).all();

        assertThat(BatchDigest.differ(digest(rows).all(), widened, false)).isFalse();
        assertThat(BatchDigest.differ(digest(rows(BARE, FULL, FULL)).all(), widened, false))
                .isTrue();
    }

    @Test
    void aFieldThatIsMadeOptionalKeepsItsDigest() {
        Schema strict = Schema.parse("id long not null, s struct<tags list<int not null> not null> not null");
        RowBatch rows =
                RowBatch.builder(strict).addRow(1L, List.of(List.of(2, 3))).build();

        assertThat(strict.allFields().map(field -> digest(rows.project(strict.allowNull(field.id())))))
                .hasSize(4)
                .containsOnly(digest(rows));
    }

    @Test
    void norDoesTheOrderOfAMap() {
        Schema schema = Schema.parse("m map<string, list<int>>");
        var map = new TreeMap<>(Map.of("a", List.of(1, 2), "b", List.of(3)));

        assertThat(digest(RowBatch.builder(schema).addRow(Map.of("m", map)).build()))
                .isEqualTo(digest(RowBatch.builder(schema)
                        .addRow(Map.of("m", map.descendingMap()))
                        .build()));
    }

    @Test
    void aValueOfAMapBelongsToItsKeyItsRowAndItsIndex() {
        Object[] one = withCounts(Map.of("a", List.of(1L, 2L), "b", List.of(3L, 4L)));
        for (Object[] other : List.of(
                withCounts(Map.of("b", List.of(1L, 2L), "a", List.of(3L, 4L))),
                withCounts(Map.of("a", List.of(2L, 1L), "b", List.of(3L, 4L))),
                withCounts(Map.of("a", List.of(1L, 4L), "b", List.of(3L, 2L))),
                withCounts(Map.of("a", List.of(5L, 6L), "b", List.of(7L, 8L))))) {
            BatchDigest digest = digest(rows(one, other));
            BatchDigest swapped = digest(rows(other, one));

            assertThat(swapped.all()).isNotEqualTo(digest.all());
            assertThat(swapped.firstRow()).isNotEqualTo(digest.firstRow()).isEqualTo(digest.lastRow());
            assertThat(digest(rows(BARE, one, other, BARE)).all())
                    .isNotEqualTo(digest(rows(BARE, other, one, BARE)).all());
        }
    }

    @Test
    void mapsAtAnyDepthHashAlikeInAnyOrderAndWhereverTheBatchIsCut() {
        Schema schema = Schema.parse("v list<map<string, struct<m map<int, list<int>>>>>");
        var inner = new TreeMap<>(Map.of(1, Arrays.asList(1, null, 2), 2, List.<Integer>of(), 3, List.of(4)));
        var outer = new TreeMap<>(Map.of("a", Map.of("m", inner), "b", Map.of()));
        var reversed = new TreeMap<>(Map.of("a", Map.of("m", inner.descendingMap()), "b", Map.of())).descendingMap();
        long alone = digest(RowBatch.builder(schema)
                        .addRow(Map.of("v", Arrays.asList(outer, null, outer)))
                        .build())
                .all();

        Map<String, Object> row = Map.of("v", Arrays.asList(reversed, null, reversed));
        BatchDigest among = digest(RowBatch.builder(schema)
                .addRow(row)
                .addRow(Map.of("v", List.of(outer)))
                .addRow(row)
                .build());

        assertThat(List.of(among.firstRow(), among.lastRow())).containsOnly(alone);
    }

    @Test
    void aKeyThatIsADoubleInOneSchemaAndAFloatInAnotherProvesNothing() {
        Map<String, Object> row = Map.of("m", Map.of("0.1", 1));
        long narrow = digest(RowBatch.builder(Schema.parse("m map<float, int>"))
                        .addRow(row)
                        .build())
                .all();
        long wide = digest(RowBatch.builder(Schema.parse("m map<double, int>"))
                        .addRow(row)
                        .build())
                .all();

        assertThat(BatchDigest.differ(narrow, wide, false)).isFalse();
    }

    @Test
    void valuesUnderFloatingPointKeysCountByTheirKeys() {
        long original = digestOfMap("double", Map.of("0.1", 1, "0.2", 2));

        assertThat(BatchDigest.differ(original, digestOfMap("double", Map.of("0.1", 2, "0.2", 1)), true))
                .isTrue();
        assertThat(BatchDigest.differ(original, digestOfMap("float", Map.of("0.1", 1, "0.2", 3)), false))
                .isTrue();
        assertThat(BatchDigest.differ(original, digestOfMap("float", Map.of("0.2", 2, "0.1", 1)), false))
                .isFalse();
    }

    private long digestOfMap(String keyType, Map<String, Integer> entries) {
        return digest(RowBatch.builder(Schema.parse("m map<" + keyType + ", int>"))
                        .addRow(Map.of("m", entries))
                        .build())
                .all();
    }

    private static Object[] withCounts(Map<String, List<Long>> counts) {
        Object[] row = BARE.clone();
        row[row.length - 1] = counts;
        return row;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int             | 01 00 07000000    | 01 01 00 07000000
            int             | 01 01 01          | 01 01 ff
            string not null | 01 01 61          | 8100 8100 61
            float not null  | 01 0000c07f       | 01 0100c0ff
            double not null | 01 000000000000f87f | 01 010000000000f8ff
            """)
    void norDoesAnotherEncodingOfTheSameValues(String type, String one, String other) {
        Schema schema = Schema.parse("v " + type);

        assertThat(digest(schema, one)).isEqualTo(digest(schema, other));
    }

    private BatchDigest digest(Schema schema, String hex) {
        byte[] batch = HexFormat.of().parseHex(hex.replace(" ", ""));
        BatchCodec.validate(schema, batch);
        return joinsTexts ? BatchDigest.ofJoinedTexts(schema, batch) : BatchDigest.of(schema, batch);
    }

    private BatchDigest digest(RowBatch rows) {
        byte[] batch = BatchCodec.encode(rows);
        BatchDigest older = BatchDigest.of(rows.schema(), batch);
        BatchDigest joined = BatchDigest.ofJoinedTexts(rows.schema(), batch);
        long all = rows.rowCount() <= 2 ? older.all() : joined.all();
        assertThat(joined).isEqualTo(new BatchDigest(all, older.firstRow(), older.lastRow()));
        return joinsTexts ? joined : older;
    }

    private static Object[] withUrl(String url) {
        Object[] row = FULL.clone();
        row[5] = url;
        return row;
    }

    private static RowBatch rows(Object[]... rows) {
        RowBatchBuilder builder = RowBatch.builder(SCHEMA);
        Arrays.stream(rows).forEach(builder::addRow);
        return builder.build();
    }
}
