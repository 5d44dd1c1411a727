package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PyIceberg and Polars read every bound as the column's present type. */
class WidenedBoundsTest {
    private final TestTable table = new TestTable("n int, d decimal(9,2)", "truncate(10, n)");

    @Test
    void maintenanceListsEveryFileAgainAndThenRests() {
        // The lowest integer goes under a second spec, which takes a round of its own.
        for (int n : List.of(5, 25, Integer.MIN_VALUE)) {
            append(n);
        }
        List<String> rows = table.rows();

        widen();
        table.maintain();

        assertThat(table.stock().files()).hasSize(3).allSatisfy(file -> {
            assertThat(file.lowerBounds().get(1).remaining()).isEqualTo(Long.BYTES);
            assertThat(file.lowerBounds()).containsKey(2);
        });
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "N31: the versions between a widening and its round keep the old bounds",
            withExceptions = AssertionError.class)
    void theVersionThatWidensADecimalHasItsBounds() {
        append(5);

        widen();

        assertThat(table.stock().files().getFirst().lowerBounds()).containsKey(2);
    }

    private void append(int n) {
        table.append(Rows.of(table.schema(), 1, _ -> List.of(n, new BigDecimal("-1.50"))));
    }

    private void widen() {
        table.alter(table.schema().widen("n", Type.parse("long")).widen("d", Type.parse("decimal(38,2)")));
    }
}
