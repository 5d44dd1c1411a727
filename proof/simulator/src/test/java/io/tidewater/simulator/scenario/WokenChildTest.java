package io.tidewater.simulator.scenario;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.store.Bucket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * A node sleeps through a restore that undoes a split, and wakes before {@code accept-loss}, cut off from the parent's
 * bucket. The stories are not closed, since the final checks know nothing of restores.
 */
class WokenChildTest {
    private static final ShardId PARENT = ShardId.parse("001", 2);
    private static final ShardId CHILD = PARENT.children().getLast();
    private static final int PARENTS_BUCKET = 1;
    private static final TableName TABLE = IntStream.range(0, 100)
            .mapToObj(i -> new TableName("shop", "table" + i))
            .filter(name -> CHILD.contains(HashSpace.positionOf(name, 0)))
            .findFirst()
            .orElseThrow();

    private final Story story = new Story(Story.hasty().shards(2), 1);
    private final Machine node = story.cluster.machines().getFirst();
    private Map<String, byte[]> backup = Map.of();

    @BeforeEach
    void backUpBeforeTheSplit() {
        story.await(story.client.createTable(TABLE, 1));
        story.peersOf(node).forEach(peer -> story.await(peer.stop()));
        story.pass(5);
        backup = Map.copyOf(story.cluster.store().objects());
    }

    @Test
    @ExpectedToFail(
            value = "an ancestor that does not answer is passed over",
            withExceptions = MultipleFailuresError.class)
    void aChildWhoseFirstSnapshotLandsAfterTheRestoreTakesNoRow() {
        var snapshot = holdSnapshots();
        split();

        assertTakesNoRowAfterPauseAt(snapshot, Fate.FAILS);
    }

    private Rule<?, ?> holdSnapshots() {
        return story.hold(request -> request.puts() && request.key().startsWith(Keys.snapshotsOf(CHILD)));
    }

    private CompletableFuture<?> split() {
        return story.client.router().call(new Call.SplitShard(PARENT.start(), PARENT.name()));
    }

    private CompletableFuture<?> write() {
        var client = story.newClient();
        return client.open(TABLE, client.host().name()).thenCompose(writer -> writer.append(1));
    }

    private void putBack() {
        story.pass(1);
        Bucket bucket = story.cluster.store().direct();
        bucket.delete(List.copyOf(story.cluster.store().objects().keySet()));
        backup.forEach(bucket::put);
    }

    private void assertTakesNoRowAfterPauseAt(Rule<?, ?> snapshot, Fate fate) {
        story.untilHit(snapshot);
        node.pause();
        putBack();
        wakeAndAssertTakesNoRow(snapshot, fate);
    }

    private void wakeAndAssertTakesNoRow(Rule<?, ?> snapshot, Fate fate) {
        story.cluster.store().cutBucket(PARENTS_BUCKET, Cut.EVERYTHING, story.cluster.addresses(), fate);
        snapshot.lift();
        node.wake();
        story.pass(10);
        var written = write();
        story.pass(120);

        assertSoftly(fault ->
                fault.assertThat(written).as("a row for the undone child").isNotCompleted());
    }
}
