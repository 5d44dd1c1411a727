package io.tidewater.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.Latencies.Summary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much the clients noticed of a run's faults. A percentile over the whole run hides a stall of a few seconds.
 *
 * @param slowSeconds the seconds whose appends had a p99 over one second
 * @param worstBurstMs the highest checkpoint p99 of any burst
 * @param calmBurstMs the median checkpoint p99 of the bursts that had ended before the first fault
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record Stalls(
        List<Integer> slowSeconds,
        double worstSecondMs,
        @Nullable Double worstBurstMs,
        @Nullable Double calmBurstMs) {
    private static final double SLOW_MS = 1000;

    /** Takes the measured seconds, and the bursts that were larger than the pool of workers. */
    static Stalls of(List<Report.Second> seconds, List<Report.BurstFigures> bursts, List<FaultEvent> faults) {
        double firstFaultS = faults.stream()
                .filter(fault -> fault.skipped() == null)
                .mapToDouble(FaultEvent::atS)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        List<Double> calm = bursts.stream()
                .filter(burst -> burst.atS() + burst.checkpointMs().max() / 1e3 < firstFaultS)
                .map(burst -> burst.checkpointMs().p99())
                .sorted()
                .toList();
        return new Stalls(
                seconds.stream()
                        .filter(second -> appendP99(second) > SLOW_MS)
                        .map(Report.Second::second)
                        .toList(),
                seconds.stream().mapToDouble(Stalls::appendP99).max().orElse(0),
                bursts.stream()
                        .map(burst -> burst.checkpointMs().p99())
                        .max(Double::compare)
                        .orElse(null),
                calm.isEmpty() ? null : calm.get((calm.size() - 1) / 2));
    }

    private static double appendP99(Report.Second second) {
        Summary waits = second.appendMs();
        return waits == null ? 0 : waits.p99();
    }
}
