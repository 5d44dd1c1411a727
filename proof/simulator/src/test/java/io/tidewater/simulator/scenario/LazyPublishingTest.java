package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.client.table.Namespaces;
import io.tidewater.client.table.Tables;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Background merges wait for a reader, a checkpoint or their age before they get a version. */
class LazyPublishingTest {
    /** Every append is merged at once, and no version falls due by age while a test looks. */
    @AutoClose
    private final Story story = new Story(
            Story.hasty().mergeBytes(1).mergeAge(Duration.ofDays(1000)).mergesPerVersion(6), 1);

    private final Client.Writer writer = story.open("writer");

    @Test
    void sixMergesShareAVersion() {
        merge(5);
        assertThat(story.count(Count.PUBLISHES)).isZero();

        merge(1);

        assertThat(story.tablet(0).home().published()).containsExactly(6L);
        assertThat(story.count(Count.PUBLISHES) - story.count(Count.REWRITES)).isOne();
    }

    @Test
    void aLookUpFindsEveryMergeEvenAfterATakeover() {
        merge(3);
        story.restartOwner();
        assertThat(story.tablet(0).home().published()).containsExactly(0L);

        assertThat(story.rowsInBase()).isEqualTo(3);
    }

    /** Otherwise a look-up at the home would miss the merges that wait at the other tablets. */
    @Test
    void aTableOfSeveralTabletsPublishesEveryMerge() {
        try (var wide = new Story(Story.hasty().mergeBytes(1).mergeAge(Duration.ofDays(1000)), 2)) {
            for (int tablet = 0; tablet < 2; tablet++) {
                wide.writeTo(tablet, 1);
                wide.pass(2);

                assertThat(wide.tablet(0).home().published().get(tablet)).isOne();
            }
        }
    }

    @Test
    void aTableWithAPrimaryKeyPublishesEveryMerge() {
        var keyed = new TableName("shop", "keyed");
        story.await(story.client.createTable(keyed, new PrimaryKey.ByName(List.of("key"), null, false)));

        story.await(story.client.open(keyed, "writer").thenCompose(stream -> stream.append(1)));
        story.pass(2);

        assertThat(story.cluster.auditors().history().tablet(keyed, 0).home().published())
                .containsExactly(1L);
    }

    @Test
    void aNewOwnerLetsMergesWaitWhoseTimeHasNotCome() {
        merge(3);
        story.restartOwner();
        story.pass(20);

        assertThat(story.tablet(0).home().published()).containsExactly(0L);
    }

    @Test
    void aLookUpThatMeetsTheEndOfALogIsAnsweredByTheNextOwner() {
        merge(1);
        var version = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var described = story.client.router().call(new Call.DescribeTable(ORDERS, null));
        story.untilHit(version);
        var fence = story.hold(story.logging(LogRecord.Split.class));
        story.newClient().router().call(new Call.SplitShard(0, "000"));
        story.untilHit(fence);

        version.lift();
        story.pass(1);
        fence.lift();

        assertThat(story.await(described).receipt().published()).containsExactly(1L);
    }

    @Test
    void byDefaultALookUpFindsARowWithinAMergeAge() {
        try (var usual = new Story(Story.hasty(), 1)) {
            usual.write(1);
            usual.pass(600);

            assertThat(usual.rowsInBase()).isOne();
        }
    }

    @Test
    void byDefaultATableThatNobodyAsksForIsPublishedWithinSixteenMergeAges() {
        try (var brisk = new Story(Story.hasty().mergeAge(Duration.ofSeconds(30)), 1)) {
            brisk.write(1);
            brisk.pass(16 * 30);

            assertThat(brisk.tablet(0).home().published()).containsExactly(1L);
        }
    }

    @Test
    void belowLevel5ATableThatNobodyAsksForIsPublishedWithinAMergeAge() {
        try (var old = Story.atLevel(4, Story.hasty(), 1)) {
            old.write(1);
            old.pass(600);

            assertThat(old.tablet(0).home().published()).containsExactly(1L);
            var change = new Tables(old.client.router(), old.client.host())
                    .change(ORDERS, new DefinitionChange.PublishEveryMerge(true));
            assertThatThrownBy(() -> old.await(change)).hasMessageContaining("level 5");
        }
    }

    @Test
    void aNewOwnerPublishesWhatFellDueWhileNoNodeRan() {
        try (var brisk = new Story(
                Story.hasty().mergeBytes(1).mergeAge(Duration.ofSeconds(60)).mergesPerVersion(6), 1)) {
            brisk.write(1);
            brisk.until(() -> !brisk.tablet(0).generations().merges().isEmpty());
            brisk.cluster.machines().forEach(Machine::kill);
            brisk.pass(6 * 60);
            assertThat(brisk.tablet(0).home().published()).containsExactly(0L);

            brisk.cluster.machines().forEach(Machine::start);
            brisk.pass(20);

            assertThat(brisk.tablet(0).home().published()).containsExactly(1L);
        }
    }

