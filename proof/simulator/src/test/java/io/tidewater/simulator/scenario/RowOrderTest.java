package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.Futures;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.lake.ToyLake;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A tablet's merges list its rows in the order of its log. The writer numbers its rows as it sends them. */
class RowOrderTest {
    /** So many rows go up as a pack of their own. */
    private static final int LARGE = 60;

    @Test
    void aLargeBatchStaysBehindTheRowsThatWereLoggedBeforeIt() {
        try (var story = story(Duration.ofDays(1), 1 << 20)) {
            writeSmallAndLarge(story);
            assertThat(idsInBase(story)).hasSize(LARGE + 3).isSorted();
        }
    }

    @Test
    void thatHoldsWhenThoseRowsArePackedAfterIt() {
        try (var story = story(Duration.ofSeconds(20), 1 << 20)) {
            writeSmallAndLarge(story);
            story.until(() -> story.tablet(0).generations().loggedBytes() == 0);
            assertThat(idsInBase(story)).hasSize(LARGE + 3).isSorted();
        }
    }

    @Test
    void keepingTheOrderCostsNoMerge() {
        try (var story = story(Duration.ofDays(1), 1 << 20)) {
            writeSmallAndLarge(story);
            story.pass(30);
            assertThat(story.tablet(0).generations().sealedThrough()).isEqualTo(1);
            assertThat(story.count(Count.PASSES)).isZero();
        }
    }

    @Test
    void piecesAreListedInOrderThoughTheyEndInAnother() {
        try (var story = story(Duration.ofSeconds(20), 500)) {
            Client.Writer writer = story.open("job");
            story.await(writer.append(15));
            story.until(() -> story.tablet(0).generations().loggedBytes() == 0);
            // The first piece must wait for its pack to be read, and the others are in memory.
            for (int batch = 0; batch < 4; batch++) {
                story.await(writer.append(15));
            }
            assertThat(idsInBase(story)).hasSize(75).isSorted();
        }
    }

    /** The memory of packed rows takes new ones, but not while a pass is still reading it. */
    @Test
    void aSlowPassKeepsItsRowsThoughTheyArePackedAndOthersFollow() {
        var settings = Story.hasty()
                .memoryBytes(32 << 10)
                .passBytes(100)
                .mergeAge(Duration.ofDays(365))
                .packInterval(Duration.ofMinutes(2));
        try (var story = new Story(settings, 1)) {
            Client.Writer writer = story.open("job");
            story.await(writer.append(1));
            story.until(() -> story.tablet(0).generations().loggedBytes() == 0);
            writeBatches(story, writer);

            // The pass has more pieces than it works on at once, so the last are read only after this.
            var uploads = story.hold(Story.uploading(ToyLake.DATA_SUFFIX));
            var checkpoint = story.newClient().checkpoint(Story.ORDERS);
            story.untilHit(uploads);
            long heldFromNanos = story.world.nowNanos();
            long packs = story.count(Count.PACKS);
            while (story.count(Count.PACKS) < packs + 2) {
                writeBatches(story, writer);
            }
            assertThat(Duration.ofNanos(story.world.nowNanos() - heldFromNanos))
                    .as("too short a time for the pass to fail and begin again")
                    .isLessThan(Duration.ofSeconds(25));
            uploads.lift();
            story.await(checkpoint);

            assertThat(idsInBase(story)).isSorted().doesNotHaveDuplicates();
        }
    }

    private static void writeBatches(Story story, Client.Writer writer) {
        story.await(
                Futures.all(Stream.generate(() -> writer.append(2)).limit(100).toList()));
    }

    private static Story story(Duration packInterval, long passBytes) {
        return new Story(
                Story.hasty()
                        .mergeBytes(1200)
                        .passBytes(passBytes)
                        .mergeAge(Duration.ofDays(365))
                        .packInterval(packInterval),
                1);
    }

    private static void writeSmallAndLarge(Story story) {
        Client.Writer writer = story.open("job");
        List.of(2, LARGE, 1).forEach(rows -> story.await(writer.append(rows)));
        assertThat(story.count(Count.LARGE_BATCHES)).isEqualTo(1);
    }

    /** Takes a checkpoint, and reads its files in the order in which they are listed. */
    private static long[] idsInBase(Story story) {
        story.checkpoint();
        Map<String, byte[]> objects = story.cluster.store().objects();
        return Metadata.decode(objects.get(story.tablet(0).home().base().metadataKey())).files().stream()
                .flatMapToLong(key -> Arrays.stream(ToyLake.idsIn(objects.get(key))))
                .toArray();
    }
}
