package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.maintenance.PreparedRewrite;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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

    @Test
    @ExpectedToFail(value = "No round reads a settled manifest", withExceptions = MultipleFailuresError.class)
    void smallFilesThatAnEarlierReleaseSettledAreJoined() {
        int piled = 40;
        for (int commit = 0; commit < piled; commit++) {
            table.append(Rows.of(table.schema(), 1, _ -> List.of(1, "one")));
            table.finish(withSmallFilesSettled((PreparedRewrite) table.startRewrite()));
        }
        assertThat(table.icebergKeys()).anyMatch(Manifest.Kind.SETTLED::names);
        table.changeOwner();

        for (int commit = 0; commit < 4 * MOST_COMMITS_A_ROUND; commit++) {
            table.append(Rows.of(table.schema(), 1, _ -> List.of(2, "one")));
            table.maintain();
            table.advance(Duration.ofDays(1));
        }

        assertThat(table.rows("id = 1")).hasSize(piled);
        int files = table.stock().files().size();
        assertSoftly(fault -> fault.assertThat(files).isLessThan(piled));
    }

    /** What release 0.2 did with the files for which the working manifest had no room. */
    private static PreparedRewrite withSmallFilesSettled(PreparedRewrite round) {
        return new PreparedRewrite(
                round.schemaId(),
                round.snapshotId(),
                round.stored(),
                round.wasted(),
                round.uploads().stream()
                        .map(each -> new Upload(settled(each.key()), each.bytes()))
                        .toList(),
                round.oldManifests(),
                round.newManifests().stream().map(ManyPartitionsTest::settled).toList(),
                round.removed(),
                round.added(),
                round.replacedKeys(),
                round.history(),
                round.moves(),
                round.more());
    }

    private static Manifest settled(Manifest it) {
        return new Manifest(
                settled(it.path()),
                it.length(),
                it.partitionSpecId(),
                it.sequenceNumber(),
                it.minSequenceNumber(),
                it.snapshotId(),
                it.addedFilesCount(),
                it.existingFilesCount(),
                it.deletedFilesCount(),
                it.addedRowsCount(),
                it.existingRowsCount(),
                it.deletedRowsCount(),
                it.partitions());
    }

    private static String settled(String key) {
        return key.replace(".working.avro", ".settled.avro");
    }
}
