package io.tidewater.simulator.trouble;

import static io.tidewater.simulator.trouble.Figures.Tables.OTHERS;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster that is nearly full does not empty one node after another. {@code -Dseed} varies the run. */
class CascadeTest {
    private static final int NODES = 12;

    /** Long enough for a node that is drained to come back. */
    private static final int END = Rig.START + 60;

    @Test
    void unevenNodesCarryADoubledLoadWithFewMoves() {
        var rig =
                new Rig(IntStream.range(0, NODES).mapToObj(CascadeTest::speedOf).toList(), Rig.SEED);

        Figures figures = rig.runUntil(END, () -> rig.load.multiply(2, END));

        System.out.println(rig.timesDrained() + " set aside");
        assertSoftly(limits -> {
            limits.assertThat(rig.timesDrained()).as("nodes set aside").isLessThan(NODES / 3);
            limits.assertThat(figures.events().takeovers()).as("takeovers").isLessThan(40);
            limits.assertThat(figures.served(OTHERS)).as("served").isGreaterThanOrEqualTo(0.95);
        });
    }

    @Test
    void bucketsThatAreShortOfBandwidthAreNotBlamedOnTheNodesWithLogsThere() {
        int buckets = 24;
        var rig = new Rig(Collections.nCopies(6, 0.5), buckets, Rig.SEED);
        long halfALog = (long) Load.STREAMS_PER_NODE * Load.BATCH_BYTES / 8;

        Figures figures = rig.run(() -> IntStream.range(buckets / 2, buckets)
                .forEach(bucket -> rig.cluster.store().linkOf(bucket).narrowTo(halfALog)));

        assertSoftly(limits -> {
            limits.assertThat(rig.timesDrained()).as("nodes set aside").isZero();
            limits.assertThat(figures.served(OTHERS)).as("served").isGreaterThanOrEqualTo(0.95);
        });
    }

    @Test
    void aBusyClusterEmptiesNobodyAndRecoversOnceAThirdOfItsNodesHaveRestarted() {
        var rig = new Rig(Collections.nCopies(6, 0.25), Rig.SEED);

        Figures figures = restartAThird(rig);

        assertSoftly(limits -> {
            limits.assertThat(rig.timesDrained()).as("nodes set aside").isZero();
            limits.assertThat(figures.backIn()).as("back in").isFinite();
        });
    }

    static Figures restartAThird(Rig rig) {
        return rig.run(() -> {
            for (Machine node : List.of(rig.node(1), rig.node(4))) {
                node.kill();
                rig.world.after(Duration.ofSeconds(3), node::start);
            }
        });
    }

    @Test
    void busyNodesThatAllRestartKeepTheirShardsAndRecover() {
        var rig = new Rig(Collections.nCopies(4, 0.25), Rig.SEED);

        Figures figures = rig.run(() -> {
            rig.cluster.machines().forEach(Machine::kill);
            rig.cluster.machines().forEach(Machine::start);
        });

        assertSoftly(limits -> {
            limits.assertThat(rig.timesDrained()).as("nodes set aside").isZero();
            limits.assertThat(figures.backIn()).as("back in").isLessThanOrEqualTo(40);
        });
    }

    /** As in {@code scripts/trouble all-crawl}, the nodes are nearly full when calm, and are left just over a quarter of that. */
    @Test
    void busyNodesThatAllCrawlKeepTheirShardsServeMostOfTheirLoadAndRecover() {
        var rig = new Rig(Collections.nCopies(6, 0.25), Rig.SEED);

        Figures figures = rig.run(
                () -> rig.cluster.machines().forEach(node -> node.crawl(Duration.ofMillis(24), Duration.ofMillis(76))));

        assertSoftly(limits -> {
            limits.assertThat(figures.events().takeovers()).as("takeovers").isZero();
            limits.assertThat(figures.served(OTHERS)).as("served").isGreaterThanOrEqualTo(0.6);
            limits.assertThat(figures.backIn()).as("back in").isFinite();
        });
    }

    /** From 0.3 to 0.5 of a core, in an order that keeps the slow ones from being neighbours. */
    private static double speedOf(int node) {
        return 0.3 + 0.2 * (5 * node % NODES) / (NODES - 1);
    }
}
