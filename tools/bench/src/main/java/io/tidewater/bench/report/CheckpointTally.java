package io.tidewater.bench.report;

import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Arrival.Role;
import io.tidewater.bench.plan.Plan;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The checkpoints of a run, overall and by burst. */
final class CheckpointTally {
    final Waits overall = new Waits();
    final List<Burst> bursts;
    final long unfinished;
    final long uncommitted;

    CheckpointTally(Plan plan, List<History> histories) {
        var succeeded = new BitSet();
        Map<Integer, List<History.Commit>> commits = histories.stream()
                .flatMap(history -> history.commits().stream())
                .collect(Collectors.groupingBy(History.Commit::arrival));
        commits.entrySet()
                .removeIf(job -> job.getValue().stream()
                                .map(History.Commit::table)
                                .distinct()
                                .count()
                        < plan.arrivals().get(job.getKey()).tables().size());
        Map<Long, Burst> byFiring = new TreeMap<>();
        for (History history : histories) {
            Map<Integer, List<History.Scan>> reads = history.scans().stream()
                    .filter(scan -> scan.arrival() != null)
                    .collect(Collectors.groupingBy(scan -> Objects.requireNonNull(scan.arrival())));
            for (History.Checkpoint checkpoint : history.checkpoints()) {
                Arrival arrival = plan.arrivals().get(checkpoint.arrival());
                if (succeeded.get(arrival.number())) {
                    // A batch job that had to begin again has checkpointed more than once.
                    continue;
                }
                succeeded.set(arrival.number(), checkpoint.success() != null);
                if (arrival.dueMicros() >= plan.workload().warmupMicros()) {
                    Burst burst = byFiring.computeIfAbsent(
                            (long) arrival.entry() << 32 | arrival.firing(), _ -> burstOf(plan, arrival));
                    List<History.Scan> read = reads.getOrDefault(arrival.number(), List.of());
                    for (Waits waits : List.of(overall, burst.waits())) {
                        waits.add(arrival, checkpoint);
                        if (commits.containsKey(arrival.number())) {
                            waits.addCommit(
                                    arrival,
                                    commits.get(arrival.number()).getLast().endedMicros());
                        }
                        if (read.size() == arrival.tables().size()) {
                            waits.addRead(arrival, read.getLast().endedMicros());
                        }
                    }
                }
            }
        }
        bursts = List.copyOf(byFiring.values());
        uncommitted = plan.arrivals().stream()
                .filter(arrival -> arrival.role() != Role.VANISHES && arrival.commit() != null)
                .filter(arrival -> succeeded.get(arrival.number()) && !commits.containsKey(arrival.number()))
                .count();
        unfinished = plan.arrivals().stream()
                .filter(arrival -> arrival.role() != Role.VANISHES && !succeeded.get(arrival.number()))
                .count();
    }

    private static Burst burstOf(Plan plan, Arrival arrival) {
        long at = plan.workload().checkpoints().get(arrival.entry()).schedule().timeOf(arrival.firing());
        return new Burst(arrival.entry(), arrival.firing(), at, new Waits(), Latencies.rough());
    }
}
