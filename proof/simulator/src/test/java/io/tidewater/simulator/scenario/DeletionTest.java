package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest.Verb;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clean-up that is given every reason to take a live object for garbage. */
class DeletionTest {
    @AutoClose
    final Story story = new Story();

    @ParameterizedTest
    @EnumSource(names = {"GET", "LIST"})
    void sweepWithAnIncompleteViewDeletesNothingLive(Verb failing) {
        story.write(5);
        story.checkpoint();
        story.write(5);
        var version = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        story.client.checkpoint(ORDERS);
        story.untilHit(version);
        story.cluster.store().setWeather(new SimulatedStore.Weather(20, 0, List.of(), 1));
        int[] looks = {0};
        var failures = story.when(
                request -> request.verb() == failing
                        && (request.key().startsWith(Keys.UPLOADS)
                                || request.key().startsWith("trash/"))
                        && looks[0]++ > 0,
                Fate.FAILS);
        version.stopMatching();

        story.restartOwner();
        story.pass(100);
        assertThat(failures.hits()).isPositive();
        failures.lift();
        story.checkpoint();
        story.cleanUp();

        assertThat(story.count(Count.DELETED_ORPHANS)).isPositive();
        assertThat(story.rowsInBase()).isEqualTo(10);
    }

    @Test
    void oneSweepEmptiesAllTheTrashThatIsDueHoweverManyShardsFiledIt() {
        try (var slow = new Story(Story.hasty().sweepInterval(Duration.ofSeconds(20)), 1)) {
            for (int list = 0; list < 1000; list++) {
                slow.cluster
                        .store()
                        .direct()
                        .put(
                                Keys.trash(slow.state().shard(), 0, 0, list),
                                Envelope.TRASH.write(new TrashList(List.of())));
            }

            slow.pass(25);

            assertThat(slow.cluster.store().objects().keySet()).noneMatch(key -> key.startsWith(Keys.TRASH));
        }
    }

    @Test
    void schemaChangeWhoseTableIsDroppedAndDeletedMeanwhileIsToldSo() {
        String version = story.tablet(0).home().base().metadataKey();
        var reads = story.hold(
                request -> request.verb() == Verb.GET && request.key().equals(version));
        var change = story.client.addColumn(ORDERS);
        story.untilHit(reads);
        reads.stopMatching();
        // The change's retries wait, but the drop's own read of the version passes.
        int[] later = {0};
        var retries = story.hold(
                request -> request.verb() == Verb.GET && request.key().equals(version) && later[0]++ > 0);

        story.await(story.newClient().drop(ORDERS));
        story.until(() -> !story.cluster.store().objects().containsKey(version));
        retries.lift();
        reads.lift();
        story.until(change::isDone);

        assertThat(TidewaterException.from(change.exceptionNow()).code()).isEqualTo(ErrorCode.NO_SUCH_TABLE);
    }

    @Test
    void mergeStalledFarPastRetentionUnderSkewedClocksCommitsWithAllItsFiles() {
        story.write(20);
        var secondFile = story.hold(uploading("1" + ToyLake.DATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(secondFile);

        for (int days : List.of(7, -7, 30)) {
            for (Machine machine : story.cluster.machines()) {
                machine.setClockError(Duration.ofDays(days));
            }
            story.write(1);
            story.pass(7);
        }
        secondFile.lift();

        assertThat(story.await(checkpoint).published()).containsExactly(1L);
        assertThat(story.rows()).isEqualTo(23);
    }

    @Test
    void receiptStaysReadableAfterItsFilesAreRewritten() {
        try (var patient = new Story(Story.hasty().retention(Duration.ofMinutes(1)), 1)) {
            patient.write(5);
            patient.checkpoint();
            List<String> reached = List.copyOf(patient.cluster.store().objects().keySet()).stream()
                    .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                    .toList();
            for (int merges = 0; merges < 4; merges++) {
                patient.write(1);
                patient.checkpoint();
            }
            patient.until(() -> patient.count(Count.REWRITES) > 0);

            assertThat(patient.cluster.store().objects()).containsKey(reached.getFirst());
            patient.cleanUp();
            assertThat(patient.cluster.store().objects()).doesNotContainKey(reached.getFirst());
        }
    }

    @Test
    void droppedTableLeavesNoObjectAndItsTicketFailsOnTheNextTableOfTheName() {
        story.write(5);
        story.checkpoint();
        story.write(5);
        var ticket = story.await(story.client.seal(ORDERS));

        story.await(story.client.drop(ORDERS));
        story.until(
                () -> story.cluster.store().objects().keySet().stream().noneMatch(key -> key.startsWith(Keys.UPLOADS)));
        story.await(story.client.createTable(ORDERS, 1));
        var resumed = story.client.finish(ticket);
        story.until(resumed::isDone);

        assertThat(resumed.exceptionNow()).hasMessageContaining("no table");
        assertThat(story.rows()).isZero();
    }

    @Test
    void theNextOwnerOfAnIdleShardFinishesATrimThatWasCutShort() {
        ShardId shard = story.state().shard();
        var trim = story.when(
                Story.sentBy(story.owner())
                        .and(request ->
                                request.verb() == Verb.DELETE && request.key().startsWith(Keys.logOf(shard))),
                Fate.FAILS);
        story.write(5);
        story.untilHit(trim);
        long snapshot =
                story.cluster.auditors().history().newestSnapshotOf(shard).orElseThrow();

        story.restartOwner();
        story.pass(10);

        assertThat(story.cluster
                        .store()
                        .objects()
                        .subMap(Keys.logOf(shard), Keys.log(shard, snapshot))
                        .keySet())
                .map(Keys::numberIn)
                .isSubsetOf(story.state().snapshot().fences());
    }
}
