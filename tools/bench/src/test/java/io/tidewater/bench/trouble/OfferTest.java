package io.tidewater.bench.trouble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.bench.load.Part;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OfferTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 6, 12})
    void eachNodeGetsTheSameLoadInAClusterOfAnySize(int nodes) throws IOException {
        Plan plan = planOf(offer("steady", nodes));

        assertThat(plan.streams()).hasSize(960 * nodes);
        assertThat(plan.jobs()).hasSize(192 * nodes);
        assertThat(plan.arrivals()).hasSize(4 * 40 * nodes);
        assertThat(rate(plan, 10, 90)).isCloseTo(15_000L * nodes, withinPercentage(1));
    }

    @Test
    void aSurgeMultipliesTheRowsOnlyWhileItLasts() throws IOException {
        Offer offer = offer("steady", 4);
        offer.add(List.of(new Offer.Surge(Offer.START, Offer.END, 6.3)));
        Plan plan = planOf(offer);

        assertThat(rate(plan, 10, 30)).isCloseTo(60_000, withinPercentage(1));
        assertThat(rate(plan, 31, 60)).isCloseTo(438_000, withinPercentage(1));
        assertThat(rate(plan, 61, 90)).isCloseTo(60_000, withinPercentage(1));
        assertThat(plan.arrivals())
                .allMatch(arrival -> arrival.tables().getFirst().name().startsWith("events"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"hot", "scale"})
    void theOtherLoadsScaleToo(String name) throws IOException {
        assertThat(planOf(offer(name, 8)).totalRows())
                .isCloseTo(2 * planOf(offer(name, 4)).totalRows(), withinPercentage(1));
    }

    private static long rate(Plan plan, int from, int to) {
        return plan.streams().stream()
                        .mapToLong(stream ->
                                stream.rowsDueBefore(to * 1_000_000L) - stream.rowsDueBefore(from * 1_000_000L))
                        .sum()
                / (to - from);
    }

    private static Plan planOf(Offer offer) {
        return new Plan(WorkloadFile.parse(offer.json()).workload());
    }

    private static Offer offer(String name, int cpus) throws IOException {
        var options = new TroubleOptions(
                Path.of("../../workloads/trouble"),
                IntStream.range(0, cpus).boxed().toList(),
                0,
                null,
                null,
                1,
                0,
                null,
                null,
                List.of(),
                Map.of(),
                List.of(),
                null,
                Part.WHOLE,
                null,
                _ -> {});
        return new Offer(name, Shape.usual(options));
    }
}
