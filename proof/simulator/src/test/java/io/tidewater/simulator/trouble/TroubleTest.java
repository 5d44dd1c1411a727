package io.tidewater.simulator.trouble;

import static io.tidewater.simulator.trouble.Figures.Tables.AFFECTED;
import static io.tidewater.simulator.trouble.Figures.Tables.OTHERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Wire;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Overload, slow nodes and a narrow bucket cost only what they must. {@code -Dnodes} and {@code -Dseed} vary the runs. */
class TroubleTest {
    private static final int NODES = Integer.getInteger("nodes", 6);
    private static final int OVERLOADED_NODES = Integer.getInteger("nodes", 4);
    private static final double ORDINARY_APPEND = 1;
    private static final Map<Integer, Double> CALM_BURSTS = new ConcurrentHashMap<>();
    private static final Map<Integer, Overload> OVERLOADS = new ConcurrentHashMap<>();
    private static final Map<Integer, Figures> CRAWLS = new ConcurrentHashMap<>();

    @Test
    void withoutTroubleEverythingIsServedAndNothingMoves() {
        assertThat(calmBurst(NODES)).isLessThan(5);
    }

    private record Overload(double capacity, Figures figures, long refusals) {}

    private static Overload overload(int nodes) {
        return OVERLOADS.computeIfAbsent(nodes, _ -> {
            var saturated = new Rig(nodes);
            double capacity =
                    saturated.run(saturated.load::saturate).stored(Rig.START + Figures.GRACE_SECONDS, Rig.END);
            var rig = new Rig(nodes);
            return new Overload(
                    capacity, rig.run(() -> rig.load.surgeTo(2 * capacity)), rig.count(Counters.Count.APPENDS_REFUSED));
        });
    }

    @Test
    void twiceTheCapacityIsWorkedOffAtFullSpeed() {
        Overload overload = overload(OVERLOADED_NODES);
        double capacity = overload.capacity();
        Figures figures = overload.figures();

        // What is left at the trouble's end, and how long that takes, if nine tenths of the capacity are used
        // throughout.
        double backlog = (2 - 0.9) * capacity * (Rig.END - Rig.START);
        double drainSeconds = backlog / (0.9 * capacity - Load.STREAMS_PER_NODE * OVERLOADED_NODES);
        assertSoftly(limits -> {
            limits.assertThat(figures.stored(Rig.START + Figures.GRACE_SECONDS, Rig.END) / capacity)
                    .as("share of the capacity")
                    .isGreaterThanOrEqualTo(0.9);
            limits.assertThat(figures.backIn()).as("back in").isLessThanOrEqualTo(drainSeconds);
            limits.assertThat(overload.refusals()).as("refusals").isZero();
            limits.assertThat(figures.served(OTHERS)).as("others served").isGreaterThanOrEqualTo(0.95);
        });
    }

    @Test
    void twiceTheCapacitySparesOtherTables() {
        Overload overload = overload(OVERLOADED_NODES);
        assertSpared(overload.figures());
        // One seed could meet the limits by luck.
        for (long seed = Rig.SEED + 1; seed < Rig.SEED + 5; seed++) {
            var rig = new Rig(OVERLOADED_NODES, seed);
            assertSpared(rig.run(() -> rig.load.surgeTo(2 * overload.capacity())));
        }
    }

    private static void assertSpared(Figures figures) {
        double calmBurst = calmBurst(OVERLOADED_NODES);

        assertSoftly(limits -> {
            limits.assertThat(figures.appendP99(OTHERS)).as("others' appends").isLessThanOrEqualTo(2);
            limits.assertThat(figures.burstP99()).as("burst").isLessThanOrEqualTo(2 * calmBurst);
        });
    }

    private static Figures allCrawl(int nodes) {
        return CRAWLS.computeIfAbsent(nodes, _ -> {
            var rig = new Rig(nodes);
            return rig.run(() ->
                    rig.cluster.machines().forEach(node -> node.crawl(Duration.ofMillis(20), Duration.ofMillis(80))));
        });
    }

    @Test
    void nodesThatAllCrawlKeepTheirClaimsAndRecover() {
        Figures figures = allCrawl(NODES);

        assertThat(figures.events().claimsLost()).as("claims lost").isZero();
        assertThat(figures.backIn()).as("back in").isLessThanOrEqualTo(10);
    }

    @Test
    void nodesThatAllCrawlServeWhatTheyCan() {
        Figures figures = allCrawl(NODES);

        assertSoftly(
                limits -> limits.assertThat(figures.served(OTHERS)).as("served").isGreaterThanOrEqualTo(0.6));
    }

