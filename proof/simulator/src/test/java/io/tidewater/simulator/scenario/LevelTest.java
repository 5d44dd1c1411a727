package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.simulator.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** When the level rises. That nodes then write what it adds is for the acceptance tests, which build the last release. */
class LevelTest {
    private static final int NOW = Levels.NEWEST;
    private static final int NEXT = Levels.NEWEST + 1;

    /** Well over the time for which every node must have known the next level. */
    private static final int LONG_ENOUGH_SECONDS = 100;

    @AutoClose
    private final Story story = new Story();

    private final Machine last = story.cluster.machines().getLast();
    private final List<Machine> others = story.peersOf(last);

    @Test
    void itRisesOnlyOnceTheLastNodeKnowsItAndUntilThenGoingBackIsSafe() {
        roll(others, NEXT);
        story.pass(LONG_ENOUGH_SECONDS);
        assertThat(level()).isEqualTo(NOW);
        roll(others, NOW);
        roll(story.cluster.machines(), NEXT);

        story.until(() -> level() == NEXT);

        story.write(1);
        assertThat(story.rows()).isEqualTo(8);
    }

    @Test
    void theCopyThatNodesStartFromWithoutTheFirstBucketRisesToo() {
        roll(story.cluster.machines(), NEXT);
        story.until(() -> level() == NEXT);
        story.pass(10);

        byte[] spare = story.cluster.store().objects().get(Keys.MIRRORS + "1/" + Keys.CLUSTER);
        assertThat(ClusterFile.read(spare).level()).isEqualTo(NEXT);
    }

    @Test
    void itWaitsForAnOldNodeThatIsBeingRestarted() {
        roll(others, NEXT);
        story.pass(LONG_ENOUGH_SECONDS);
        story.await(last.stop());
        story.pass(45);
        last.start();
        story.pass(LONG_ENOUGH_SECONDS);

        assertThat(level()).isEqualTo(NOW);
        assertThat(last.hasMetPeers()).isTrue();
    }

    @Test
    void itWaitsForADeadOldNodeUntilThatIsForgottenAndTheNodeThenCannotStart() {
        roll(others, NEXT);
        last.kill();
        story.pass(2 * LONG_ENOUGH_SECONDS);
        assertThat(level()).isEqualTo(NOW);
        story.pass(2 * LONG_ENOUGH_SECONDS);
        assertThat(level()).isEqualTo(NEXT);

        last.start();
        story.pass(20);

        assertThat(story.cluster.store().objects()).doesNotContainKey(Keys.heartbeat(last.address()));
        last.install(NEXT);
    }

    @Test
    void anOldNodeThatWasPausedThroughItAllStopsWhenItWakes() {
        roll(others, NEXT);
        last.pause();
        story.pass(4 * LONG_ENOUGH_SECONDS);
        assertThat(level()).isEqualTo(NEXT);

        last.wake();
        story.pass(5);

        assertThat(last.host().dead()).isTrue();
        last.install(NEXT);
    }

    private void roll(List<Machine> machines, int level) {
        for (Machine machine : machines) {
            story.await(machine.stop());
            machine.install(level);
            machine.start();
            story.until(machine::hasMetPeers);
            story.write(1);
        }
    }

    private int level() {
        return ClusterFile.read(story.cluster.store().objects().get(Keys.CLUSTER))
                .level();
    }
}
