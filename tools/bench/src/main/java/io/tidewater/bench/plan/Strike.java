package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Fault;
import io.tidewater.bench.workload.Fault.Target;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** One firing of a fault. */
public record Strike(int entry, int firing, Fault fault) {
    /** In order of time, and then of the file. */
    public static List<Strike> all(Workload workload) {
        var strikes = new ArrayList<Strike>();
        for (int entry = 0; entry < workload.faults().size(); entry++) {
            Fault fault = workload.faults().get(entry);
            for (int firing = 0; firing < fault.schedule().firings(); firing++) {
                strikes.add(new Strike(entry, firing, fault));
            }
        }
        strikes.sort(Comparator.comparingLong(Strike::atMicros));
        return strikes;
    }

    public long atMicros() {
        return fault.schedule().timeOf(firing);
    }

    /**
     * The nodes that it hits.
     *
     * @param ownerOfGroup finds the node that now owns a group's first table
     */
    public List<Integer> nodes(Workload workload, ToIntFunction<String> ownerOfGroup) {
        Dice dice = Dice.seeded(workload.seed()).of("fault").of(entry).of(firing);
        return switch (fault.target()) {
            case Target.Indexes(List<Integer> nodes) -> nodes;
            case Target.AtRandom _ -> List.of((int) dice.below(workload.nodes()));
            case Target.InTurn _ -> List.of(firing % workload.nodes());
            case Target.All _ -> IntStream.range(0, workload.nodes()).boxed().toList();
            case Target.OwnerOf(String group) -> List.of(ownerOfGroup.applyAsInt(group));
        };
    }
}
