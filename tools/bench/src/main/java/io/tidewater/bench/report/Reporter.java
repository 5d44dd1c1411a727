package io.tidewater.bench.report;

import io.tidewater.bench.check.Findings;
import io.tidewater.bench.check.Findings.Kind;
import io.tidewater.bench.check.Ledger;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.history.Sample;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.Workload;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Works out a run's figures from its recordings. */
public final class Reporter {
    private final Plan plan;
    private final Workload workload;
    private final List<History> histories;
    private final List<History.Scan> scans;
    private final List<List<Sample>> machines;
    private final List<Sample> samples;
    private final List<Burst> largeBursts;
    private final List<FaultEvent> faults;
    private final CheckpointTally checkpoints;
    private final AppendTally appends;

    public Reporter(Plan plan, List<Recording> recordings, Ledger ledger) {
        this.plan = plan;
        this.workload = plan.workload();
        this.histories = recordings.stream()
                .flatMap(recording -> recording.histories().stream())
                .toList();
        this.scans =
                histories.stream().flatMap(history -> history.scans().stream()).toList();
        this.machines = recordings.stream().map(Recording::samples).toList();
        this.samples = machines.getFirst();
        this.faults = recordings.getFirst().faults();
        this.checkpoints = new CheckpointTally(plan, histories);
        this.largeBursts = checkpoints.bursts.stream()
                .filter(burst -> burst.waits().clients > workload.workers())
                .sorted(Comparator.comparingLong(Burst::atMicros))
                .toList();
        this.appends = new AppendTally(plan, ledger, checkpoints.bursts);
    }

    /** Adds the unfinished work to {@code findings}, which must hold those of every check by now. */
    public Report report(Findings findings, Report.Checks checks, Map<String, String> settings) {
        addUnfinished(findings, appends.unfinished, "appends were never acknowledged");
        addUnfinished(findings, checkpoints.unfinished, "checkpoint clients never succeeded");
        addUnfinished(findings, checkpoints.uncommitted, "batch jobs never committed");
        addUnfinished(findings, unfinishedReads(), "reads never finished");
        Costs all = Costs.of(samples);
        Costs measured = all.during(this::isMeasured);
        Costs steady = measured.during(this::isSteady).orElse(measured);
        Double beforeBurst = measured.during(this::isSteady)
                .during(this::isInMinuteBeforeBurst)
                .nodeCpuCores();
        Report.Generator generator = generator();
        Waits waits = checkpoints.overall;
        List<Report.Second> timeline = timeline(all);
        return new Report(
                workload.name(),
                workload.seed(),
                findings.descriptions().isEmpty(),
                settings,
                findings.descriptions(),
                plan.totalRows(),
                appends.rowsAcknowledged,
                findings.count(Kind.LOST),
                findings.count(Kind.DUPLICATED),
                findings.count(Kind.WRONG),
                findings.count(Kind.FALSE_CHECKPOINT),
                findings.count(Kind.UNFINISHED),
                findings.count(Kind.FAILURE),
                appends.overall.summary(),
                waits.whole.summary(),
                waits.seal.summary(),
                waits.watch.summary(),
                waits.replacements.summary(),
                scanWaits(false),
                scanWaits(true),
                waits.untilRead.summary(),
                waits.untilCommitted.summary(),
                waits.replacementsUntilCommitted.summary(),
                waits.clients,
                waits.requests,
                waits.rejections,
                Latencies.millis(appends.longestTableGapMicros),
                Latencies.millis(appends.longestStreamGapMicros),
                Stalls.of(
                        timeline.stream()
                                .filter(each -> isMeasured(each.second()))
                                .toList(),
                        largeBursts.stream().map(Burst::figures).toList(),
                        faults),
                samples.stream()
                        .map(Sample::backlog)
                        .filter(Objects::nonNull)
                        .map(Sample.Backlog::oldestUnmergedS)
                        .max(Double::compare)
                        .orElse(null),
                measured.requests(),
                measured.dollarsPerHour(),
                steady.dollarsPerHour(),
                measured.traffic(),
                measured.trafficDollarsPerHour(),
                measured.storageDollarsPerMonth(),
                steady.nodeCpuCores(),
                measured.nodeCpuCores(),
                beforeBurst,
                cpuMillisPerCheckpoint(all, beforeBurst),
                all.nodePeakRssMb(),
                measured.blobCpuCores(),
                generator,
                limits(generator),
                checks,
                faults,
                checkpoints.bursts.stream().map(Burst::figures).toList(),
                timeline);
    }