    @Test
    void aNodeThatCrawlsIsRelieved() {
        assertRelievedAndReplaced(node -> node.crawl(Duration.ofMillis(15), Duration.ofMillis(85)));
    }

    @Test
    void aKillInABurstHoldsUpNoAppendForAHandshake() {
        var rig = new Rig(3);
        Duration intoTheBurst = Duration.ofSeconds(Rig.BURST - Rig.START).plusMillis(200);

        Figures figures = rig.run(() -> rig.world.after(intoTheBurst, rig.node(1)::kill));

        assertThat(figures.appendP99(OTHERS)).isLessThan(ORDINARY_APPEND / 2);
    }

    @Test
    void aHalfStarvedMachineDoesNotMakeABurstsTail() {
        var rig = new Rig(NODES);
        rig.node(1).host().withhold(0.5);

        assertThat(rig.run(() -> {}).burstP99()).isLessThanOrEqualTo(2 * calmBurst(NODES));
    }

    /** As in {@code workloads/slow-node.json}, the node still keeps up with its steady load. */
    @Test
    void aNodeThatBeginsToStarveJustBeforeABurstDoesNotMakeItsTail() {
        var rig = new Rig(Collections.nCopies(Integer.getInteger("nodes", 3), 1.0), Rig.SEED);

        Figures figures = rig.run(() -> rig.world.after(
                Duration.ofSeconds(Rig.BURST - Rig.START - 2),
                () -> rig.node(1).crawl(Duration.ofMillis(40), Duration.ofMillis(60))));

        assertThat(figures.burstP99()).isLessThan(2.5);
        assertThat(figures.appendP99(OTHERS)).isLessThan(ORDINARY_APPEND);
    }

    @Test
    void aNodeThatStuttersIsRelieved() {
        assertRelievedAndReplaced(node -> node.crawl(Duration.ofMillis(100), Duration.ofMillis(700)));
    }

    @Test
    void aNodeWhoseLinkToTheStoreLosesPacketsIsRelieved() {
        assertRelieved(new Rig(NODES), node -> node.host().storeLink().lose(0.3));
    }

    @Test
    void logsLeaveABucketThatCarriesAFifthOfItsUploads() {
        var rig = new Rig(NODES);
        int bucket = Rig.BUCKETS - 1;
        Figures figures = rig.run(() -> {
            rig.blameBucket(bucket);
            Wire.Pair link = rig.cluster.store().linkOf(bucket);
            link.narrowTo(link.in().carriedBytes() / Rig.START / 5);
        });

        assertSoftly(limits -> {
            limits.assertThat(figures.served(AFFECTED)).as("served").isGreaterThanOrEqualTo(0.9);
            limits.assertThat(figures.appendP99(AFFECTED, 10))
                    .as("their appends after 10 s")
                    .isLessThan(ORDINARY_APPEND);
            limits.assertThat(figures.appendP99(OTHERS)).as("others' appends").isLessThanOrEqualTo(2);
        });
    }

    private static void assertRelievedAndReplaced(Consumer<Machine> trouble) {
        var rig = new Rig(NODES);
        assertThat(assertRelieved(rig, trouble).replacedIn(rig.node(1)))
                .as("replaced in")
                .isLessThanOrEqualTo(5);
    }

    private static Figures assertRelieved(Rig rig, Consumer<Machine> trouble) {
        double calmBurst = calmBurst(NODES);
        Machine slow = rig.node(1);
        Figures figures = rig.run(() -> {
            rig.blame(slow);
            trouble.accept(slow);
        });

        assertSoftly(limits -> {
            limits.assertThat(figures.relievedIn(slow)).as("relieved in").isLessThanOrEqualTo(5);
            limits.assertThat(figures.served(AFFECTED)).as("served").isGreaterThanOrEqualTo(0.9);
            limits.assertThat(figures.burstP99()).as("burst").isLessThanOrEqualTo(2 * calmBurst);
        });
        return figures;
    }

    /** The burst's p99 without trouble. */
    private static double calmBurst(int nodes) {
        return CALM_BURSTS.computeIfAbsent(nodes, _ -> {
            Figures calm = new Rig(nodes).run(() -> {});
            assertThat(calm.served(OTHERS)).isBetween(0.99, 1.01);
            assertThat(calm.appendP99(OTHERS)).isLessThan(ORDINARY_APPEND);
            assertThat(calm.events().takeovers()).isZero();
            return calm.burstP99();
        });
    }
}
