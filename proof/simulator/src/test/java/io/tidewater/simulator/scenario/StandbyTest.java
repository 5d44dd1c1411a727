package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.reading;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Generation;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a shard's standby has read before its owner dies. */
class StandbyTest {
    @AutoClose
    final Story story = new Story();

    @BeforeEach
    void packSomeRows() {
        story.write(5);
        story.write(5);
        story.pass(15);
    }

    @Test
    void theStandbyMergesWithoutReadingASnapshotOrAPack() {
        assertThat(story.count(Count.PACKS_MIRRORED)).isPositive();
        var reads = story.hold(reading(Keys.snapshotsOf(story.state().shard())).or(reading(".pack")));
        story.restartOwner();
        story.checkpoint();
        assertThat(reads.hits()).isZero();
        reads.lift();
        assertThat(story.rowsInBase()).isEqualTo(10);
    }

    @Test
    void aPackThatIsMergedAtOnceIsNotCopied() {
        long copied = story.count(Count.PACKS_MIRRORED);
        int packs = story.state().packReferences().packs().size();

        story.write(5);
        story.until(() -> story.state().packReferences().packs().size() > packs);
        story.pass(1);
        story.checkpoint();
        story.pass(10);

        assertThat(story.count(Count.PACKS_MIRRORED)).isEqualTo(copied);
    }

    @Test
    void aSnapshotHoldsNoRowsEvenIfSomeAreLoggedWhileItsPackIsStored() {
        Client.Writer writer = story.open("job");
        var packs = story.hold(Story.uploading(".pack"));
        var snapshots = new ArrayList<Snapshot>();
        story.when(
                request -> request.puts()
                        && request.key()
                                .startsWith(Keys.snapshotsOf(story.state().shard()))
                        && snapshots.add(Snapshot.decode(request.key(), request.bytes())),
                Fate.SUCCEEDS);

        story.await(writer.append(5));
        story.untilHit(packs);
        story.await(writer.append(5));
        packs.lift();
        story.pass(2);

        assertThat(snapshots)
                .flatMap(saved -> new ShardState(saved)
                        .named(Story.ORDERS, 0)
                        .generations()
                        .unmerged())
                .flatMap(Generation::logged)
                .isNotEmpty()
                .allMatch(Generation.LoggedRows::leftOut);
    }

    @Test
    void aStandbyThatHasFallenBehindTheTrimmingLosesNothing() {
        Machine old = story.owner();
        var reads = story.hold(
                sentBy(old).negate().and(reading(Keys.logOf(story.state().shard()))));
        story.write(5);
        story.cleanUp();
        story.write(5);
        assertThat(reads.hits()).isPositive();
        old.kill();
        reads.lift();
        story.awaitOwnerOtherThan(old);
        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(21);
    }

    @Test
    void rowsThatALateOwnerTakesAfterItsLogWasReadAreKept() {
        Client.Writer writer = story.open("job");
        Machine old = story.owner();
        story.confine(story.client, old);
        story.estrange(old);
        story.world.runFor(Duration.ofMillis(700));
        story.await(writer.append(5));
        story.awaitOwnerOtherThan(old);
        story.cluster.heal();
        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(15);
    }

    @Test
    void aNodeThatIsNeitherOwnerNorStandbyAnyMoreEvictsTheShardsPacks() {
        String pack = story.state().packReferences().packs().getFirst().key();
        Machine old = story.freezeOwner();
        assertThat(old.disk().holds(pack)).isTrue();

        // A node that cannot reach the store is nobody's standby.
        story.when(sentBy(old), Fate.FAILS);
        old.wake();
        story.pass(60);

        assertThat(story.state().packReferences().packs().getFirst().key()).isEqualTo(pack);
        assertThat(story.owner()).isNotEqualTo(old);
        assertThat(old.disk().holds(pack)).isFalse();
    }
}
