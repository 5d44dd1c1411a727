package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.Timeline;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.lake.scan.TableScan;
import io.tidewater.lake.stamp.Stamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids count up, so the model of a position is the first id that it lacks. */
class SinceTest {
    private static final String COLUMNS = "id long not null, part int not null, amount int";
    private static final Schema IDS = Schema.parse(COLUMNS).select(List.of("id"));

    private TestTable table = new TestTable(COLUMNS);
    private long nextId;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyPositionGivesExactlyTheLaterRowsWhateverHasHappenedSince(int seed) {
        var random = new Random(seed);
        table = seed == 1 ? table : new TestTable(COLUMNS, "part");
        table.keepHistoryFor(Duration.ofHours(1));
        if (seed == 3) {
            EarlierRelease.commitUnderPartition(table, table.merge(0, 1, rows(9)), 0);
            table.base = table.base.on(Timeline.FIRST);
        }
        var positions = new LinkedHashMap<String, Long>();
        positions.put(Position.START, 0L);
        Rewrite round = null;

        for (int step = 0; step < 200; step++) {
            assertThat(positions.put(position(), nextId)).isIn(null, nextId);
            table.advance(Duration.ofMinutes(random.nextInt(600)));
            if (step == 100) {
                table.alter(table.schema().widen("amount", Type.LONG));
            }
            switch (random.nextInt(20)) {
                case 0 -> {
                    table.alter(table.schema().addColumn("added" + step, Type.INT));
                    table.alter(table.schema().widen("added" + step, Type.LONG));
                }
                case 1 -> table.changeOwner();
                case 2, 3 -> table.commit(table.merge(1, 2, rows(random.nextInt(40))), table.merge(3, 1, rows(3)));
                case 4, 5, 6, 7 -> {
                    if (round != null) {
                        table.finish(round);
                    }
                    round = round == null ? table.startRewrite() : null;
                }
                default -> table.append(rows(1 + random.nextInt(30)));
            }
            String earlier = new ArrayList<>(positions.keySet()).get(random.nextInt(positions.size()));
            assertThat(idsSince(earlier)).as(earlier).isEqualTo(from(positions.get(earlier)));
        }

        assertThat(table.rewrittenRows).isGreaterThan(2 * nextId);
        assertThat(table.stock().table.snapshots()).hasSizeLessThan(30);
        assertThat(table.stock().rows()).hasSize((int) nextId);
        positions.forEach((position, first) -> assertThat(ids(TestTable.read(scan(position, IDS, "id >= 0"), 0)))
                .isEqualTo(from(first)));
    }

    @Test
    void filtersCountsAndResumedScansApplyToTheNewRows() {
        table.append(rows(50));
        String position = position();
        table.append(rows(50));
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(1);
        assertThat(ids(TestTable.read(scan(position, IDS, "id < 52"), 0))).containsExactly(50L, 51L);
        assertThat(TestTable.read(scan(position, new Schema(List.of()), null), 0).stream()
                        .mapToInt(RowBatch::rowCount)
                        .sum())
                .isEqualTo(50);
        assertThat(ids(TestTable.read(scan(position, IDS, null), 20))).isEqualTo(from(50));
        assertThat(ids(TestTable.read(scan(position, IDS, null), 70))).isEqualTo(from(70));
    }

    @Test
    void onlyFilesWithNewRowsAreRead() {
        table = new TestTable(COLUMNS, "part");
        for (int commit = 0; commit < 8; commit++) {
            table.append(rows(30));
        }
        String position = position();
        table.append(rows(1));
        table.store.reads.clear();

        assertThat(idsSince(position)).containsExactly(240L);
        assertThat(table.store.reads).hasSize(2);

        String last = position();
        table.finish(table.startRewrite());
        assertThat(position()).isEqualTo(last);
        table.store.reads.clear();

        assertThat(idsSince(last)).isEmpty();
        assertThat(table.store.reads).isEmpty();
        assertThat(idsSince(position)).containsExactly(240L);
        assertThat(table.store.reads).hasSize(2);
        assertThat(table.stock().files()).hasSize(3);
    }

