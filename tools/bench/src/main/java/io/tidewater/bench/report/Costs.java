package io.tidewater.bench.report;

import io.tidewater.bench.history.Sample;
import io.tidewater.bench.history.Sample.StoreRequests;
import io.tidewater.bench.history.Sample.Traffic;
import io.tidewater.bench.history.Sample.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the cluster used over some of a run's seconds. Every figure is null if none of them was sampled. */
final class Costs {
    private final List<Step> steps;

    /** From one sample to the next, which is a second unless the monitor was held up. */
    private record Step(int second, int seconds, Usage before, Usage after) {
        StoreRequests requests() {
            return after.requests().minus(before.requests());
        }

        double growthOf(ToDoubleFunction<Usage> total) {
            return total.applyAsDouble(after) - total.applyAsDouble(before);
        }

        double rateOf(ToDoubleFunction<Usage> total) {
            return rounded(growthOf(total) / seconds);
        }
    }

    private Costs(List<Step> steps) {
        this.steps = steps;
    }

    static Costs of(List<Sample> samples) {
        var steps = new ArrayList<Step>();
        for (int i = 1; i < samples.size(); i++) {
            Sample before = samples.get(i - 1);
            Sample after = samples.get(i);
            if (before.usage() != null && after.usage() != null) {
                steps.add(new Step(before.second(), after.second() - before.second(), before.usage(), after.usage()));
            }
        }
        return new Costs(steps);
    }

    static double rounded(double figure) {
        return Math.round(figure * 100) / 100.0;
    }

    Costs during(IntPredicate seconds) {
        return new Costs(
                steps.stream().filter(step -> seconds.test(step.second)).toList());
    }

    Costs orElse(Costs other) {
        return steps.isEmpty() ? other : this;
    }

    @Nullable
    StoreRequests requests() {
        return steps.stream().map(Step::requests).reduce(StoreRequests::plus).orElse(null);
    }

    @Nullable
    Double dollarsPerHour() {
        return rateOf(usage -> usage.requests().dollars() * 3600);
    }

    @Nullable
    Traffic traffic() {
        return steps.stream()
                .map(step -> step.after.traffic().minus(step.before.traffic()))
                .reduce(Traffic::plus)
                .orElse(null);
    }

    @Nullable
    Double trafficDollarsPerHour() {
        return rateOf(usage -> usage.traffic().dollars() * 3600);
    }

    /** What the store held at the end, at S3 Standard's $0.023 for a GiB. */
    @Nullable
    Double storageDollarsPerMonth() {
        return steps.isEmpty() ? null : rounded(steps.getLast().after.storedBytes() * 0.023 / (1 << 30));
    }

    @Nullable
    Double nodeCpuCores() {
        return rateOf(usage ->
                usage.nodeCpuSeconds().stream().mapToDouble(Double::doubleValue).sum());
    }

    int seconds() {
        return steps.stream().mapToInt(Step::seconds).sum();
    }

    /** The share of the nodes' requests that the blob service answered later than its profile asked. */
    double lateShare() {
        double requests =
                steps.stream().mapToLong(step -> step.requests().total()).sum();
        return steps.stream()
                        .mapToDouble(step -> step.growthOf(Usage::lateAnswers))
                        .sum()
                / Math.max(1, requests);
    }

    @Nullable
    Double blobCpuCores() {
        return rateOf(Usage::blobCpuSeconds);
    }

    @Nullable
    Long nodePeakRssMb() {
        return steps.stream()
                .map(step -> step.after.nodePeakRssMb())
                .max(Long::compare)
                .orElse(null);
    }

    Report.@Nullable Cost at(int second) {
        return steps.stream()
                .filter(step -> step.second == second)
                .findFirst()
                .map(step -> new Report.Cost(
                        IntStream.range(0, step.after.nodeCpuSeconds().size())
                                .mapToObj(node -> step.rateOf(
                                        usage -> usage.nodeCpuSeconds().get(node)))
                                .toList(),
                        step.after.nodeRssMb(),
                        step.rateOf(Usage::blobCpuSeconds),
                        step.rateOf(Usage::loadCpuSeconds),
                        step.requests(),
                        step.after.objects(),
                        step.after.storedBytes()))
                .orElse(null);
    }

    private @Nullable Double rateOf(ToDoubleFunction<Usage> total) {
        int seconds = seconds();
        return seconds == 0
                ? null
                : rounded(
                        steps.stream().mapToDouble(step -> step.growthOf(total)).sum() / seconds);
    }
}
