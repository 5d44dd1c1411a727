package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.port.Expiry;
import io.tidewater.core.port.Lake;
import io.tidewater.lake.history.History;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes and expiry, as rounds of maintenance. */
class ErasingTest {
    private static final Duration MONTH = Duration.ofDays(32);

    private final Random random = new Random(7);
    private final long[] generations = new long[4];
    private TestTable table = new TestTable("id long not null, customer string");
    private long nextId;

    @Test
    void aDeleteSparesLaterRowsThatShareAVersionAndThenAFileWithEarlierOnes() {
        Merge early = merge(0, 10, _ -> "ann");
        Merge earlyElsewhere = merge(1, 10, i -> i < 5 ? "ann" : "bob");
        Erasure delete = delete("customer = 'ann'");
        table.commit(early, merge(0, 10, _ -> "ann"));
        table.commit(earlyElsewhere, merge(1, 10, _ -> "ann"));
        table.finish(table.startRewrite());
        assertThat(table.stock().files()).hasSize(1);

        assertThat(erase(delete)).isEqualTo(15);

        assertThat(table.rows("id < 15")).isEmpty();
        assertThat(table.stock().rows()).hasSize(25).containsExactlyInAnyOrderElementsOf(table.rows());
        assertThat(table.stock().table.currentSnapshot().operation()).isEqualTo("overwrite");
        assertThat(table.lake.audit(table.base.metadataKey())).satisfies(audit -> {
            assertThat(audit.problems()).isEmpty();
            assertThat(audit.erasedRows()).isEqualTo(15);
        });
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "x > 1|2",
                "x != 1|4",
                "not (x < 1)|3",
                "x = 0|2",
                "x = 'NaN'|1",
                "x is null|1",
                "s = 'it''s; drop' or x is null|2",
                "s not in ('a')|1",
                "added = 1|0",
                "added is null|6"
            })
    void aDeleteTakesJustWhatAScanWithItsFilterGives(String where, int matching) {
        table = new TestTable("x double, s string");
        var values = Arrays.asList(null, Double.NaN, -0.0, 0.0, 1.0, Double.POSITIVE_INFINITY);
        for (int i = 0; i < values.size(); i++) {
            var row = Arrays.asList(values.get(i), i == 1 ? "it's; drop" : i == 2 ? "a" : null);
            table.commit(merge(0, Rows.of(table.schema(), 1, _ -> row)));
        }
        table.alter(table.schema().addColumn("added", Type.INT));
        var staying = new ArrayList<>(table.rows());
        table.rows(where).forEach(staying::remove);

        assertThat(erase(delete(where))).isEqualTo(matching);

        assertThat(table.stock().rows()).hasSize(6 - matching).containsExactlyInAnyOrderElementsOf(staying);
    }

    @Test
    void rowsOfEveryTypeThatStayAreUnchanged() {
        table = new TestTable(Rows.EVERYTHING);
        table.commit(merge(0, Rows.edges(table.schema(), 300, random)));
        Field nested = table.schema().fields().getLast();
        List<String> staying = table.rows(nested.name() + " is not null");

        assertThat(erase(delete(nested.name() + " is null"))).isPositive();

        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(staying);
    }

    @Test
    void aLargeDeleteReadsEachFileOnceInBoundedRoundsWhileAppendsAndCompactionGoOn() {
        table = new TestTable("id long not null, customer string", "id");
        table.commit(merge(0, 2500, i -> i % 2 == 0 ? "ann" : "bob"));
        Erasure delete = delete("customer != 'bob'");
        var progress = Erasure.Progress.NOT_BEGUN;
        int rounds = 0;

        for (; !progress.isDone(); rounds++) {
            table.store.forgetReads();
            progress = round(delete, progress);
            assertThat(table.store.dataReads()).hasSizeLessThanOrEqualTo(1024);
            IntStream.range(0, 16).forEach(_ -> table.commit(merge(1, 1, _ -> "ann")));
        }

        assertThat(rounds).as("three that erase, with compaction between").isEqualTo(5);
        assertThat(progress.erasedRows()).isEqualTo(1250);
        assertThat(table.rows("customer = 'ann'")).hasSize(16 * rounds);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void aNewOwnerCarriesOnTheCountAndARepeatChangesNothing() {
        table = new TestTable("id long not null, customer string", "id");
        table.commit(merge(0, 1100, _ -> "ann"));
        Erasure delete = delete("customer = 'ann'");
        assertThat(round(delete, Erasure.Progress.NOT_BEGUN).isDone()).isFalse();
        table.changeOwner();

        assertThat(erase(delete)).isEqualTo(1100);

        var finished = table.base;
        assertThat(erase(delete)).isEqualTo(1100);
        assertThat(erase(new Erasure("another", delete.rows(), delete.rows(), delete.cut())))
                .isZero();
        assertThat(table.base).isEqualTo(finished);
        assertThat(table.stock().table.currentSnapshot().operation()).isEqualTo("delete");
        assertThat(table.stock().rows()).isEmpty();
    }

    @Test
    void filesInSettledManifestsLoseRowsToo() {
        var columns = new StringBuilder("id long not null, customer string");
        IntStream.range(0, 98).forEach(i -> columns.append(", c").append(i).append(" long"));
        table = new TestTable(columns.toString(), "id");
        while (table.store.objects.keySet().stream().noneMatch(key -> key.endsWith(".settled.avro"))) {
            table.commit(merge(0, Rows.of(table.schema(), 500, _ -> {
                var row = new ArrayList<Object>(List.of(nextId++, "ann"));
                random.longs(98).forEach(row::add);
                return row;
            })));
            table.finish(table.startRewrite());
        }

        assertThat(erase(delete("id < 3 or id = " + (nextId - 1)))).isEqualTo(4);

        assertThat(table.rows("id < 5")).hasSize(2);
        assertThat(table.summary()).containsEntry("total-records", Long.toString(nextId - 4));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "40, 0", "0, 1000000", "40, 1000000"})
    void historyLastsItsTimeAndThenNothingReachesTheDeletedRows(int commitsAfterwards, long skippedAfterALoss) {
        table = new TestTable("id long not null, customer string", "customer");
        IntStream.range(0, 30).forEach(_ -> commitAMinuteLater("secret"));
        table.base = table.base.skipping(skippedAfterALoss);
        commitAMinuteLater("bob");
        List<String> secret = table.stock().files().stream()
                .filter(file -> file.partition().get(0, String.class).equals("secret"))
                .map(DataFile::location)
                .toList();
        long before = table.base.snapshotId();
        erase(delete("customer = 'secret'"));
        table.maintain();
        long deletedAt = table.nowMillis;
        table.base = table.base.skipping(skippedAfterALoss);
        IntStream.range(0, commitsAfterwards).forEach(_ -> commitAMinuteLater("bob"));
        assertThat(table.stock().recordsAt(before)).hasSize(31);
        long keep = History.DEFAULT_KEEP.toMillis();
        assertThat(table.base.purgeAtMillis()).isBetween(deletedAt + keep, deletedAt + keep + keep / 8);

        table.nowMillis = table.base.purgeAtMillis();
        table.finish(table.startRewrite());

        assertThat(table.base.purgeAtMillis()).isNull();
        assertThat(table.store.objects.keySet()).noneMatch(key -> secret.contains(table.store.locationOf(key)));
        assertThat(table.store.objects.values()).noneMatch(bytes -> new String(bytes, ISO_8859_1).contains("secret"));
        assertThat(table.icebergKeys()).isEqualTo(table.stock().reachableKeys());
        assertThat(table.stock().table.snapshots())
                .filteredOn(snapshot -> snapshot.operation().equals("append"))
                .as("the appends since, which followers may yet read")
                .hasSize(commitsAfterwards);
        assertThat(table.stock().table.snapshots())
                .extracting(Snapshot::operation)
                .doesNotContain("delete");
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void expiryDropsWholeFilesUnreadBecauseCompactionKeepsAgesApart() {
        table = new TestTable("at timestamptz");
        for (int hour = 0; hour < 60 * 24; hour += 3) {
            table.advance(Duration.ofHours(3));
            table.commit(merge(0, Rows.of(table.schema(), 1, _ -> List.of(now()))));
            while (table.base.wantsMaintenance()) {
                round(null, Erasure.Progress.NOT_BEGUN);
            }
            table.store.forgetReads();
            erase(expiry().erasure());
            assertThat(table.store.dataReads()).isEmpty();
        }

        assertThat(table.rows("at >= '" + now().minus(MONTH) + "'")).hasSize(32 * 8 + 1);
        assertThat(table.rows("at < '" + now().minus(MONTH).minus(MONTH.dividedBy(16)) + "'"))
                .isEmpty();
        assertThat(table.stock().files()).hasSizeLessThan(17 * 4);
    }

    @Test
    void aFileOfManyAgesIsRewrittenOnlyOnceItsOldestRowIsWellPastAndNullsStay() {
        table = new TestTable("at date");
        LocalDate today = LocalDate.ofInstant(now(), ZoneOffset.UTC);
        table.commit(merge(0, Rows.of(table.schema(), 35, i -> Arrays.asList(i == 0 ? null : today.minusDays(i)))));
        assertThat(erase(expiry().erasure())).isZero();

        table.advance(Duration.ofDays(3));
        assertThat(erase(expiry().erasure()))
                .as("days that ended over 32 days ago")
                .isEqualTo(5);

        table.advance(MONTH.multipliedBy(2));
        assertThat(erase(expiry().erasure())).isEqualTo(29);
        assertThat(table.stock().rows()).hasSize(1).isEqualTo(table.rows("at is null"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void positionsOutlastDeletesExpiryAndCompaction(int seed) {
        table = new TestTable("id long not null, at timestamptz", seed == 1 ? "day(at)" : "bucket(" + seed + ", id)");
        var firstIdAfter = new LinkedHashMap<String, Long>();
        for (int step = 0; step < 120; step++) {
            firstIdAfter.put(table.position(), nextId);
            table.advance(Duration.ofHours(random.nextInt(24)));
            table.commit(merge(
                    random.nextInt(4),
                    Rows.of(
                            table.schema(),
                            12,
                            _ -> List.of(nextId++, now().minus(Duration.ofDays(random.nextInt(3)))))));
            long id = random.nextLong(nextId);
            switch (random.nextInt(4)) {
                case 0 -> erase(delete("id between " + id + " and " + (id + 17)));
                case 1 -> erase(expiry().erasure());
                default -> table.maintain();
            }
        }

        assertThat((long) table.rows().size()).isBetween(nextId / 8, 3 * nextId / 4);
        firstIdAfter.forEach(
                (position, first) -> assertThat(Rows.asText(table.scanSince(position, table.schema(), null)))
                        .isEqualTo(table.rows("id >= " + first)));
    }

    @Test
    void theFilesThatADeleteRewroteAreNotOpenedForNewerRows() {
        table.commit(merge(0, 10, i -> i < 5 ? "ann" : "bob"));
        String position = table.position();
        erase(delete("customer = 'ann'"));
        table.store.forgetReads();

        assertThat(table.scanSince(position, table.schema(), null)).isEmpty();
        assertThat(table.store.dataReads()).isEmpty();
    }

    @Test
    void gatheringLeavesNoFileOutsideTheFolderAndTouchesNoneInside() {
        table = new TestTable("id long not null, customer string", "customer");
        // Long partition values fill a manifest with few files, so that some settle.
        IntFunction<String> another = _ -> "x".repeat(10_000) + nextId;
        for (int commit = 0; commit < 40; commit++) {
            table.folder = commit < 25 ? "objects/old/7/" : "objects/new/7/";
            table.commit(merge(0, 20, another));
            table.maintain();
        }
        String position = table.position();
        List<String> rows = table.rows();
        table.store.forgetReads();
        assertThat(table.stock().reachableKeys()).anyMatch(key -> key.endsWith(".settled.avro"));

        assertThat(erase(Erasure.gathering("first"))).isZero();

        assertThat(table.store.dataReads()).hasSize(25 * 20).allMatch(key -> key.startsWith("objects/old/"));
        Table stock = table.stock().table;
        assertThat(table.stock().files()).allMatch(file -> file.location().startsWith(stock.location()));
        assertThat(stock.currentSnapshot().allManifests(stock.io()))
                .allMatch(manifest -> manifest.path().startsWith(stock.location()));
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(table.scanSince(position, table.schema(), null)).isEmpty();
        BaseTable gathered = table.base;
        erase(Erasure.gathering("again"));
        assertThat(table.base).isEqualTo(gathered);
    }

    private Instant now() {
        return Instant.ofEpochMilli(table.nowMillis);
    }

    private Expiry expiry() {
        return table.schema().names().contains("at")
                ? new Expiry(table.schema().field("at"), MONTH.toMillis(), table.nowMillis)
                : null;
    }

    private void commitAMinuteLater(String customer) {
        table.advance(Duration.ofMinutes(1));
        table.commit(merge(0, 1, _ -> customer));
        table.maintain();
    }

    private Merge merge(int tablet, int rows, IntFunction<String> customer) {
        return merge(tablet, Rows.of(table.schema(), rows, i -> List.of(nextId++, customer.apply(i))));
    }

    private Merge merge(int tablet, RowBatch rows) {
        generations[tablet]++;
        return table.merge(tablet, 1, rows);
    }

    /** One that is cut after every merge so far. */
    private Erasure delete(String where) {
        Filter filter = Filter.parse(where, table.schema());
        return new Erasure(
                "delete", filter, filter, Arrays.stream(generations).boxed().toList());
    }

    private long erase(Erasure erasure) {
        var progress = Erasure.Progress.NOT_BEGUN;
        while (!progress.isDone()) {
            progress = round(erasure, progress);
        }
        return progress.erasedRows();
    }

    private Erasure.Progress round(Erasure erasure, Erasure.Progress progress) {
        var task = new Lake.Task(erasure, progress, expiry(), table.nowMillis);
        Lake.Outcome outcome =
                Futures.await(table.lake.rewrite(table.definition, table.base, task, table.nextPrefix()));
        if (outcome instanceof Lake.Rewrite rewrite) {
            table.finish(rewrite);
        }
        return outcome.progress();
    }
}
