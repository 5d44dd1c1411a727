package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** When packing cannot wait for its interval. */
class ShortMemoryTest {
    private static final long MEMORY_BYTES = 1000;
    private static final int PACK_INTERVAL_SECONDS = 16;

    @AutoClose
    final Story story = new Story(
            Story.hasty().memoryBytes(MEMORY_BYTES).packInterval(Duration.ofSeconds(PACK_INTERVAL_SECONDS)), 1);

    @Test
    void belowHalfOfTheMemoryAPackWaitsForItsInterval() {
        story.write(1);
        story.until(() -> !story.state().packReferences().packs().isEmpty());
        var packs = story.when(Story.uploading(".pack"), Fate.SUCCEEDS);
        story.write(33);
        assertThat(story.state().packReferences().loggedBytes()).isBetween(MEMORY_BYTES / 3, MEMORY_BYTES / 2);

        story.pass(PACK_INTERVAL_SECONDS * 3 / 4);
        assertThat(packs.hits()).isZero();

        story.pass(PACK_INTERVAL_SECONDS / 2);
        assertThat(packs.hits()).isPositive();
    }

    @Test
    void pastHalfOfItAPackIsMadeEarlyHoweverBusyTheProcessorsAre() {
        story.write(1);
        story.until(() -> !story.state().packReferences().packs().isEmpty());
        var packs = story.when(Story.uploading(".pack"), Fate.SUCCEEDS);
        story.cluster.starveChores();

        story.write(45);
        assertThat(story.state().packReferences().loggedBytes()).isBetween(MEMORY_BYTES / 2 + 1, MEMORY_BYTES * 2 / 3);
        story.pass(PACK_INTERVAL_SECONDS / 4);

        assertThat(packs.hits()).isPositive();
    }

    @Test
    void aTokenThatFloodsATableLeavesRoomForItsOtherWriters() {
        story.cluster.giveClientsTokens();
        var modest = story.await(story.newClient().open(Story.ORDERS, "modest"));
        var flood =
                IntStream.range(0, 40).mapToObj(i -> story.open("flood-" + i)).toList();
        var packs = story.hold(Story.uploading(".pack"));
        story.await(modest.append(1));
        flood.forEach(writer -> writer.append(5));
        story.pass(5);

        var appended = modest.append(5);
        story.pass(10);
        boolean wasPrompt = appended.isDone();
        packs.lift();

        story.await(appended);
        assertThat(wasPrompt).isTrue();
    }

    /** A child's first snapshot holds the rows that are not packed, and a snapshot cannot pass 2 GiB. */
    @Test
    void aShardThatIsToldToSplitPacksItsRowsFirstIfTheyAreMany() {
        var packs = story.hold(Story.uploading(".pack"));
        story.write(25);
        story.write(63);
        var shard = story.state().shard();

        var split = story.client.router().call(new Call.SplitShard(shard.start(), shard.name()));
        story.pass(5);
        assertThat(story.state().shard()).isEqualTo(shard);

        packs.lift();
        story.await(split);
        assertThat(story.rows()).isEqualTo(88);
    }
}
