package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The step from formats 1 to 3, which stops every node once. */
class UpgradeTest {
    @AutoClose
    private final Story story = Story.atLevel(Levels.LOWEST, Story.hasty().shards(12), 1);

    private final Map<String, byte[]> objects = story.cluster.store().objects();
    private final Machine first = story.cluster.machines().getFirst();

    /** What an old node leaves has nothing of a later level, and the nodes that find it are of this release. */
    @BeforeEach
    void write() {
        story.write(5);
        story.cluster.machines().forEach(machine -> machine.install(Levels.NEWEST));
    }

    @AfterEach
    void theLevelGoesOnToTheNewest() {
        long rows = story.rows();
        story.until(() -> level() == Levels.NEWEST);
        story.write(1);
        assertThat(story.rows()).isEqualTo(rows + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void newNodesChangeNothingWhileAnOldOneRunsAndUpgradeOnceItHasStopped(int format) {
        var old = new OldNode(story, format);
        Map<String, byte[]> before = allButTheOldHeartbeat();
        story.cluster.machines().forEach(Machine::start);

        old.beatFor(30);
        assertThat(allButTheOldHeartbeat()).containsExactlyEntriesOf(before);
        assertThat(first.refusal())
                .contains("an earlier one at " + OldNode.ADDRESS + ", and has changed nothing", "stop every old node");

        story.until(this::isUpgraded);
        assertThat(story.rows()).isEqualTo(5);
        assertThat(objects).doesNotContainKey(OldNode.EARLY_HEARTBEAT);
        if (format == Levels.FIRST) {
            // Like any dead node's, its heartbeat holds the next level back until it expires.
            story.pass(300);
        }
    }

    @Test
    void everyLogEndsInTheNewFormatBeforeAnyNodeServesEvenAChildsThatNobodyHadClaimed() {
        ShardState parent = story.state();
        Machine owner = story.owner();
        var childrensFirstWrites = story.when(
                request -> request.puts()
                        && parent.shard().children().stream()
                                .anyMatch(child -> request.key().startsWith(Keys.SHARDS + child)),
                Fate.VANISHES);
        story.ask(
                owner,
                new Call.SplitShard(parent.shard().start(), parent.shard().name()));
        story.until(parent::isSplit);
        new OldNode(story, 2, owner);
        childrensFirstWrites.lift();

        first.start();
        story.until(this::isUpgraded);

        assertThat(logs()).hasSize(13).allSatisfy(log -> {
            assertThat(versionOf(log.keyAt(log.position()))).isEqualTo(Levels.FIRST);
            assertThat(log.claim().address()).isEqualTo("upgrade");
        });
        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void anUpgradeThatIsCutShortKeepsOldNodesOutAndIsFinishedWhateverWakes() {
        var old = new OldNode(story, 2);
        var fence = story.hold(story.logging(LogRecord.Claim.class));
        first.start();
        story.untilHit(fence);
        first.kill();
        fence.stopMatching();
        assertThat(isUpgraded()).isFalse();
        assertThat(objects.keySet().stream().filter(key -> key.endsWith(Keys.CLUSTER)))
                .hasSize(2)
                .allMatch(key -> versionOf(key) == Levels.FIRST);

        story.peersOf(first).forEach(Machine::start);
        old.beatFor(10);

        assertThat(isUpgraded()).isTrue();
        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void aNodeThatStoodStillInItsUpgradeDisplacesNobodyWhenItGoesOn() {
        new OldNode(story, 2);
        first.start();
        var looks = story.hold(sentBy(first).and(request -> request.key().startsWith(Keys.SHARDS)));
        story.untilHit(looks);
        story.peersOf(first).forEach(Machine::start);
        story.write(5);
        story.pass(5);

        looks.lift();
        story.pass(20);

        assertThat(nodes()).hasSize(3);
        assertThat(story.count(Count.CLAIMS_LOST)).isZero();
        assertThat(story.rows()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void nothingIsChangedWhileABucketIsDown(int bucket) {
        new OldNode(story, 2);
        Map<String, byte[]> before = allButTheOldHeartbeat();
        var outage = story.cluster.store().cutBucket(bucket, Cut.EVERYTHING, story.cluster.addresses(), Fate.FAILS);

        story.cluster.machines().forEach(Machine::start);
        story.pass(90);
        assertThat(allButTheOldHeartbeat()).containsExactlyEntriesOf(before);
        assertThat(first.refusal()).contains("needs every bucket");

        outage.lift();
        assertThat(story.rows()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anOldNodeThatStoodStillDuringTheUpgradeIsNotHeard(int format) {
        var old = new OldNode(story, format);
        story.cluster.machines().forEach(Machine::start);
        story.until(this::isUpgraded);

        old.beatFor(30);

        assertThat(nodes()).hasSize(3).doesNotContain(OldNode.ADDRESS);
        assertThat(story.rows()).isEqualTo(5);
    }

    private List<String> nodes() {
        Reply.Status status = story.await(story.client.router().ask(new Call.GetStatus()));
        assertThat(status.silent()).isEmpty();
        return status.nodes().stream().map(NodeStatus::address).toList();
    }

    private List<ShardState> logs() {
        return story.cluster.auditors().history().manifests();
    }

    private Map<String, byte[]> allButTheOldHeartbeat() {
        var copy = new TreeMap<>(objects);
        copy.remove(OldNode.EARLY_HEARTBEAT);
        copy.remove(Keys.heartbeat(OldNode.ADDRESS));
        return copy;
    }

    private int versionOf(String key) {
        return Envelope.versionAt(ByteBuffer.wrap(objects.get(key)));
    }

    private boolean isUpgraded() {
        return level() == Levels.LOWEST;
    }

    private int level() {
        return ClusterFile.read(objects.get(Keys.CLUSTER)).level();
    }
}