    private static void addUnfinished(Findings findings, long count, String what) {
        findings.add(Kind.UNFINISHED, count, count + " " + what);
    }

    private long unfinishedReads() {
        long baseReads = histories.stream()
                .flatMap(history -> history.checkpoints().stream())
                .filter(checkpoint -> checkpoint.success() != null)
                .map(checkpoint -> plan.arrivals().get(checkpoint.arrival()))
                .filter(arrival -> arrival.read() != null && arrival.role() != Arrival.Role.VANISHES)
                .mapToLong(arrival -> arrival.tables().size())
                .sum();
        long finished = scans.stream()
                .filter(scan -> scan.arrival() == null
                        || plan.arrivals().get(scan.arrival()).role() != Arrival.Role.VANISHES)
                .count();
        return plan.reads().size() + baseReads - finished;
    }

    private boolean isMeasured(int second) {
        return second * 1e6 >= workload.warmupMicros() && second * 1e6 < workload.durationMicros();
    }

    /** No fault is on, and no burst larger than the pool is waiting. */
    private boolean isSteady(int second) {
        return !isInBurst(second)
                && faults.stream()
                        .noneMatch(fault -> fault.skipped() == null
                                && fault.atS() < second + 1
                                && second < fault.atS() + fault.forS());
    }

    private boolean isInBurst(int second) {
        return largeBursts.stream().anyMatch(burst -> burst.waitingIn(second));
    }

    private boolean isInMinuteBeforeBurst(int second) {
        long burst = largeBursts.isEmpty() ? 0 : largeBursts.getFirst().atMicros() / 1_000_000;
        return second < burst && second >= burst - 60;
    }

    /** What the nodes used in the large bursts' seconds beyond their usual cores, for each client that waited then. */
    private @Nullable Double cpuMillisPerCheckpoint(Costs all, @Nullable Double usualCores) {
        Costs bursts = all.during(this::isInBurst);
        Double cores = bursts.nodeCpuCores();
        long clients = checkpoints.bursts.stream()
                .filter(burst -> isInBurst((int) (burst.atMicros() / 1_000_000)))
                .mapToLong(burst -> burst.waits().clients)
                .sum();
        return cores == null || usualCores == null
                ? null
                : Costs.rounded((cores - usualCores) * bursts.seconds() * 1000 / clients);
    }

    private List<String> limits(Report.Generator generator) {
        var limits = new Limits(machines);
        double measuredMs = (workload.durationMicros() - workload.warmupMicros()) / 1e3;
        limits.judge("over the run", this::isMeasured, measuredMs, appends.overall.summary(), generator.latenessMs());
        for (Burst burst : largeBursts) {
            Latencies.Summary waits = burst.waits().whole.summary();
            String when = "in the burst at " + burst.atMicros() / 1e6 + " s";
            limits.judge(
                    when,
                    burst::waitingIn,
                    (burst.waits().lastEndMicros - burst.atMicros()) / 1e3,
                    waits,
                    burst.waits().lateness.summary());
        }
        return limits.found();
    }

    private Latencies.Summary scanWaits(boolean baseOnly) {
        var waits = new Latencies();
        scans.stream()
                .filter(scan -> (scan.arrival() != null) == baseOnly && scan.dueMicros() >= workload.warmupMicros())
                .forEach(scan -> waits.add(scan.endedMicros() - scan.dueMicros()));
        return waits.summary();
    }

    private Report.Generator generator() {
        var lateness = new Latencies();
        histories.forEach(history -> lateness.addEncoded(history.lateness()));
        double cpuMicros = histories.stream().mapToLong(History::cpuMicros).sum();
        return new Report.Generator(
                histories.size(), Costs.rounded(cpuMicros / workload.durationMicros()), lateness.summary());
    }

    private List<Report.Second> timeline(Costs costs) {
        var backlogs = new HashMap<Integer, Sample.Backlog>();
        for (Sample sample : samples) {
            if (sample.backlog() != null) {
                backlogs.put(sample.second() - 1, sample.backlog());
            }
        }
        int loaded = appends.seconds.size();
        return IntStream.range(
                        0,
                        Math.max(
                                loaded,
                                samples.isEmpty() ? 0 : samples.getLast().second()))
                .mapToObj(second -> new Report.Second(
                        second,
                        second < loaded ? appends.seconds.get(second).rows : 0,
                        second < loaded ? appends.seconds.get(second).waits.summary() : null,
                        costs.at(second),
                        backlogs.get(second)))
                .toList();
    }
}