    @Test
    void mergesDoNotWaitOnceTheyFillTheirShareOfMemory() {
        try (var tight = new Story(
                Story.hasty().mergeBytes(1).mergeAge(Duration.ofDays(1000)).memoryBytes(32 * 1000), 1)) {
            for (int merge = 0; merge < 12; merge++) {
                tight.write(1);
                tight.pass(5);

                assertThat(tight.tablet(0).generations().merges()).hasSizeLessThan(4);
            }
            assertThat(tight.count(Count.PUBLISHES) - tight.count(Count.REWRITES))
                    .isLessThan(6);
        }
    }

    @Test
    void openingAStreamPublishesNothing() {
        merge(2);
        story.write(1);
        story.pass(5);

        assertThat(story.count(Count.PUBLISHES)).isZero();
    }

    @Test
    void aTablesRuleGoesBeforeItsNamespacesAndBothOutliveTheirOwner() {
        var tables = new Tables(story.client.router(), story.client.host());
        story.await(new Namespaces(story.client.router(), story.client.host()).publishEveryMerge("shop", true));
        story.cleanUp();
        story.restartOwner();
        merge(1);
        assertThat(story.tablet(0).generations().merges()).isEmpty();

        story.await(tables.change(ORDERS, new DefinitionChange.PublishEveryMerge(false)));
        story.restartOwner();
        merge(2);
        assertThat(story.tablet(0).generations().merges()).hasSize(2);

        story.await(tables.change(ORDERS, new DefinitionChange.PublishEveryMerge(null)));
        assertThat(story.tablet(0).generations().merges()).isEmpty();
        merge(1);
        assertThat(story.tablet(0).generations().merges()).isEmpty();
    }

    @Test
    void aCheckpointPublishesTheWaitingMergesInOneVersionWhetherOrNotItHasRowsOfItsOwn() {
        merge(2);
        assertThat(story.await(story.client.checkpoint(ORDERS)).published()).containsExactly(2L);
        merge(2);
        story.await(writer.append(1));

        assertThat(story.await(story.client.checkpoint(ORDERS)).published()).containsExactly(5L);
        assertThat(story.count(Count.PUBLISHES)).isEqualTo(2);
    }

    @Test
    void aCheckpointsOwnMergeGetsItsVersionAtOnce() {
        try (var usual = new Story(Story.hasty(), 1)) {
            usual.write(1);

            var receipt = usual.client.checkpoint(ORDERS);
            usual.pass(1);

            assertThat(receipt).isCompleted();
        }
    }

    @Test
    void aReaderOfTheBaseTableWaitsForAVersionThatCannotBeStoredAndWritersDoNot() {
        merge(1);
        var versions = story.when(uploading(ToyLake.METADATA_SUFFIX), Fate.VANISHES);

        var read = story.newClient().scan(ORDERS, true);
        story.open("another");
        story.pass(20);
        assertThat(read).isNotDone();

        versions.lift();
        assertThat(story.await(read)).isOne();
    }

    @Test
    void aPlainDescribeGetsTheLastVersionIfTheNextCannotBeStored() {
        merge(1);
        story.when(uploading(ToyLake.METADATA_SUFFIX), Fate.VANISHES);

        assertThat(story.await(story.client.router().call(new Call.DescribeTable(ORDERS, null)))
                        .receipt()
                        .published())
                .containsExactly(0L);
    }

    @Test
    void aTableThatNobodyAsksForIsPublishedWithinSixMergeAges() {
        try (var brisk =
                new Story(Story.hasty().mergeAge(Duration.ofSeconds(10)).mergesPerVersion(6), 1)) {
            brisk.write(1);
            brisk.pass(10 + 60 + 5);

            assertThat(brisk.tablet(0).home().published()).containsExactly(1L);
        }
    }

    private void merge(int times) {
        for (int time = 0; time < times; time++) {
            story.await(writer.append(1));
            story.pass(2);
        }
    }

    @Test
    void aLookUpThatWaitedForAVersionTellsOfNoSchemaThatATabletLacks() {
        try (var wide = new Story(Story.hasty(), 2)) {
            wide.writeTo(0, 3);
            var versions = wide.hold(Story.uploading(".metadata"));
            wide.client.addColumn(ORDERS);
            wide.untilHit(versions);
            wide.newClient().checkpoint(ORDERS);
            wide.until(() -> !wide.tablet(0).generations().merges().isEmpty());
            var described = wide.owner().forwarder().call(new Call.DescribeTable(ORDERS, null));
            wide.pass(1);

            // The schema is logged while the look-up waits, and takes a while to reach the other tablet.
            var installs = wide.hold(wide.logging(LogRecord.Install.class));
            versions.lift();
            wide.untilHit(installs);
            wide.pass(3);
            assertThat(described).isNotDone();

            installs.lift();
            assertThat(wide.await(described).definition().schemas())
                    .isEqualTo(wide.tablet(1).definition().schemas());
        }
    }
}
