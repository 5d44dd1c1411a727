package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No row stays in a log that gets no more, however it left the shard's memory. Erasure relies on that. */
class IdleLogTest {
    private static final int TABLETS = 4;
    private static final int PACK_SECONDS = 30;

    @AutoClose
    private final Story story =
            new Story(Story.hasty().shards(4).packInterval(Duration.ofSeconds(PACK_SECONDS)), TABLETS);

    @BeforeEach
    void write() {
        for (int tablet = 0; tablet < TABLETS; tablet++) {
            story.writeTo(tablet, 3);
        }
        assertThat(story.cluster.store().objects().entrySet()).anyMatch(IdleLogTest::holdsRows);
    }

    @Test
    void deletedRowsLeaveEveryTabletsLog() {
        story.await(story.client.delete(ORDERS, 0, Long.MAX_VALUE));

        assertLogsEmptyInTime();
    }

    @Test
    void rowsLeaveThatAreMergedBeforeTheyArePacked() {
        story.checkpoint();

        assertLogsEmptyInTime();
    }

    @Test
    void aMergedFilesBoundsLeaveThoughASnapshotWasMadeBeforeItWasPublished() {
        var slow = story.when(Story.uploading(ToyLake.METADATA_SUFFIX), Fate.FAILS);
        var checkpoint = story.client.checkpoint(ORDERS);
        story.pass(2 * PACK_SECONDS);
        slow.lift();
        story.await(checkpoint);

        assertLogsEmptyInTime();
    }

    @Test
    void aDroppedTablesRowsLeaveThoughEveryNodeRestarts() {
        story.await(story.client.drop(ORDERS));
        story.cluster.machines().forEach(machine -> {
            machine.kill();
            machine.start();
        });
        story.pass(10);

        assertLogsEmptyInTime();
    }

    @Test
    void rowsLeaveTheSnapshotsOfASplit() {
        var shard = story.state().shard();
        story.await(story.client.router().call(new Call.SplitShard(shard.start(), shard.name())));
        story.checkpoint();

        assertLogsEmptyInTime();
    }

    @Test
    void refusedRowsLeaveThoughNothingFollowsThemInTheLog() {
        Client.Writer fenced = story.open("job");
        story.checkpoint();
        story.pass(3 * PACK_SECONDS);
        story.await(story.newClient().open(ORDERS, "job"));
        var refused = fenced.append(3);
        story.until(refused::isCompletedExceptionally);

        assertLogsEmptyInTime();
    }

    @Test
    void refusedRowsLeaveThoughSnapshotsHadBeenFailingAndTheNodesThenRestart() {
        Client.Writer fenced = story.open("job");
        story.await(story.newClient().open(ORDERS, "job"));
        var failing = story.when(request -> request.puts() && request.key().contains("/snapshots/"), Fate.FAILS);
        story.checkpoint();
        story.pass(3 * PACK_SECONDS);
        story.until(fenced.append(3)::isCompletedExceptionally);
        story.pass(3 * PACK_SECONDS);
        failing.lift();
        story.until(() -> story.count(Count.SNAPSHOTS) >= TABLETS);
        story.cluster.machines().forEach(machine -> {
            machine.kill();
            machine.start();
        });
        story.pass(10);

        assertLogsEmptyInTime();
    }

    private void assertLogsEmptyInTime() {
        story.pass(2 * PACK_SECONDS);
        assertThat(story.cluster.store().objects().entrySet())
                .filteredOn(IdleLogTest::holdsRows)
                .map(Map.Entry::getKey)
                .isEmpty();

        story.pass(2 * PACK_SECONDS);
        long snapshots = story.count(Count.SNAPSHOTS);
        story.pass(4 * PACK_SECONDS);
        assertThat(story.count(Count.SNAPSHOTS)).isEqualTo(snapshots);
    }

    private static boolean holdsRows(Map.Entry<String, byte[]> object) {
        String key = object.getKey();
        if (key.contains("/log/")) {
            return LogObject.decode(key, object.getValue()).records().stream()
                    .anyMatch(record -> record instanceof LogRecord.Merged
                            || (record instanceof LogRecord.Append append && append.rows() > 0));
        }
        if (!key.contains("/snapshot") || key.endsWith("-elsewhere")) {
            return false;
        }
        var state = new ShardState(Snapshot.decode(key, object.getValue()));
        return state.packReferences().loggedBytes() > 0
                || state.tablets().stream()
                        .anyMatch(tablet -> !tablet.generations().merges().isEmpty());
    }
}
