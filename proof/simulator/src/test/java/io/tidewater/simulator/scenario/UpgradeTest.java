package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.simulator.cluster.Machine;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node of format 1 is played by its heartbeat, which has no {@code format}. */
class UpgradeTest {
    private static final String OLD = "old-node";

    @AutoClose
    private final Story story = new Story();

    private ObjectNode heartbeat;
    private long beats;

    @BeforeEach
    void leaveAClusterOfFormatOne() {
        story.write(5);
        String own = Keys.heartbeat(story.owner().address());
        story.cluster.machines().forEach(Machine::kill);
        heartbeat = Envelope.HEARTBEAT.read(own, story.cluster.store().objects().get(own), ObjectNode.class);
        heartbeat.withObject("status").put("address", OLD).put("run", "old").remove("format");
        story.cluster.store().direct().put(Keys.CLUSTER, Envelope.CLUSTER.write(Map.of("roots", 1)));
        beatFor(1);
    }

    @Test
    void newNodesChangeNothingWhileAnOldOneRunsAndUpgradeOnceItHasStopped() {
        long position = story.manifest().position();
        story.cluster.machines().forEach(Machine::start);

        beatFor(30);
        assertThat(level()).isZero();
        assertThat(story.manifest().position()).isEqualTo(position);

        story.until(() -> level() == Levels.LOWEST);
        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void anOldNodeThatStoodStillDuringTheUpgradeIsNotHeard() {
        story.cluster.machines().forEach(Machine::start);
        story.until(() -> level() == Levels.LOWEST);

        beatFor(30);

        Reply.Status status = story.await(story.client.router().ask(new Call.GetStatus()));
        assertThat(status.nodes()).map(NodeStatus::address).hasSize(3).doesNotContain(OLD);
        assertThat(story.rows()).isEqualTo(5);
    }

    private void beatFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            heartbeat.withObject("status").put("beat", ++beats);
            story.cluster.store().direct().put(Keys.heartbeat(OLD), Envelope.HEARTBEAT.write(heartbeat));
            story.pass(1);
        }
    }

    private int level() {
        return Envelope.CLUSTER
                .read(Keys.CLUSTER, story.cluster.store().objects().get(Keys.CLUSTER), ClusterFile.class)
                .level();
    }
}
