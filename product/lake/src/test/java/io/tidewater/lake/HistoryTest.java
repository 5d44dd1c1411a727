package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

        assertThat(snapshots().getFirst().parentId()).isNotNull();
        assertThat(snapshots().getFirst().operation()).isEqualTo("overwrite");
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
        assertThat(table.lake.keysOf(table.base).join())
                .containsExactlyInAnyOrderElementsOf(table.store.objects.keySet());
        assertThat(table.stock().rows()).hasSize(commits);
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

        assertThat(snapshots().getFirst().operation()).isEqualTo("overwrite");
        assertThat(table.stock().rows()).hasSize(commits);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).anyMatch(problem -> problem.contains(lost));
    }

    private void commitFor(Duration time, Duration interval) {
        for (long left = time.dividedBy(interval); left > 0; left--) {
            table.advance(interval);
            int id = commits++;
            table.append(Rows.of(table.schema(), 1, _ -> List.of(id)));
            table.maintain();
        }
    }

    private List<Snapshot> snapshots() {
        var all = new ArrayList<Snapshot>();
        table.stock().table.snapshots().forEach(all::add);
        return all;
    }
}
