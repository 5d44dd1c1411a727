package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A checkpoint of a table of several tablets, which its home seals. */
class WholeSealTest {
    private static final int TABLETS = 3;

    @AutoClose
    final Story story = new Story(Story.hasty().shards(4).mergeAge(Duration.ofDays(365)), TABLETS);

    @BeforeEach
    void writeToEachTablet() {
        IntStream.range(0, TABLETS).forEach(tablet -> story.writeTo(tablet, 2));
    }

    @Test
    void noTabletWaitsForTheHomesSealAndOneVersionServesAll() {
        long versions = story.count(Count.PUBLISHES);
        var home = story.hold(inLogOf(0, LogRecord.Seal.class));
        var last = story.hold(inLogOf(2, LogRecord.Merged.class));
        var checkpoint = story.newClient().checkpoint(ORDERS);
        story.untilHit(last);
        home.lift();
        story.until(() -> story.count(Count.PASSES) == TABLETS - 1);
        last.lift();

        story.await(checkpoint);

        assertThat(story.count(Count.SEALS)).isEqualTo(TABLETS);
        assertThat(story.count(Count.PUBLISHES)).isEqualTo(versions + 1);
        assertThat(story.rowsInBase()).isEqualTo(2 * TABLETS);
    }

    @Test
    void theVersionIsStoredBesideTheFilesAndLoggedOnlyAfterTheirMerges() {
        var files = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var versions = story.when(uploading(ToyLake.METADATA_SUFFIX), Fate.SUCCEEDS);
        var checkpoint = story.newClient().checkpoint(ORDERS);
        story.untilHit(versions);
        story.world.runFor(Duration.ofMillis(300));
        assertThat(story.tablet(0).home().published()).containsOnly(0L);

        files.lift();
        story.await(checkpoint);

        assertThat(versions.hits()).isOne();
        assertThat(story.rowsInBase()).isEqualTo(2 * TABLETS);
    }

    @Test
    void aVersionOfFilesThatWereNeverCommittedIsNotPublished() {
        var files = story.when(uploading(ToyLake.DATA_SUFFIX), Fate.VANISHES);
        var versions = story.when(uploading(ToyLake.METADATA_SUFFIX), Fate.SUCCEEDS);
        var checkpoint = story.newClient().checkpoint(ORDERS);
        story.untilHit(versions);
        story.pass(40);
        assertThat(story.tablet(0).home().published()).containsOnly(0L);

        files.lift();
        story.await(checkpoint);

        assertThat(story.rowsInBase()).isEqualTo(2 * TABLETS);
    }

    @Test
    void aQuickCheckpointNeedsNoSecondCall() {
        var sealed = (Reply.Sealed) story.await(story.ask(story.owner(), new Call.Seal(ORDERS, null, 0, true, true)));

        assertThat(sealed.generations()).containsExactly(1L, 1L, 1L);
        assertThat(Objects.requireNonNull(sealed.receipt()).published()).containsExactly(1L, 1L, 1L);
    }

    @Test
    void aTabletThatDoesNotAnswerIsLeftToTheClient() {
        var stuck = story.hold(inLogOf(2, LogRecord.Seal.class));

        Reply reply = story.await(story.ask(story.owner(), new Call.Seal(ORDERS, null, 0, true, true)));

        assertThat(((Reply.Sealed) reply).generations()).isNull();
        stuck.lift();
    }

    @Test
    void aMergeThatDoesNotComeKeepsTheOthersBackOnlyBriefly() {
        var stuck = story.hold(inLogOf(2, LogRecord.Merged.class));
        var checkpoint = story.newClient().checkpoint(ORDERS);

        story.pass(3);

        assertThat(story.tablet(0).home().published()).containsExactly(1L, 1L, 0L);
        stuck.lift();
        story.await(checkpoint);
    }

    private Predicate<StoreRequest> inLogOf(int tablet, Class<? extends LogRecord> kind) {
        String shard = story.cluster
                .auditors()
                .history()
                .manifestOf(ORDERS, tablet)
                .shard()
                .name();
        return story.logging(kind).and(request -> request.key().contains("shards/" + shard + "/"));
    }
}
