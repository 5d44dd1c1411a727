package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.lake.history.History;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.object.LakeStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.ChangelogScanTask;
import org.apache.iceberg.IncrementalAppendScan;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a consumer finds through the catalog, as Iceberg's own library reads it. */
class HistoryTest {
    private final TestTable table = new TestTable("id int not null");
    private int commits;

    @ParameterizedTest
    @ValueSource(ints = {60, 600, 3600})
    void aConsumerThatIsAwayForSixHoursGetsEveryRowSinceOnce(int secondsApart) {
        Duration interval = Duration.ofSeconds(secondsApart);
        commitFor(Duration.ofHours(3), interval);
        table.advance(Duration.ofDays(2));
        long stoppedAt = table.base.snapshotId();
        int seen = commits;

        commitFor(Duration.ofHours(6), interval);
        table.changeOwner();

        assertThat(table.stock().table.snapshot(stoppedAt).operation()).isNotEqualTo("overwrite");
        assertThat(table.stock().appendedAfter(stoppedAt))
                .extracting(record -> (Integer) record.getField("id"))
                .hasSize(commits - seen)
                .doesNotHaveDuplicates()
                .allMatch(id -> id >= seen);
    }

    @Test
    void theMetadataFileStaysSmallHoweverManySnapshotsAreKept() {
        int largest = 0;
        for (int minute = 0; minute < 10; minute++) {
            commitFor(Duration.ofMinutes(1), Duration.ofSeconds(1));
            largest = Math.max(largest, table.store.objects.get(table.base.metadataKey()).length);
        }

        assertThat(snapshots()).hasSizeGreaterThan(600);
        assertThat(snapshots().getFirst().operation()).isEqualTo("append");
        assertThat(largest).isLessThan(16_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20, 1440})
    void oldSnapshotsExpireWithTheirFilesAndNoStreamCanStartAtTheOldestLeft(int minutesApart) {
        Duration interval = Duration.ofMinutes(minutesApart);
        commitFor(History.DEFAULT_KEEP.multipliedBy(2).plus(interval.multipliedBy(30)), interval);

        assertThat(snapshots().getFirst().sequenceNumber()).isGreaterThan(1);
        assertThat(snapshots().getFirst().operation()).isEqualTo("overwrite");
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
        assertThat(table.lake.keysOf(table.base).join())
                .containsExactlyInAnyOrderElementsOf(table.store.objects.keySet());
        assertThat(table.stock().rows()).hasSize(commits);
    }

    @Test
    void theRoundsOfAQuietTableLeaveItsMetadataFileAndExpireOnlyAfterTheNextAppend() {
        commitOne();
        long stoppedAt = table.base.snapshotId();
        for (int round = 0; round < 60; round++) {
            table.advance(Duration.ofHours(1));
            table.finish(table.startRewrite());
        }
        var stored = Metadata.parse(table.base.metadataKey(), table.store.objects.get(table.base.metadataKey()));
        assertThat(stored.snapshots()).hasSizeLessThan(12);
        assertThat(snapshots()).hasSize(61);

        commitFor(Duration.ofHours(6), Duration.ofMinutes(10));
        assertThat(table.stock().appendedAfter(stoppedAt)).hasSize(commits - 1);

        commitFor(Duration.ofHours(4), Duration.ofMinutes(10));
        assertThat(table.stock().table.snapshot(stoppedAt)).isNull();
        assertThat(table.lake.keysOf(table.base).join())
                .containsExactlyInAnyOrderElementsOf(table.store.objects.keySet());
    }

