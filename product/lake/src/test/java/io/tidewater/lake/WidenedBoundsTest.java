package io.tidewater.lake;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.core.port.TableChange;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** PyIceberg and Polars read every bound as the column's present type. */
class WidenedBoundsTest {
    private final TestTable table = new TestTable("n int, d decimal(9,2)", "truncate(10, n)");

    @Test
    void theVersionThatWidensAColumnHasItsBounds() {
        // The lowest integer goes under a second spec.
        for (int n : List.of(5, 25, Integer.MIN_VALUE)) {
            append(n);
        }
        List<String> rows = table.rows();
        List<StockReader.Entry> entries = table.stock().entries();

        widen();

        assertWide(3);
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(table.stock().entries())
                .extracting(StockReader.Entry::snapshotId)
                .containsExactlyInAnyOrderElementsOf(
                        entries.stream().map(StockReader.Entry::snapshotId).toList());
        table.maintain();
        assertWide(3);
    }

    @Test
    void aRoundThatAWideningOvertakesLeavesNothingBehind() {
        append(5);
        append(6);
        Rewrite round = table.startRewrite();
        widen();

        table.finish(round);

        assertWide(2);
        table.maintain();
        assertWide(1);
        assertThat(table.rows()).hasSize(2);
    }

    @Test
    void boundsForManyDecimalsGoIntoManifestsOfOrdinarySize() {
        var wide = new TestTable("n int", "n");
        wide.append(Rows.of(wide.schema(), 400, List::of));
        wide.alter(Schema.parse("n int"
                + IntStream.range(0, 2500)
                        .mapToObj(i -> ", d" + i + " decimal(38,2)")
                        .collect(joining())));

        wide.finish(wide.startRewrite());

        assertThat(wide.store.objects.values()).map(bytes -> bytes.length).allMatch(length -> length < 5 << 20);
        wide.maintain();
        assertThat(wide.store.objects.values()).map(bytes -> bytes.length).allMatch(length -> length < 5 << 20);
        assertThat(wide.count(List.of(), null)).isEqualTo(400);
        assertThat(wide.lake.audit(wide.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void manyWideningsAtOnceTakeTurns() {
        var wide = new TestTable(
                "n int"
                        + IntStream.range(0, 200)
                                .mapToObj(i -> ", d" + i + " decimal(9,2)")
                                .collect(joining()),
                "n");
        wide.append(Rows.of(
                wide.schema(),
                100,
                n -> Stream.concat(
                                Stream.of((Object) n),
                                Stream.generate(() -> (Object) BigDecimal.ONE.setScale(2))
                                        .limit(200))
                        .toList()));
        var widened = new TableChange.Alter(
                wide.definition, wide.definition.withSchema(wide.schema().widen("n", Type.parse("long"))));
        var uploading = new ArrayDeque<CompletableFuture<Void>>();
        Sink slowStore = _ -> {
            uploading.add(new CompletableFuture<>());
            return uploading.getLast();
        };

        var alters = IntStream.range(0, 200)
                .mapToObj(_ -> wide.lake.commit(
                        wide.definition, wide.base, widened, wide.nextPrefix(), wide.nowMillis, slowStore))
                .toList();

        assertThat(uploading).hasSizeBetween(2, 100);
        while (!uploading.isEmpty()) {
            uploading.remove().complete(null);
        }
        assertThat(alters).allMatch(alter -> alter.state() == Future.State.SUCCESS);
    }

    private void assertWide(int files) {
        assertThat(table.stock().files()).hasSize(files).allSatisfy(file -> {
            assertThat(file.lowerBounds().get(1).remaining()).isEqualTo(Long.BYTES);
            assertThat(file.lowerBounds()).containsKey(2);
        });
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private void append(int n) {
        table.append(Rows.of(table.schema(), 1, _ -> List.of(n, new BigDecimal("-1.50"))));
    }

    private void widen() {
        table.alter(table.schema().widen("n", Type.parse("long")).widen("d", Type.parse("decimal(38,2)")));
    }
}
