package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.table.Merge;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Block;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows on their way from the log through packs into files. */
class UnmergedRowsTest {
    private static final Schema BEFORE = Schema.parse("id int, url string");
    private static final Schema AFTER = Schema.parse("id long, url string, note string");
    private static final Instant NOON = Instant.parse("2030-06-15T12:00:00Z");

    @Test
    void packedAndLoggedRowsOfEitherSchemaReadInTheCurrentOne() {
        var table = new TestTable(BEFORE);
        table.alter(AFTER);
        byte[] pack = pack(table, List.of(logged(0, 1, "/a"), logged(1, 2L, "/b", "new"), logged(0, 3, null)));
        var generation = generation(5, pack, List.of(logged(0, 4, "/d"), logged(1, 5L, "/e", null)));
        var ranges = List.of(new CheckedRange("pack", pack));

        table.appendBlocks(UnmergedRows.blocksOf(ranges, generation.logged()));
        var decoded = new ArrayList<RowBatch>();
        UnmergedRows.batches(table.definition, generation, ranges, table.lake.blocks())
                .forEachRemaining(decoded::add);

        List<String> expected = Rows.asText(RowBatch.builder(AFTER)
                .addRow(1L, "/a", null)
                .addRow(2L, "/b", "new")
                .addRow(3L, null, null)
                .addRow(4L, "/d", null)
                .addRow(5L, "/e", null)
                .build());
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(table.stock().files())
                .as("one, since the schemas take turns")
                .hasSize(1);
        assertThat(table.rows()).as("in the order of the log").isEqualTo(expected);
        assertThat(Rows.asText(decoded)).isEqualTo(expected);
    }

    @Test
    void rowsOfTwoSchemasThatFollowEachOtherAreNotConverted() {
        var table = new TestTable(BEFORE);
        table.alter(AFTER);
        List<DataFile> files = table.join(UnmergedRows.blocksOf(
                List.of(), List.of(logged(0, 1, "/a"), logged(0, 2, "/b"), logged(1, 3L, "/c", "new"))));
        assertThat(files).extracting(DataFile::rows).containsExactly(2L, 1L);
    }

    @Test
    void aPackWithFewerRowsThanTheManifestCountsIsNeitherMergedNorDecoded() {
        var table = new TestTable(BEFORE);
        byte[] pack = pack(table, List.of(logged(0, 1, "/a")));
        var generation = generation(2, pack, List.of());

        assertThatThrownBy(() -> UnmergedRows.requireAll(table.definition, List.of(generation), 1))
                .hasMessageContaining("by 1 rows: [pack]");
        assertThatThrownBy(() -> UnmergedRows.batches(
                                table.definition,
                                generation,
                                List.of(new CheckedRange("pack", pack)),
                                table.lake.blocks())
                        .forEachRemaining(_ -> {}))
                .hasMessageContaining("by 1 rows: [pack]");
    }

    @Test
    void columnsAddedAfterALargeBatchAreNeverAllInMemoryAtOnce() {
        var table = new TestTable("id long");
        RowBatch rows = Rows.of(table.schema(), 200_000, i -> List.of((long) i));
        Schema wide = table.schema();
        for (int i = 0; i < 300; i++) {
            wide = wide.addColumn("f" + i, Type.DOUBLE);
        }
        table.alter(wide);
        var logged = List.of(new LoggedRows(1, 0, ByteBuffer.wrap(BatchCodec.encode(rows))));

        var sizes = new ArrayList<Long>();
        UnmergedRows.batches(
                        table.definition,
                        new Generation(1, 200_000, 0, 0, List.of(), logged),
                        List.of(),
                        table.lake.blocks())
                .forEachRemaining(batch -> sizes.add(batch.sizeBytes()));
        long before = allocatedBytes();
        table.appendBlocks(UnmergedRows.blocksOf(List.of(), logged));

        assertThat(allocatedBytes() - before)
                .as("as 300 columns they take 540 MB")
                .isLessThan(100 << 20);
        assertThat(sizes).allMatch(size -> size < 16 << 20);
        assertThat(table.rows("id = 199999 and f299 is null")).hasSize(1);
    }

