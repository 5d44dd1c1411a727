package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.PackCache;
import io.tidewater.lake.keys.KeyHistory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules K1 to K7, each in the smallest case that shows it. {@link DrawnKeysTest} mixes them. */
class KeysTest {

    private static final Duration KEEP_DELETES = Duration.ofDays(7);

    private TestTable table = keyed(null, false);

    private static TestTable keyed(String version, boolean keepFirst, String... partitionBy) {
        return TestTable.keyed(
                "id long, n long", new PrimaryKey.ByName(List.of("id"), version, keepFirst), List.of(partitionBy));
    }

    @Test
    void aLaterRowHidesAnEarlierOneAndAMarkerHidesBoth() {
        append("1=1", "2=1", "3=1", "3=2");
        append("1=2", "2=2!");

        assertRows("1=2", "3=2");
        assertThat(table.summary())
                .containsEntry("operation", "overwrite")
                .containsEntry("total-delete-files", "2")
                .containsEntry("total-position-deletes", "4");
    }

    @Test
    void rowsOfSeveralPartitionsKeepTheirOrder() {
        table = keyed(null, false, "n");

        append("1=7", "1=8", "1=7");

        assertRows("1=7");
    }

    @Test
    void aFileIsSearchedOnlyIfItsBoundsHoldANewKey() {
        append("1=1", "3=1");
        append("10=1", "12=1");
        append("20=1", "22=1");
        table.changeOwner();
        Merge merge = table.merge(0, 1, rows("3=2", "20=2"));
        table.store.forgetReads();

        table.commit(merge);

        assertThat(table.store.dataReads()).hasSize(2);
        assertRows("1=1", "3=2", "10=1", "12=1", "20=2", "22=1");
    }

