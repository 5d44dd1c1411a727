package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Long partition values fill a manifest at about 60 files, as 100 columns do at 900, and far more cheaply. */
class ManyPartitionsTest {
    private static final int TENANTS = 80;
    private static final int ROWS_A_COMMIT = 6;
    private static final int MOST_COMMITS_A_ROUND = 16;

    private final TestTable table = new TestTable("id int, tenant string", "tenant");
    private final Random random = new Random(1);
    private final String padding =
            random.longs(4000).mapToObj(HexFormat.of()::toHexDigits).collect(Collectors.joining());

    @Test
    void smallFilesStayLogarithmicThoughNoManifestCanListThemAll() {
        table.keepHistoryFor(Duration.ofMinutes(1));
        var rowsOf = new HashMap<Integer, Integer>();

        for (int commit = 1; commit <= 180; commit++) {
            int[] tenants =
                    random.ints(0, TENANTS).distinct().limit(ROWS_A_COMMIT).toArray();
            Arrays.stream(tenants).forEach(tenant -> rowsOf.merge(tenant, 1, Integer::sum));
            table.append(Rows.of(table.schema(), tenants.length, row -> List.of(tenants[row], tenants[row] + padding)));
            table.maintain();
            table.advance(Duration.ofMinutes(10));
        }

        int logarithms = rowsOf.values().stream()
                .mapToInt(rows -> Integer.SIZE - Integer.numberOfLeadingZeros(rows))
                .sum();
        assertThat(table.stock().files().size()).isLessThan(logarithms + MOST_COMMITS_A_ROUND * ROWS_A_COMMIT);
        assertThat(table.rows("id = 7")).hasSize(rowsOf.get(7));
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }
}