    @Test
    void lateRowsArePackedByPartitionAndCostOneFileForEach() {
        var table = new TestTable("id long, at timestamptz", "day(at)");
        RowBatch[] packs = IntStream.range(0, 5)
                .mapToObj(pack -> Rows.of(
                        table.schema(),
                        90,
                        i -> List.of(pack * 90L + i, NOON.minus(Duration.ofDays(pack == 0 ? 0 : i % 3)))))
                .toArray(RowBatch[]::new);

        List<Block> blocks = table.packed(packs);
        table.appendBlocks(blocks);

        assertThat(blocks).hasSize(1 + 4 * 3).allMatch(block -> block.form() == Block.Form.COLUMNS);
        assertThat(table.stock().files())
                .extracting(file -> file.recordCount())
                .containsExactlyInAnyOrder(210L, 120L, 120L);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(packs));
    }

    @Test
    void aFileOfManySmallBlocksIsAboutAsSmallAsAFreshOne() {
        var table = new TestTable("id long, url string, kind string, message string");
        var random = new Random(7);
        List<String> urls = Stream.generate(() -> word(random, 40)).limit(5000).toList();
        RowBatch[] packs = IntStream.range(0, 20)
                .mapToObj(pack -> Rows.of(
                        table.schema(),
                        140,
                        i -> List.of(
                                pack * 140L + i,
                                urls.get((int) Math.pow(urls.size(), random.nextDouble()) - 1),
                                urls.get(random.nextInt(8)),
                                word(random, 90))))
                .toArray(RowBatch[]::new);

        long copied = table.join(table.packed(packs)).getFirst().sizeBytes();
        long fresh = table.encode(RowBatch.concat(List.of(packs))).getFirst().sizeBytes();

        assertThat(copied).isLessThan(fresh * 105 / 100);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void blocksWhoseValuesRepeatOrNotInAnyOrderJoinToTheSameRows(long seed) {
        var table = new TestTable("n long, s string, tags list<string>");
        var random = new Random(seed);
        RowBatch[] packs = IntStream.range(0, 12)
                .mapToObj(_ -> {
                    int distinct = List.of(1, 5, 300, 2000, 1 << 30).get(random.nextInt(seed % 2 == 0 ? 4 : 5));
                    int length = List.of(1, 30, 900).get(random.nextInt(3));
                    return Rows.of(table.schema(), List.of(1, 40, 1500).get(random.nextInt(3)), _ -> {
                        int value = random.nextInt(distinct);
                        String text = value % 7 == 0 ? null : word(new Random(value), length);
                        return Arrays.asList(
                                text == null ? null : (Object) (long) value,
                                text,
                                Collections.nCopies(value % 3, text));
                    });
                })
                .toArray(RowBatch[]::new);

        table.appendBlocks(table.packed(packs));

        assertThat(table.stock().rows()).isEqualTo(Rows.asText(packs));
    }

    @Test
    void aMergeOfTooManyPartitionsComesInSmallStepsAndListsABoundedNumberOfFiles() {
        var table = new TestTable("id long, name string", "id");
        RowBatch rows = Rows.of(table.schema(), 3000, i -> List.of((long) i, "row " + i));
        List<Block> blocks = table.packed(rows);
        var files = new ArrayList<DataFile>();

        // As one of 512 pieces, it may list 256 files, or fewer on a small heap, and one for the rest.
        table.lake
                .join(table.definition, blocks, table.nextPrefix(), 512, table.effort)
                .forEachRemaining(step -> {
                    assertThat(step.files()).hasSizeLessThan(100);
                    step.uploads().forEach(upload -> table.store.objects.put(upload.key(), upload.bytes()));
                    files.addAll(step.files());
                });
        table.commit(new Merge(0, 1, 1, files));

        assertThat(blocks).extracting(Block::form).containsExactly(Block.Form.BATCH);
        assertThat(files).hasSizeBetween(10, 257);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(rows));
        for (long id : new long[] {0, 255, 256, 2999}) {
            assertThat(table.stock().rows(Expressions.equal("id", id))).hasSize(1);
            assertThat(table.rows("id = " + id)).hasSize(1);
        }
    }

    private static String word(Random random, int length) {
        return random.ints(length, 'a', 'z' + 1)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    private static Generation generation(long rows, byte[] pack, List<LoggedRows> logged) {
        return new Generation(1, rows, 0, 0, List.of(new PackRange("pack", 0, pack.length)), logged);
    }

    private static byte[] pack(TestTable table, List<LoggedRows> logged) {
        var tablet = new TabletRef(table.definition.name(), table.definition.id(), 0);
        return PackBuilder.build(
                        List.of(new PackBuilder.Source(tablet, table.definition, 1, logged)), table.lake.blocks())
                .bytes();
    }

    private static LoggedRows logged(int schemaId, Object... row) {
        return new LoggedRows(
                1,
                schemaId,
                ByteBuffer.wrap(BatchCodec.encode(RowBatch.builder(schemaId == 0 ? BEFORE : AFTER)
                        .addRow(row)
                        .build())));
    }
}