    @Test
    void theCachesCountInTheNodesMemoryFromTheirFirstUse() {
        MemoryPool pool = MemoryPool.of(0);
        table.lake.primaryKeys().countCachesIn(pool);
        assertThat(pool.heldBytes()).isZero();

        append("1=1");

        assertThat(pool.heldBytes()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {90_000, 110_000})
    void aRoundIsDueAtOnceWhenAThirdOfALargeTableIsSuperseded(int changed) {
        for (int count : List.of(200_000, changed)) {
            table.append(Rows.of(table.schema(), count, i -> Arrays.<Object>asList((long) i, 0L, null)));
        }

        assertThat(table.base.wantsMaintenance()).isEqualTo(changed > 100_000);
    }

    @Test
    void aWarmCommitReadsNothing() {
        append("1=1", "2=1");
        append("1=2", "3=1");
        table.finish(table.startRewrite());
        table.store.forgetReads();

        append("2=2", "3=2");

        assertThat(table.store.reads).isEmpty();
    }

    @Test
    void keysThatOutgrowTheHeapComeFromTheDiskOrElseFromTheStore() {
        var disk = new MapCache();
        table = TestTable.keyed("id string, n long", new PrimaryKey.ByName(List.of("id"), "n", false), List.of());
        // It holds the keys of a new file, and of two others.
        table.cacheBytes = 520_000;
        table.changeOwner();
        table.lake.primaryKeys().spillTo(() -> disk);
        for (int n : List.of(5, 9, 2, 3, 4, 1)) {
            table.store.forgetReads();
            table.append(Rows.of(table.schema(), 5_000, i -> Arrays.asList("k" + i, n, i == 7 && n == 9)));
            assertThat(table.store.dataReads()).isEmpty();
        }
        assertThat(table.rows("n = 9")).hasSize(4_999);

        assertThat(disk.files).isNotEmpty();
        disk.files.clear();
        table.append(Rows.of(table.schema(), 5_000, i -> Arrays.asList("k" + i, 8, null)));

        assertThat(table.rows()).hasSize(4_999).isEqualTo(table.rows("n = 9"));
    }

    @Test
    void positionsOfAnyNumberAndSpacingInALargeFileReachAStockReader() {
        int rows = 70_000;
        table.append(Rows.of(table.schema(), rows, id -> Arrays.asList(id, 0, null)));
        var deleted = new TreeSet<Integer>();
        var random = new Random(1);
        for (int count : List.of(1, 2, 33, 128, 129, 130, 257, 40_000)) {
            List<Integer> more = Stream.generate(() -> random.nextInt(rows))
                    .filter(deleted::add)
                    .limit(count - deleted.size())
                    .toList();
            table.append(Rows.of(table.schema(), more.size(), i -> Arrays.asList(more.get(i), null, true)));

            assertThat(table.stock().recordsAt(table.base.snapshotId()))
                    .hasSize(rows - count)
                    .noneMatch(row -> deleted.contains(((Long) row.get(0)).intValue()));
        }
    }

    @Test
    void aRowThatIsSupersededDuringARoundStaysSoWhereverTheRoundMovesIt() {
        table.change(new DefinitionChange.SortBy(List.of("id desc")));
        append("1=1", "2=1");
        append("3=1", "4=1");
        Rewrite round = table.startRewrite();

        append("1=2", "2=2!");
        table.finish(round);

        assertRows("1=2", "3=1", "4=1");
        assertThat(table.summary()).containsEntry("operation", "overwrite");
        assertThat(table.base.timeline().sequence())
                .as("a round moves no position")
                .isEqualTo(3);
    }

    @Test
    void aDuplicateDuringARoundDoesNotTakeTheFirstRowWithIt() {
        table = keyed(null, true);
        append("1=1");
        append("2=1");
        Rewrite round = table.startRewrite();

        append("1=2");
        table.finish(round);

        assertRows("1=1", "2=1");
    }

    @Test
    void aMarkerKeepsOlderVersionsOutUntilItExpiresAndThenRaisesTheHorizon() {
        table = keyed("n", false);
        append("1=1", "2=1");
        append("1=5!");
        long stamp = table.base.timeline().sequence();
        table.advance(KEEP_DELETES.minusMinutes(1));
        table.finish(table.startRewrite());
        table.restore();
        append("1=4");
        assertRows("2=1");
        assertThat(horizon()).isZero();

        table.advance(Duration.ofDays(1));
        table.finish(table.startRewrite());
        append("1=3");

        assertRows("1=3", "2=1");
        assertThat(horizon()).isEqualTo(stamp);
    }

    @Test
    void aMarkerOutlivesOneClockThatRunsAhead() {
        append("1=1", "2=1");
        append("1=1!");
        long surely = table.nowMillis;
        table.advance(KEEP_DELETES.multipliedBy(2));

        table.finish(Futures.await(table.lake.rewrite(
                table.definition,
                table.base,
                Lake.Joining.SPARINGLY,
                table.nextPrefix(),
                table.nowMillis,
                surely,
                _ -> Futures.done())));

        assertThat(table.summary()).containsEntry("tidewater.marker-records", "1");
    }

    @Test
    void aFilterErasesSupersededCopiesCountsVisibleRowsAndRaisesTheHorizon() {
        append("1=1", "2=1");
        append("1=2", "3=1");
        long stamp = table.base.timeline().sequence();
        append("4=1");

        assertThat(table.delete("id = 1")).isEqualTo(1);

        assertRows("2=1", "3=1", "4=1");
        assertThat(table.summary()).containsEntry("total-records", "3");
        assertThat(horizon()).isEqualTo(stamp);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSupersededValueThatAFilterNamesLeavesAnIdleTable(boolean roundComesFirst) {
        table = TestTable.keyed("id long, secret string", new PrimaryKey.ByName(List.of("id"), null, false), List.of());
        table.append(Rows.of(table.schema(), 2, id -> Arrays.asList(id, id == 0 ? "hunter2" : "a", null)));
        table.append(Rows.of(table.schema(), 1, id -> Arrays.asList(id, "changed", null)));
        Predicate<byte[]> tells = bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains("hunter2");
        if (roundComesFirst) {
            table.finish(table.startRewrite());
        }

        assertThat(table.delete("secret = 'hunter2'")).isZero();
        assertThat(table.store.objects.values()).anyMatch(tells);
        assertThat(table.base.purgeAtMillis())
                .isLessThanOrEqualTo(table.nowMillis + table.lake.purgeDelay().toMillis());
        table.advance(table.lake.purgeDelay());
        table.finish(table.startRewrite());

        assertThat(table.store.objects.values()).noneMatch(tells);
        assertThat(table.rows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-d0-", ".deletes.parquet"})
    void aDamagedFileIsNamedAndNeverSkipped(String kind) {
        append("1=1", "1=2", "2=1");
        String key = keyWith(kind);
        table.store.objects.get(key)[9] ^= 1;
        table.changeOwner();

        assertThatThrownBy(() -> append("2=2")).hasMessageContaining(key);
        assertThatThrownBy(table::rows).hasMessageContaining(key);
        assertThat(table.lake.audit(table.base.metadataKey()).problems())
                .singleElement()
                .asString()
                .contains(key);
    }

    @Test
    void aRestoreDoesWithoutADataFileWhoseDeleteFileIsLost() {
        append("1=1", "2=1", "3=1");
        append("1=2");
        table.store.objects.remove(keyWith(".deletes.parquet"));

        assertThat(table.restore()).isEqualTo(2);

        assertRows("1=2");
        assertThat(horizon()).isEqualTo(table.base.timeline().sequence());
    }

    @Test
    void theAuditFindsAKeyThatStandsTwice() {
        append("1=1");
        // A commit that takes the table for one without a key resolves nothing.
        TableDefinition keyed = table.definition;
        table.definition = keyed.withPrimaryKey(null);
        append("1=2");

        assertThat(table.lake.audit(table.base.metadataKey()).problems())
                .singleElement()
                .asString()
                .contains("another row stands for the same key");
    }

    @Test
    void icebergsIncrementalScanFailsAndItsTimeTravelWorks() {
        append("1=1");
        long first = table.base.snapshotId();
        append("2=1");
        append("1=2");

        assertThatThrownBy(() -> table.stock()
                        .table
                        .newIncrementalAppendScan()
                        .fromSnapshotExclusive(first)
                        .planFiles())
                .hasMessageContaining("not a parent ancestor");
        assertThat(table.stock().recordsAt(first)).hasSize(1);
    }

    /** Each row is {@code id=n}, and a marker ends in {@code !}. */
    private RowBatch rows(String... rows) {
        return Rows.of(table.schema(), rows.length, i -> {
            String[] parts = rows[i].split("[=!]", -1);
            return Arrays.<Object>asList(Long.valueOf(parts[0]), Long.valueOf(parts[1]), parts.length > 2)
                    .subList(0, table.schema().size());
        });
    }

    private void append(String... rows) {
        table.append(rows(rows));
    }

    private void assertRows(String... expected) {
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(rows(expected)));
        // Iceberg adds its position to a row of a file that has deletes.
        assertThat(table.stock().rows())
                .map(row -> row.replaceFirst(", _pos=\\d+", ""))
                .containsExactlyInAnyOrderElementsOf(table.rows());
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private long horizon() {
        return KeyHistory.in(table.metadata().properties()).horizon();
    }

    private String keyWith(String text) {
        return table.store.objects.keySet().stream()
                .filter(key -> key.contains(text))
                .findAny()
                .orElseThrow();
    }

    private static final class MapCache implements PackCache {
        final Map<String, byte[]> files = new HashMap<>();

        @Override
        public void put(String key, byte[] pack) {
            files.put(key, pack);
        }

        @Override
        public boolean holds(String key) {
            return files.containsKey(key);
        }

        @Override
        public List<String> keys() {
            return List.copyOf(files.keySet());
        }

        @Override
        public boolean wantsSpare(String key, long sizeBytes) {
            return false;
        }

        @Override
        public boolean putSpare(String key, List<byte[]> pieces) {
            return false;
        }

        @Override
        public Optional<byte[]> read(String key, long offset, int length) {
            return Optional.ofNullable(files.get(key)).filter(bytes -> offset == 0 && bytes.length == length);
        }

        @Override
        public void evict(String key) {
            files.remove(key);
        }
    }
}
