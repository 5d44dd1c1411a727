package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Merge;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.TableChange;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTest {
    private final TestTable table = new TestTable("id int not null, price decimal(9,2), weight float");

    @Test
    void aNewTableIsEmptyAndHasNoSnapshot() {
        assertThat(table.base.snapshotId()).isNull();
        assertThat(table.stock().rows()).isEmpty();
        assertThat(table.rows()).isEmpty();
        assertThat(table.lake.keysOf(table.base).join()).containsExactly(table.base.metadataKey());
    }

    @Test
    void aWarmCommitReadsNothing() {
        for (int i = 0; i < 30; i++) {
            table.append(row(i));
        }

        assertThat(table.store.reads).isEmpty();
        assertThat(table.stock().rows()).hasSize(30);
    }

    @Test
    void aTablesFirstCommitReadsNothingEvenOnANewOwner() {
        table.alter(table.schema().addColumn("later", Type.STRING));
        table.changeOwner();

        table.append(row(1).project(table.schema()));

        assertThat(table.store.reads).isEmpty();
        assertThat(table.stock().table.schemas()).hasSize(2);
        assertThat(table.stock().rows()).hasSize(1);
    }

    @Test
    void aColdCommitAsksForBothObjectsAtOnceAndDoesNotBlock() {
        table.append(row(1));
        table.changeOwner();
        table.store.answers = new CompletableFuture<>();

        var commit = table.begin(new TableChange.Append(List.of(table.merge(0, 1, row(2)))));

        assertThat(table.store.reads).containsExactly(table.base.metadataKey(), table.base.manifestListKey());
        assertThat(commit).isNotDone();
        table.store.answers.complete(null);
        table.publish(commit.join());
        assertThat(table.stock().rows()).hasSize(2);
    }

    @Test
    void aVersionThatIsNeverPublishedLeavesNoTrace() {
        var abandoned = new Merge(0, 1, 1, table.encode(row(-1)));
        table.begin(new TableChange.Append(List.of(abandoned))).join();

        table.append(row(1));

        assertThat(table.stock().rows()).isEqualTo(Rows.asText(row(1)));
    }

    @Test
    void theSummaryNamesGenerationsAndKeepsARunningTotal() {
        table.commit(table.merge(0, 2, row(1)));
        table.commit(table.merge(0, 3, row(2)), table.merge(2, 1));

        assertThat(table.stock().table.currentSnapshot().summary())
                .containsEntry("tidewater.generations", "0:3-5,2:1-1")
                .containsEntry("tidewater.total-generations", "0:5,2:1")
                .containsEntry("total-records", "2");
    }

    @Test
    void aGenerationIsNotAddedTwice() {
        Merge merge = table.merge(0, 1, row(1));
        table.commit(merge);

        assertThatThrownBy(() -> table.commit(merge)).hasMessageContaining("generations 1 to 1 of tablet 0");
    }

    @Test
    void historyRunsForwardsWhenTheClockDoesNot() {
        table.append(row(1));
        table.advance(Duration.ofDays(-400));
        table.append(row(2));
        table.append(row(3));

        assertThat(table.stock().table.history())
                .extracting(HistoryEntry::timestampMillis)
                .isSorted()
                .doesNotHaveDuplicates()
                .hasSize(3);
    }

    @Test
    void oldFilesReadInTheNewSchemaBeforeAndAfterCompaction() {
        table.append(row(1));
        Merge encodedBeforeTheChange = table.merge(0, 1, row(2));
        table.alter(table.schema()
                .widen("id", Type.LONG)
                .widen("price", Type.decimal(30, 2))
                .widen("weight", Type.DOUBLE)
                .addColumn("tags", Type.parse("list<string>")));
        table.commit(encodedBeforeTheChange);
        RowBatch wide = Rows.of(table.schema(), 1, _ -> List.of(1L << 40, new BigDecimal("1e20"), 0.1, List.of("a")));
        table.append(wide);
        var expected = Rows.asText(row(1).project(table.schema()), row(2).project(table.schema()), wide);

        // The stock reader plans manifests in parallel, so it returns files in any order.
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(table.rows()).isEqualTo(expected);
        assertThat(table.stock().files(Expressions.equal("id", 2L))).hasSize(1);
        assertThat(table.rows("id = 2 and weight = 0.5 and price < 0 and tags is null"))
                .hasSize(1);
        table.finish(table.startRewrite());
        assertThat(table.stock().files()).hasSize(1);
        assertThat(table.stock().rows()).isEqualTo(expected);
    }

    /** The test table deletes obsolete keys at once, so its store holds exactly the uploads that were never obsolete. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyUploadIsEitherReachableOrObsolete(int seed) {
        var random = new Random(seed);
        var expected = new ArrayList<Integer>();
        Rewrite underWay = null;
        for (int step = 0; step < 70; step++) {
            table.advance(Duration.ofSeconds(seed == 1 ? 1 : random.nextInt(-600, 2400)));
            switch (random.nextInt(10)) {
                case 0 -> table.alter(table.schema().addColumn("added" + step, Type.STRING));
                case 1 -> table.changeOwner();
                case 2, 3 -> {
                    if (underWay != null) {
                        table.finish(underWay);
                    }
                    underWay = table.startRewrite();
                }
                default -> {
                    table.commit(table.merge(random.nextInt(4), 1, row(step).project(table.schema())));
                    expected.add(step);
                }
            }
            assertThat(table.lake.keysOf(table.base).join())
                    .containsExactlyInAnyOrderElementsOf(table.store.objects.keySet());
            assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
        }
        assertThat(table.stock().recordsAt(table.base.snapshotId()))
                .extracting(record -> record.getField("id"))
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private RowBatch row(int id) {
        return Rows.of(table.definition.schemas().getFirst(), 1, _ -> Arrays.asList(id, new BigDecimal("-1.25"), 0.5f));
    }
}
