package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Position;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.core.port.Lake.Rewrite;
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

/** The rows since a position. Ids count up in the order of commits, so the answer is always a range. */
class SinceTest {
    private static final String COLUMNS = "id long not null, part int not null";
    private static final Schema IDS = Schema.parse(COLUMNS).select(List.of("id"));

    private long nextId;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyPositionGivesExactlyTheLaterRowsWhateverHasHappenedSince(int seed) {
        var random = new Random(seed);
        var table = seed == 1 ? new TestTable(COLUMNS) : new TestTable(COLUMNS, "part");
        table.keepHistoryFor(Duration.ofHours(1));
        var positions = new LinkedHashMap<String, Long>();
        positions.put(Position.START, 0L);
        Rewrite round = null;

        for (int step = 0; step < 250; step++) {
            positions.put(table.position(), nextId);
            table.advance(Duration.ofMinutes(random.nextInt(60)));
            switch (random.nextInt(20)) {
                case 0 -> table.alter(table.schema().addColumn("added" + step, Type.STRING));
                case 1 -> table.changeOwner();
                case 2, 3 ->
                    table.commit(table.merge(1, 2, rows(table, random.nextInt(40))), table.merge(3, 1, rows(table, 3)));
                case 4, 5, 6, 7 -> {
                    if (round != null) {
                        table.finish(round);
                    }
                    round = round == null ? table.startRewrite() : null;
                }
                default -> table.append(rows(table, 1 + random.nextInt(30)));
            }
            String earlier = new ArrayList<>(positions.keySet()).get(random.nextInt(positions.size()));
            assertThat(idsSince(table, earlier)).as(earlier).isEqualTo(from(positions.get(earlier)));
        }

        assertThat(table.rewrittenRows).isGreaterThan(2 * nextId);
        assertThat(table.stock().table.snapshots()).hasSizeLessThan(30);
        positions.forEach(
                (position, first) -> assertThat(idsSince(table, position)).isEqualTo(from(first)));
    }

    @Test
    void filtersAndCountsApplyToTheNewRows() {
        var table = new TestTable(COLUMNS);
        table.append(rows(table, 50));
        String position = table.position();
        table.append(rows(table, 50));
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(1);
        assertThat(ids(table.scanSince(position, IDS, "id < 52"))).containsExactly(50L, 51L);
        assertThat(table.scanSince(position, new Schema(List.of()), null).stream()
                        .mapToInt(RowBatch::rowCount)
                        .sum())
                .isEqualTo(50);
    }

    @Test
    void newRowsComeInTheReceiptsSchemaThoughNoColumnOfTheirsIsLeft() {
        var table = new TestTable(COLUMNS);
        table.append(rows(table, 50));
        String position = table.position();
        table.append(rows(table, 50));
        table.alter(table.schema().renameColumn("id", "key").addColumn("late", Type.INT));
        table.finish(table.startRewrite());
        assertThat(ids(table.scanSince(position, table.schema().select(List.of("key")), "key >= 0")))
                .isEqualTo(from(50));

        table.alter(table.schema().dropColumn("key").dropColumn("part").addColumn("id", Type.LONG));

        assertThat(table.scanSince(position, table.schema().select(List.of("id")), null).stream()
                        .flatMap(batch -> batch.rows().stream()))
                .hasSize(50)
                .allMatch(row -> row.get("id") == null);
    }

    @Test
    void onlyFilesWithNewRowsAreRead() {
        var table = new TestTable(COLUMNS, "part");
        for (int commit = 0; commit < 8; commit++) {
            table.append(rows(table, 30));
        }
        String position = table.position();
        long first = nextId;
        table.append(rows(table, 1));
        table.store.forgetReads();

        assertThat(idsSince(table, position)).isEqualTo(from(first));
        assertThat(table.store.reads).hasSize(2);

        table.finish(table.startRewrite());
        table.store.forgetReads();

        assertThat(idsSince(table, position)).isEqualTo(from(first));
        assertThat(table.stock().files()).hasSize(3);
        assertThat(table.store.dataReads()).hasSize(1);
    }

    @Test
    void aFileOfSeveralRowGroupsIsCutAtTheRightRow() {
        var table = new TestTable(COLUMNS);
        table.append(rows(table, 600_000));
        table.append(rows(table, 600_000));
        String position = table.position();
        table.append(rows(table, 70_000));
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(1);
        assertThat(idsSince(table, position)).isEqualTo(from(1_200_000));
    }

    @Test
    void aPositionOfAVersionFromFormat1Lasts() {
        var table = new TestTable(COLUMNS);
        table.append(rows(table, 5));
        table.append(rows(table, 5));
        BaseTable base = table.base;
        table.base = new BaseTable(base.metadataKey(), base.manifestListKey(), base.snapshotId(), false, 0, null);
        String position = table.position();
        assertThat(position).startsWith("v1-");
        assertThat(idsSince(table, position)).isEmpty();

        Rewrite begunBeforeTheFirstCommit = table.startRewrite();
        table.append(rows(table, 10));
        table.finish(begunBeforeTheFirstCommit);
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(1);
        assertThat(idsSince(table, position)).isEqualTo(from(10));
    }

    @Test
    void aPositionFromVersionsThatWereLostHidesNoLaterRow() {
        var table = new TestTable(COLUMNS);
        table.append(rows(table, 5));
        String lost = "3" + table.position().substring(1);
        table.base = table.base.skipping(1_000_000);
        assertThatThrownBy(() -> idsSince(table, lost)).hasMessageContaining("later than this receipt");

        table.alter(table.schema().addColumn("added", Type.STRING));
        table.append(rows(table, 5));
        table.append(rows(table, 5));
        table.finish(table.startRewrite());

        assertThat(table.position()).startsWith("1000005-");
        assertThat(idsSince(table, lost)).isEqualTo(from(5));
        assertThat(table.stock().rows()).hasSize(15);
    }

    private RowBatch rows(TestTable table, int count) {
        return Rows.of(Schema.parse(COLUMNS), count, i -> List.of(nextId++, i % 3))
                .project(table.schema());
    }

    private List<Long> from(long first) {
        return LongStream.range(first, nextId).boxed().toList();
    }

    private static List<Long> idsSince(TestTable table, String position) {
        return ids(table.scanSince(position, IDS, null));
    }

    private static List<Long> ids(List<RowBatch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(row -> (Long) batch.get(row, 0)))
                .sorted()
                .toList();
    }
}
