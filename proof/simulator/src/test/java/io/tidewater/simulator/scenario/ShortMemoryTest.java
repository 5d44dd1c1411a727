package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.LongSummaryStatistics;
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
    void belowAQuarterOfTheMemoryAPackWaitsForItsInterval() {
        story.write(1);
        story.until(() -> !story.state().packReferences().packs().isEmpty());
        var packs = story.when(Story.uploading(".pack"), Fate.SUCCEEDS);
        story.write(16);
        assertThat(story.state().packReferences().loggedBytes()).isBetween(MEMORY_BYTES / 6, MEMORY_BYTES / 4);

        story.pass(PACK_INTERVAL_SECONDS * 3 / 4);
        assertThat(packs.hits()).isZero();

        story.pass(PACK_INTERVAL_SECONDS / 2);
        assertThat(packs.hits()).isPositive();
    }

    @Test
    void shardsThatFillTheMemoryBeforeTheirIntervalPackInTurns() {
        var busy = new Story(
                Settings.builder()
                        .shards(12)
                        .shardsPerNode(0)
                        .memoryBytes(16 * MEMORY_BYTES)
                        .packInterval(Duration.ofSeconds(PACK_INTERVAL_SECONDS)),
                48);
        var writers =
                IntStream.range(0, 96).mapToObj(i -> busy.open("job-" + i)).toList();
        String node = busy.owner().address();
        var held = new LongSummaryStatistics();

        for (int second = 0; second < 3 * PACK_INTERVAL_SECONDS; second++) {
            writers.forEach(writer -> writer.append(2));
            busy.pass(1);
            if (second >= 2 * PACK_INTERVAL_SECONDS) {
                held.accept(busy.cluster.auditors().history().manifests().stream()
                        .filter(state -> state.claim().address().equals(node))
                        .mapToLong(state -> state.packReferences().loggedBytes())
                        .sum());
            }
        }

        assertThat(held.getMax()).isLessThan(16 * MEMORY_BYTES * 3 / 8);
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