    @Test
    void aFileOfSeveralRowGroupsIsCutAtTheRightRow() {
        var positions = new LinkedHashMap<String, Long>();
        for (int count : List.of(70_000, 10, 20, 70_000, 30, 40)) {
            positions.put(position(), nextId);
            table.append(rows(count));
        }
        table.finish(table.startRewrite());

        assertThat(table.stock().files())
                .singleElement()
                .satisfies(file -> assertThat(file.splitOffsets()).hasSize(4));
        positions.forEach((position, first) -> assertThat(idsSince(position)).isEqualTo(from(first)));
    }

    @Test
    void aPositionOfAnEarlierFormatsVersionLasts() {
        table.append(rows(5));
        table.append(rows(5));
        table.base = table.base.on(Timeline.FIRST);
        String position = position();
        assertThat(idsSince(position)).isEmpty();

        Rewrite begunBeforeTheFirstCommit = table.startRewrite();
        table.append(rows(10));
        table.finish(begunBeforeTheFirstCommit);
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(1);
        assertThat(idsSince(position)).isEqualTo(from(10));
    }

    @Test
    void anUndonePositionIsRefusedHoweverFarTheTableComesAgain() {
        table.append(rows(5));
        String kept = position();
        String undone = table.base.timeline().at(2).position(table.definition).toString();
        table.base = table.base.on(table.base.timeline().branched(table.definition, table.nowMillis));

        for (int commit = 0; commit < 3; commit++) {
            assertThatThrownBy(() -> idsSince(undone)).hasMessageContaining("has undone it");
            assertThat(idsSince(kept)).isEqualTo(from(5));
            table.append(rows(5));
        }
    }

    @Test
    void noPartOfAPositionPassesForOne() {
        table.append(rows(5));
        String whole = position();

        IntStream.range(0, whole.length())
                .forEach(length -> assertThatThrownBy(() -> idsSince(whole.substring(0, length)))
                        .hasMessageContaining("must be a receipt's position"));
        assertThat(idsSince(whole + "\n")).isEmpty();
    }

    @Test
    void damagedStampsAreNoticed() {
        byte[] stored = new Stamps.Builder().add(1, 5).add(2, 5).build().encode();
        assertThatThrownBy(() -> Stamps.decode("f", 11, stored)).hasMessageContaining("11 rows and 10 stamps");
        stored[stored.length - 6] ^= 1;
        assertThatThrownBy(() -> Stamps.decode("f", 10, stored)).hasMessageContaining("stamps fail their checksum");
    }

    @Test
    void rowsOfAHundredCommitsInAnyOrderTakeAboutAByteEach() {
        long[] drawn = new Random(1).longs(100_000, 5_000_000, 5_000_100).toArray();
        var builder = new Stamps.Builder();
        LongStream.of(drawn).forEach(stamp -> builder.add(stamp, 1));
        byte[] stored = builder.build().encode();

        assertThat(stored.length).isLessThan(125_000);
        assertThat(Stamps.decode("f", drawn.length, stored).slice(10, 90_000).after(5_000_050).stream()
                        .toArray())
                .isEqualTo(IntStream.range(0, 89_990)
                        .filter(row -> drawn[row + 10] > 5_000_050)
                        .toArray());
    }

    private String position() {
        return table.base.position(table.definition).toString();
    }

    private TableScan scan(String position, Schema columns, String where) {
        return table.lake.scan(
                table.definition,
                table.base,
                List.of(),
                columns,
                where == null ? null : Filter.parse(where, table.schema()),
                table.base.sequenceOf(table.definition, position, table.base.position(table.definition)));
    }

    private RowBatch rows(int count) {
        return Rows.of(Schema.parse(COLUMNS), count, i -> List.of(nextId++, i % 3, i))
                .project(table.schema());
    }

    private List<Long> from(long first) {
        return LongStream.range(first, nextId).boxed().toList();
    }

    private List<Long> idsSince(String position) {
        return ids(TestTable.read(scan(position, IDS, null), 0));
    }

    private static List<Long> ids(List<RowBatch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(row -> (Long) batch.get(row, 0)))
                .sorted()
                .toList();
    }
}
