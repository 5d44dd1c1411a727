package io.tidewater.bench.report;

import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Arrival.Role;
import io.tidewater.bench.plan.Plan;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The checkpoints of a run, overall and by burst. */
final class CheckpointTally {
    final Waits overall = new Waits();
    final List<Burst> bursts;
    final long unfinished;

    CheckpointTally(Plan plan, List<History> histories) {
        var succeeded = new BitSet();
        Map<Long, Burst> byFiring = new TreeMap<>();
        for (History history : histories) {
            for (History.Checkpoint checkpoint : history.checkpoints()) {
                Arrival arrival = plan.arrivals().get(checkpoint.arrival());
                succeeded.set(arrival.number(), checkpoint.success() != null);
                if (arrival.dueMicros() >= plan.workload().warmupMicros()) {
                    overall.add(arrival, checkpoint);
                    byFiring.computeIfAbsent(
                                    (long) arrival.entry() << 32 | arrival.firing(), _ -> burstOf(plan, arrival))
                            .waits()
                            .add(arrival, checkpoint);
                }
            }
        }
        bursts = List.copyOf(byFiring.values());
        unfinished = plan.arrivals().stream()
                .filter(arrival -> arrival.role() != Role.VANISHES && !succeeded.get(arrival.number()))
                .count();
    }

    private static Burst burstOf(Plan plan, Arrival arrival) {
        long at = plan.workload().checkpoints().get(arrival.entry()).schedule().timeOf(arrival.firing());
        return new Burst(arrival.entry(), arrival.firing(), at, new Waits(), Latencies.rough());
    }
}
