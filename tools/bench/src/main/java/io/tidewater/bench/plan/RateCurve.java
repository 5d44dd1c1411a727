package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload.RateChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** A group's rate over time, as a multiple of its rate before rate changes. */
final class RateCurve {
    private final long[] startMicros;
    private final double[] factors;
    private final double[] secondsBefore;

    private record Edge(double factor, boolean begins) {}

    RateCurve(List<RateChange> changes) {
        var edges = new TreeMap<Long, List<Edge>>();
        edges.put(0L, new ArrayList<>());
        for (RateChange change : changes) {
            for (int firing = 0; firing < change.schedule().firings(); firing++) {
                long start = change.schedule().timeOf(firing);
                edges.computeIfAbsent(start, _ -> new ArrayList<>()).add(new Edge(change.factor(), true));
                edges.computeIfAbsent(start + change.forMicros(), _ -> new ArrayList<>())
                        .add(new Edge(change.factor(), false));
            }
        }
        startMicros = edges.keySet().stream().mapToLong(Long::longValue).toArray();
        factors = new double[startMicros.length];
        secondsBefore = new double[startMicros.length];
        // A running product could not divide a factor of zero out again.
        var active = new ArrayList<Double>();
        int step = 0;
        for (List<Edge> here : edges.values()) {
            for (Edge edge : here) {
                if (edge.begins()) {
                    active.add(edge.factor());
                } else {
                    active.remove(Double.valueOf(edge.factor()));
                }
            }
            factors[step] = active.stream().reduce(1.0, (a, b) -> a * b);
            secondsBefore[step] = step == 0 ? 0 : within(step - 1, startMicros[step]);
            step++;
        }
    }

    /** The integral of the factor from time 0: how many seconds at the unchanged rate have passed. */
    double secondsBy(long micros) {
        int found = Arrays.binarySearch(startMicros, micros);
        return within(found >= 0 ? found : -found - 2, micros);
    }

    private double within(int step, long micros) {
        return secondsBefore[step] + factors[step] * ((double) (micros - startMicros[step]) / 1e6);
    }
}
