package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.lake.StockReader.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceTest {
    private final Random random = new Random(4);
    private int nextId;

    @ParameterizedTest
    @ValueSource(ints = {600, 1})
    void nothingGrowsButTheData(int secondsApart) {
        var table = new TestTable("id long not null, part int not null");
        table.keepHistoryFor(Duration.ofSeconds(42L * secondsApart));
        int commits = 2000;
        var metadataBytes = new ArrayList<Integer>();
        var files = new ArrayList<Integer>();
        var objects = new ArrayList<Integer>();
        int rounds = 0;

        for (int commit = 0; commit < commits; commit++) {
            table.advance(Duration.ofSeconds(secondsApart));
            table.append(rows(table, 1 + random.nextInt(20), 1));
            if (table.base.wantsMaintenance()) {
                table.finish(table.startRewrite());
                rounds++;
            }
            metadataBytes.add(table.store.objects.get(table.base.metadataKey()).length
                    + table.store.objects.get(table.base.manifestListKey()).length);
            files.add(Integer.parseInt(table.summary().get("total-data-files")));
            objects.add(table.store.objects.size());
        }

        for (List<Integer> measure : List.of(metadataBytes, files, objects)) {
            assertThat(mean(measure, commits)).isLessThan(2 * mean(measure, 200));
        }
        assertThat(rounds).isBetween(commits / 16, commits / 10);
        assertThat((double) table.rewrittenRows / nextId).isLessThan(Math.log(commits) / Math.log(2));
        assertThat(table.stock().rows()).hasSize(nextId).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"1.5, 4", "NaN, 1"})
    void largeRowGroupsAreCopiedIfTheirFootersBoundThem(double x, int rowGroups) {
        var table = new TestTable(
                "id long, x double, text string, d decimal(30,2), tags list<int>, \"a.b\" struct<n int not null>");
        var written = new ArrayList<RowBatch>();
        for (int rows : new int[] {70_000, 10, 20, 70_000, 70_000}) {
            written.add(Rows.of(
                    table.schema(),
                    rows,
                    row -> Arrays.asList(
                            nextId++,
                            x,
                            "longer than a bound " + row % 7,
                            row % 2 == 0 ? null : "-1.25",
                            List.of(row),
                            List.of(row))));
            table.append(written.getLast());
        }

        table.finish(table.startRewrite());

        StockReader stock = table.stock();
        assertThat(stock.files()).singleElement().satisfies(file -> {
            assertThat(file.splitOffsets()).hasSize(rowGroups);
            assertThat(file.nullValueCounts()).containsEntry(1, 0L);
        });
        assertThat(stock.rows()).isEqualTo(Rows.asText(written)).isEqualTo(table.rows());
        assertThat(stock.rows(Expressions.equal("id", nextId - 1L))).hasSize(1);
        assertThat(stock.files(Expressions.equal("id", (long) nextId))).isEmpty();
        assertThat(stock.files(Expressions.equal("text", "longer than a bound 6")))
                .hasSize(1);
        assertThat(stock.files(Expressions.equal("text", "m"))).isEmpty();
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void rowGroupsOfANarrowerTypeAreNotCopied() {
        var table = new TestTable("n int");
        table.append(Rows.of(table.schema(), 70_000, List::of));
        table.append(Rows.of(table.schema(), 70_000, List::of));
        table.alter(table.schema().widen("n", Type.LONG));

        table.maintain();

        assertThat(table.stock().files().getFirst().splitOffsets()).hasSize(1);
        assertThat(table.stock().rows(Expressions.equal("n", 69_999L))).hasSize(2);
    }

    /** The pages of a required column have no definition levels, and a required struct's fields have one too few. */
    @ParameterizedTest
    @ValueSource(strings = {"n", "s", "s.x", "tags", "tags.element"})
    void rowGroupsOfAFieldThatWasRequiredAreNeitherRewrittenNorCopied(String path) {
        var table =
                new TestTable("n int not null, s struct<x int not null> not null, tags list<int not null> not null");
        table.append(Rows.of(table.schema(), 70_000, n -> List.of(n, List.of(n), List.of(n))));
        table.change(new DefinitionChange.AllowNull(path));
        table.maintain();
        assertThat(table.rewrittenRows).isZero();
        table.append(Rows.of(table.schema(), 70_000, n -> List.of(-n, List.of(-n), List.of(-n))));
        table.append(Rows.edges(table.schema(), 50, random));
        List<String> before = table.rows();

        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(1);
        assertThat(table.stock().rows()).isEqualTo(before).isEqualTo(table.rows());
    }

    @Test
    void appendsDuringARoundAreKeptAndEarlierSnapshotsStayReadable() {
        var table = new TestTable(Rows.EVERYTHING);
        var written = new ArrayList<RowBatch>();
        while (!table.base.wantsMaintenance()) {
            written.add(Rows.edges(table.schema(), 30, random));
            table.append(written.getLast());
        }
        long receipt = table.base.snapshotId();
        Rewrite round = table.startRewrite();
        written.add(Rows.edges(table.schema(), 5, random));
        table.append(written.getLast());

        table.finish(round);

        assertThat(table.base.wantsMaintenance()).isFalse();
        assertThat(table.stock().files()).hasSize(2);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(written));
        assertThat(table.stock().recordsAt(receipt)).hasSize(30 * (written.size() - 1));
    }

    @Test
    void everyEntryNamesTheSnapshotThatAddedOrDeletedItsFile() {
        var table = new TestTable("id long not null, part int not null");
        table.append(rows(table, 5, 1));
        table.append(rows(table, 5, 1));
        Rewrite round = table.startRewrite();
        table.append(rows(table, 1, 1));
        long append = table.base.snapshotId();

        table.finish(round);

        long compaction = table.base.snapshotId();
        assertThat(table.stock().entries())
                .containsExactlyInAnyOrder(
                        new Entry("deleted", compaction, 1, 5),
                        new Entry("deleted", compaction, 2, 5),
                        new Entry("added", append, 3, 1),
                        new Entry("added", compaction, 4, 10));
        table.changeOwner();
        table.append(rows(table, 100, 1));
        assertThat(table.stock()
                        .table
                        .currentSnapshot()
                        .allManifests(table.stock().table.io()))
                .extracting(ManifestFile::deletedFilesCount, ManifestFile::deletedRowsCount)
                .containsExactly(tuple(2, 10L), tuple(0, 0L), tuple(0, 0L));
        long lastAppend = table.base.snapshotId();

        table.finish(table.startRewrite());

        assertThat(table.stock().entries())
                .containsExactlyInAnyOrder(
                        new Entry("existing", append, 3, 1),
                        new Entry("existing", compaction, 4, 10),
                        new Entry("existing", lastAppend, 5, 100));
    }

    @Test
    void aRoundThatAnotherHasOvertakenCannotCommit() {
        var table = new TestTable("id long not null, part int not null");
        table.append(rows(table, 5, 1));
        table.append(rows(table, 5, 1));
        Rewrite slow = table.startRewrite();
        table.finish(table.startRewrite());

        assertThatThrownBy(() -> table.finish(slow)).hasMessageContaining("another rewrite");
    }

    @Test
    void aBacklogIsWorkedOffInBoundedRounds() {
        var table = new TestTable("id long not null, part int not null", "part");
        for (int commit = 0; commit < 16; commit++) {
            table.append(rows(table, 200, 200));
        }

        while (table.base.wantsMaintenance()) {
            table.store.forgetReads();
            table.finish(table.startRewrite());
            assertThat(table.store.dataReads()).hasSizeLessThanOrEqualTo(1024);
        }

        assertThat(table.stock().files()).hasSize(200);
        assertThat(table.rows()).hasSize(nextId).doesNotHaveDuplicates();
    }

    @Test
    void oldPartitionsSettleIntoManifestsThatRoundsNoLongerRead() {
        var table = new TestTable("name string not null", "name");
        for (int commit = 0; commit < 32; commit++) {
            // Long partition values fill a manifest with few files.
            table.append(Rows.of(table.schema(), 20, _ -> List.of("x".repeat(10_000) + nextId++)));
            table.maintain();
        }
        table.store.forgetReads();

        table.finish(table.startRewrite());

        assertThat(table.stock().reachableKeys())
                .isEqualTo(table.icebergKeys())
                .anyMatch(key -> key.endsWith(".shelf.avro"));
        assertThat(table.store.reads).noneMatch(key -> key.endsWith(".shelf.avro"));
        assertThat(table.rows()).hasSize(nextId);
    }

    private RowBatch rows(TestTable table, int count, int partitions) {
        return Rows.of(table.schema(), count, i -> List.of(nextId++, i % partitions));
    }

    /** Over several cycles of maintenance, so that like is compared with like. */
    private static double mean(List<Integer> measure, int until) {
        return measure.subList(until - 64, until).stream()
                .mapToInt(value -> value)
                .average()
                .orElseThrow();
    }
}
