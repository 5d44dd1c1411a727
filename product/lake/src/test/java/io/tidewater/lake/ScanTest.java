package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.scan.Handover;
import io.tidewater.lake.scan.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class ScanTest {
    private final Random random = new Random(2);

    @Test
    void pruningNeverLosesARowOfAnyType() {
        var table = new TestTable(Rows.PRIMITIVES);
        var written = new ArrayList<RowBatch>();
        for (int file = 0; file < 16; file++) {
            written.add(Rows.edges(table.schema(), 1 + file % 3, random));
            table.append(written.getLast());
        }

        table.schema().fields().forEach(field -> Filters.assertAllAgree(table, RowBatch.concat(written), field));
    }

    @Test
    void onlyFilesThatMayMatchAreRead() {
        var table = tableOfTenFiles();

        assertThat(table.rows("id >= 42 and not id > 47")).hasSize(6);
        assertThat(table.store.dataReads()).hasSize(1);
    }

    @Test
    void aCountWithoutAFilterReadsNoDataAndIncludesUnpublishedFiles() {
        var table = tableOfTenFiles();
        var extra = table.encode(Rows.of(table.schema(), 5, i -> List.of(100 + i, "late")));

        assertThat(table.lake
                        .scan(table.definition, table.base, extra, table.schema(), null)
                        .storedRows())
                .isEqualTo(105);
        assertThat(table.store.dataReads()).isEmpty();
        assertThat(table.count(extra, Filter.parse("id > 97", table.schema()))).isEqualTo(7);
    }

    @Test
    void aScanBeginsAtAnyPositionWithoutReadingTheFilesBeforeIt() {
        var table = tableOfTenFiles();
        var scan = table.lake.scan(
                table.definition, table.base, List.of(), table.schema(), Filter.parse("id != 85", table.schema()));

        assertThat(RowBatch.concat(TestTable.read(scan, 83)).rows())
                .map(row -> ((Number) row.get("id")).intValue())
                .startsWith(83, 84, 86)
                .hasSize(16);
        assertThat(table.store.dataReads()).hasSize(2);
    }

    @Test
    void aLongValueThatADictionaryRepeatsStillComesInSmallBatches() {
        var table = new TestTable("text string");
        String text = "x".repeat(10_000);
        table.append(Rows.of(table.schema(), 3000, _ -> List.of(text)));

        assertThat(table.scan(table.schema(), null)).allMatch(batch -> batch.sizeBytes() < 3 << 20);
    }

    @Test
    void filesThatWereJustMadeAreReadFromMemoryButAuditedInTheStore() {
        var table = tableOfTenFiles();
        table.lake.holdRecentFiles(1 << 20);
        table.append(Rows.of(table.schema(), 5, i -> List.of(100 + i, "late")));

        assertThat(RowBatch.concat(table.scan(table.schema(), null)).rowCount()).isEqualTo(105);
        assertThat(table.store.dataReads()).hasSize(10);

        table.lake.audit(table.base.metadataKey());
        assertThat(Set.copyOf(table.store.dataReads())).hasSize(11);
    }

    /** Its URL would give the column away. */
    @Test
    void aFileWithAFieldThatTheTableLacksIsNotHandedOver() {
        var table = new TestTable("id long, place struct<city string>");
        TableDefinition without = table.definition;
        table.alter(table.schema().addColumn("place.secret", Type.STRING));
        table.append(Rows.of(table.schema(), 5, i -> List.of(i, List.of("Oslo", "hidden"))));

        assertThat(firstPiece(table, table.definition)).isInstanceOf(Piece.Stored.class);
        assertThat(firstPiece(table, without)).isInstanceOf(Piece.Decoded.class);
    }

    private static Piece firstPiece(TestTable table, TableDefinition as) {
        return table.lake
                .scan(as, table.base, List.of(), as.schema().select(List.of("id")), null)
                .from(0, TestTable.plenty(), Handover.of(Handover.Form.WHOLE_FILES))
                .next();
    }

    @Test
    void aFilterMayUseColumnsThatAreNotReturned() {
        var table = tableOfTenFiles();

        assertThat(Rows.asText(table.scan(table.schema().select(List.of("name")), "id = 7")))
                .containsExactly("[name=row 7]");
    }

    @Test
    void aLargeFileIsFetchedOnlyForTheColumnsAndRowGroupsThatAreNeeded() {
        var table = tableOfOneLargeFile(4400);

        assertThat(Rows.asText(table.scan(table.schema().select(List.of("id")), null)))
                .hasSize(4400);
        assertThat(table.store.bytesRead).isLessThan(200_000);

        table.store.forgetReads();
        assertThat(table.rows("id = 4399")).hasSize(1);
        assertThat(table.store.bytesRead).isLessThan(4_000_000);
    }

    @Test
    void aMissingOrDamagedObjectFailsTheScanAndTheAuditByName() {
        var table = new TestTable("id long not null, name string");
        table.append(Rows.of(table.schema(), 10, i -> List.of(i, "row")));

        for (String key : List.copyOf(table.store.objects.keySet())) {
            byte[] intact = table.store.objects.remove(key);
            assertFailsNaming(table, key);
            table.store.objects.put(key, flipped(intact, intact.length / 2));
            assertFailsNaming(table, key);
            table.store.objects.put(key, intact);
        }
        assertThat(table.lake.audit(table.base.metadataKey()).rows()).isEqualTo(10);
    }

    @Test
    void damageToALargeFileIsNoticedThoughItIsReadInRanges() {
        var table = tableOfOneLargeFile(200);
        String key = dataKeyOf(table);
        byte[] intact = table.store.objects.get(key);

        for (int at : new int[] {5, intact.length / 2, intact.length - 100, intact.length - 6, intact.length - 1}) {
            table.store.objects.put(key, flipped(intact, at));
            assertFailsNaming(table, key);
        }
    }

    @Test
    void columnsThatOtherThreadsDecodeStayInStepAndReportDamageOnce() {
        var table = new TestTable("id long not null, payload binary");
        RowBatch written = Rows.of(table.schema(), 30_000, i -> {
            byte[] payload = new byte[100];
            random.nextBytes(payload);
            return List.of((long) i, payload);
        });
        table.append(written);
        table.decodeOn(ForkJoinPool.commonPool());

        assertThat(table.scan(table.schema(), null)).hasSizeGreaterThan(2);
        assertThat(RowBatch.concat(table.scan(table.schema(), null))).isEqualTo(written);

        String key = dataKeyOf(table);
        byte[] intact = table.store.objects.get(key);
        table.store.objects.put(key, flipped(intact, intact.length * 3 / 4));
        assertFailsNaming(table, key);
        assertThatThrownBy(table::rows).message().containsOnlyOnce(key);
    }

    private static String dataKeyOf(TestTable table) {
        return table.store.objects.keySet().stream()
                .filter(name -> name.endsWith(".parquet"))
                .findAny()
                .orElseThrow();
    }

    private static void assertFailsNaming(TestTable table, String key) {
        table.changeOwner();
        assertThatThrownBy(table::rows)
                .hasMessageContaining(key)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
        assertThat(table.lake.audit(table.base.metadataKey()).problems())
                .singleElement()
                .asString()
                .contains(key);
    }

    private static byte[] flipped(byte[] bytes, int at) {
        byte[] damaged = bytes.clone();
        damaged[at] ^= 4;
        return damaged;
    }

    private static TestTable tableOfTenFiles() {
        var table = new TestTable("id long not null, name string");
        for (int first = 0; first < 100; first += 10) {
            int offset = first;
            table.append(Rows.of(table.schema(), 10, i -> List.of(offset + i, "row " + (offset + i))));
        }
        return table;
    }

    private TestTable tableOfOneLargeFile(int rows) {
        var table = new TestTable("id long not null, payload binary");
        table.append(Rows.of(table.schema(), rows, i -> {
            byte[] payload = new byte[8192];
            random.nextBytes(payload);
            return List.of(i, payload);
        }));
        return table;
    }
}
