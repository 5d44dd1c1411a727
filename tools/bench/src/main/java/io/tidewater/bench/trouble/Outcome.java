package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.report.Report;
import io.tidewater.bench.workload.Fault;
import io.tidewater.bench.workload.Workload;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Writes a trial's last line. workloads/REPORT.md defines its keys. */
record Outcome(ObjectNode figures, Workload workload, long normalRate, Tally tally, Watch watch) {
    /** The time that a cluster gets to react, before what it serves is counted. */
    private static final int GRACE_SECONDS = 5;

    /** The same after a step of the rate. */
    private static final int STEP_GRACE_SECONDS = 2;

    /** From one second until another, the load is so many times the normal one. */
    record Step(int from, int to, double times) {}

    void addFigures(Recording recording, long nodesDied) throws IOException {
        put("rows_per_s", normalRate);
        put("tables", tally.tables());
        put("append_s", byPhase(tally::appendWaits));
        var bursts = new TreeMap<Integer, Object>();
        workload.checkpoints().stream()
                .map(burst -> seconds(burst.schedule().atMicros()))
                .filter(at -> at >= seconds(workload.warmupMicros()))
                .forEach(at -> bursts.put(at, tally.checkpointWaits(at, at + 1)));
        put("checkpoint_s", bursts);
        put("goodput", byPhase((from, to) -> Tally.rounded((double) tally.rate(from, to) / normalRate)));
        put("served", tally.served(Offer.START + GRACE_SECONDS, Offer.END));
        troubleEndedAt(Offer.END);
        put("unfinished", tally.unfinished());

        Map<String, Long> events = watch.events();
        events.put("nodes_died", nodesDied);
        events.put(
                "client_failures",
                recording.histories().stream()
                        .mapToLong(history -> history.failures().size())
                        .sum());
        events.values().removeIf(count -> count == 0);
        put("events", events);
        put("cores", byPhase(this::cores));
        put("node_fds", beforeAndAtMost(second -> Collections.max(second.nodeFds())));
        put("store_fds", beforeAndAtMost(Watch.Second::storeFds));
        put("shards_at_end", watch.seconds().getLast().shards());

        recording.faults().stream()
                .filter(fault -> fault.kind().equals(Fault.Kind.ROLL.label()))
                .mapToDouble(fault -> fault.atS() + fault.forS())
                .max()
                .ifPresent(end -> troubleEndedAt((int) Math.round(end)).put("roll_s", Math.round(end) - Offer.START));
    }

    /** Work that is merely late does not fail a trial, since showing it is the purpose. A table that cannot be read does. */
    void addVerdict(Report report, int wrongAnswers, int tablesToRead) {
        put("wrong_counts", wrongAnswers + " of " + report.checks().tables());
        put(
                "correct",
                wrongAnswers == 0 && report.failures() == 0 && report.checks().tables() == tablesToRead);
        put("limited_by", report.limitedBy());
        put("problems", report.problems());
    }

    /** Recovery is counted from then. */
    Outcome troubleEndedAt(int second) {
        int normalFrom = tally.normalFrom();
        figures.put(
                "recovery_s",
                normalFrom > seconds(workload.durationMicros())
                        ? null
                        : Integer.valueOf(Math.max(0, normalFrom - second)));
        return this;
    }

    /** Gives the highest rate that was stored in any step. */
    long addSteps(List<Step> steps) {
        ArrayNode list = figures.putArray("steps");
        long highest = 0;
        for (Step step : steps) {
            int from = step.from + STEP_GRACE_SECONDS;
            highest = Math.max(highest, tally.rate(from, step.to));
            list.addObject()
                    .put("offered", Math.round(normalRate * step.times))
                    .put("stored", tally.rate(from, step.to))
                    .putPOJO("cores", cores(from, step.to))
                    .putPOJO("append_s", tally.appendWaits(from, step.to).get(Tally.ALL))
                    .putPOJO(
                            "checkpoint_s", tally.checkpointWaits(from, step.to).get(Tally.ALL));
        }
        return highest;
    }

    void addShareOf(double capacity) {
        int backlogGone = Math.clamp(tally.normalFrom() - 1, Offer.END, seconds(workload.durationMicros()));
        put("capacity", Math.round(capacity));
        put("of_capacity", Tally.rounded(tally.rate(Offer.START + GRACE_SECONDS, backlogGone) / capacity));
    }

    void addRelay() {
        figures.putObject("relay")
                .put("connections_before", watch.at(Offer.START - 1).relay().open())
                .put(
                        "opened_during",
                        watch.at(Offer.END).relay().opened()
                                - watch.at(Offer.START).relay().opened())
                .putArray("upload_mb_s")
                .add(uploadRate(seconds(workload.warmupMicros()) - 1, Offer.START - 1))
                .add(uploadRate(Offer.START + 1, Offer.END - 1));
    }

    /** One JSON object for each second. */
    List<String> timeline() {
        return IntStream.range(0, watch.seconds().size())
                .mapToObj(second -> {
                    ObjectNode line = Wire.JSON
                            .createObjectNode()
                            .put("second", second)
                            .put("rows", tally.rate(second, second + 1))
                            .put("streams_behind", tally.streamsBehind(second))
                            .putPOJO("append_s", tally.appendWaits(second, second + 1));
                    return line.setAll(Wire.JSON.<ObjectNode>valueToTree(watch.at(second)))
                            .toString();
                })
                .toList();
    }

    private double uploadRate(int from, int to) {
        return Tally.rounded(
                (watch.at(to).relay().uploadedBytes() - watch.at(from).relay().uploadedBytes()) / 1e6 / (to - from));
    }

    private ObjectNode cores(int from, int to) {
        return Wire.JSON
                .createObjectNode()
                .put(
                        "nodes",
                        Tally.rounded((watch.at(to).nodes() - watch.at(from).nodes()) / (to - from)))
                .put(
                        "harness",
                        Tally.rounded((watch.at(to).harness() - watch.at(from).harness()) / (to - from)));
    }

    private List<Integer> beforeAndAtMost(ToIntFunction<Watch.Second> count) {
        return List.of(
                count.applyAsInt(watch.at(Offer.START - 1)),
                watch.seconds().stream().skip(Offer.START).mapToInt(count).max().orElse(0));
    }

    /** Leaves out a phase that the load does not last through. */
    private Map<String, Object> byPhase(BiFunction<Integer, Integer, Object> figure) {
        List<String> names = List.of("before", "during", "after");
        int[] bounds = {seconds(workload.warmupMicros()), Offer.START, Offer.END, seconds(workload.durationMicros())};
        var phases = new LinkedHashMap<String, Object>();
        for (int i = 0; i < names.size(); i++) {
            if (bounds[i] < bounds[i + 1] && bounds[i + 1] <= bounds[names.size()]) {
                phases.put(names.get(i), figure.apply(bounds[i], bounds[i + 1]));
            }
        }
        return phases;
    }

    private void put(String key, Object value) {
        figures.set(key, Wire.JSON.valueToTree(value));
    }

    static int seconds(long micros) {
        return (int) (micros / 1_000_000);
    }
}