    @Test
    void aLostSegmentShortensTheHistoryAndIsNamedByTheAudit() {
        commitFor(Duration.ofMinutes(1), Duration.ofSeconds(1));
        String lost = table.store.objects.keySet().stream()
                .filter(key -> key.endsWith(".history.json"))
                .findFirst()
                .orElseThrow();
        table.store.objects.remove(lost);
        table.changeOwner();

        assertThatThrownBy(table::served)
                .as("the version may only have expired")
                .hasMessageContaining(lost);
        table.lost = Set.of(lost);
        assertThat(snapshots().getFirst().operation()).isEqualTo("overwrite");
        assertThat(table.stock().rows()).hasSize(commits);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).anyMatch(problem -> problem.contains(lost));
    }

    @Test
    void anIncrementalScanFromAnyCommitGivesEveryLaterRowOrFails() {
        var ids = new ArrayList<Long>();
        for (int day = 0; day < 8; day++) {
            table.advance(Duration.ofDays(1));
            commitOne();
            ids.add(table.base.snapshotId());
            table.maintain();
            for (int from = 0; from < day; from++) {
                long id = ids.get(from);
                var after = table.stock().table.newIncrementalAppendScan();
                assertGivesOrFails(() -> after.fromSnapshotExclusive(id), day - from);
                assertGivesOrFails(() -> after.fromSnapshotInclusive(id), day - from + 1);
            }
        }
        assertThat(table.stock().table.snapshot(ids.getFirst())).isNull();
    }

    @Test
    void aChangelogGivesEveryCommitThatIsServed() {
        commitFor(Duration.ofDays(8), Duration.ofDays(1));

        assertThat(table.stock().table.newIncrementalChangelogScan().planFiles())
                .map(ChangelogScanTask::commitSnapshotId)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(snapshots().stream()
                        .filter(each -> each.operation().equals("append"))
                        .map(Snapshot::snapshotId)
                        .toList());
    }

    private static void assertGivesOrFails(Supplier<IncrementalAppendScan> scan, int files) {
        try {
            assertThat(scan.get().planFiles()).hasSize(files);
        } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageMatching(".*(not a parent ancestor|Cannot find the starting snapshot).*");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60, 1440})
    void theLastAppendBeforeAQuietSpellOutlivesTheNextCommit(int minutesApart) {
        for (int spell = 0; spell < 6; spell++) {
            do {
                table.advance(Duration.ofMinutes(minutesApart));
                commitOne();
            } while (!table.base.wantsMaintenance());
            long stoppedAt = table.base.snapshotId();
            table.maintain();

            table.advance(Duration.ofDays(1));
            commitOne();
            table.finish(table.startRewrite());

            assertThat(snapshots())
                    .filteredOn(snapshot -> snapshot.snapshotId() == stoppedAt)
                    .extracting(Snapshot::operation)
                    .containsExactly("append");
        }
    }

    @Test
    @ExpectedToFail(
            value = "K30: a new stream cannot start once history has expired",
            withExceptions = MultipleFailuresError.class)
    void theAppendsThatAreServedAddEveryRow() {
        commitFor(Duration.ofDays(8), Duration.ofDays(1));

        assertSoftly(fault -> fault.assertThat(snapshots())
                .filteredOn(each -> each.operation().equals("append"))
                .hasSize(commits));
    }

    @Test
    @ExpectedToFail(
            value = "K30: the cap on snapshots cuts the history short",
            withExceptions = MultipleFailuresError.class)
    void noSegmentExpiresBeforeItsTimeHoweverManySnapshotsFollow() {
        commitFor(Duration.ofMinutes(1), Duration.ofSeconds(1));
        var stored = Metadata.parse(table.base.metadataKey(), table.store.objects.get(table.base.metadataKey()));
        String oldest = stored.properties().get("tidewater.history").split(",", -1)[0];
        String listed = oldest + ",later:40000:" + table.nowMillis;
        var history = new History(new LakeStore(table.store), History.DEFAULT_KEEP, Runnable::run);

        var change =
                history.tidy(stored.with("", Map.of("tidewater.history", listed)), table.nextPrefix(), table.nowMillis);

        assertSoftly(fault -> fault.assertThat(change.join().properties().get("tidewater.history"))
                .startsWith(oldest));
    }

    @Test
    @ExpectedToFail(
            value = "Older snapshots are in segments, which only the catalog reads",
            withExceptions = MultipleFailuresError.class)
    void theStoredMetadataFileListsEverySnapshotThatTheCatalogDoes() {
        commitFor(Duration.ofMinutes(1), Duration.ofSeconds(1));
        String stored = new String(table.store.objects.get(table.base.metadataKey()), UTF_8);
        int listed = TableMetadataParser.fromJson(stored).snapshots().size();

        assertSoftly(fault -> fault.assertThat(snapshots()).hasSize(listed));
    }

    @Test
    void aHistoryThatDoesNotFitALoadStartsLaterWithAnOverwriteThatStandsForTheRest() {
        commitFor(Duration.ofHours(3), Duration.ofSeconds(20));
        int wholeBytes = table.served().length;
        assertThat(table.served(false, wholeBytes)).isEqualTo(table.served());

        for (int most : List.of(wholeBytes - 1, wholeBytes / 2, wholeBytes / 4)) {
            byte[] json = table.served(false, most);
            TableMetadata served = TableMetadataParser.fromJson(new String(json, UTF_8));
            assertThat(json.length).isBetween(most - wholeBytes / 3, most);
            assertThat(served.snapshots().getFirst().operation()).isEqualTo("overwrite");
            assertThat(new StockReader(table.store, table.base.metadataKey(), json).rows())
                    .hasSize(commits);
            // A reader that loads the other snapshots later finds those that its log has named.
            assertThat(new String(table.served(true, most), UTF_8).split("timestamp-ms", -1))
                    .hasSize(served.snapshots().size() + 2);
        }
        assertThat(new StockReader(table.store, table.base.metadataKey(), table.served(false, 0)).rows())
                .hasSize(commits);
    }

    private void commitOne() {
        int id = commits++;
        table.append(Rows.of(table.schema(), 1, _ -> List.of(id)));
    }

    private void commitFor(Duration time, Duration interval) {
        for (long left = time.dividedBy(interval); left > 0; left--) {
            table.advance(interval);
            commitOne();
            table.maintain();
        }
    }

    private List<Snapshot> snapshots() {
        var all = new ArrayList<Snapshot>();
        table.stock().table.snapshots().forEach(all::add);
        return all;
    }
}
