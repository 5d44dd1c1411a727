package io.tidewater.bench.report;

import io.tidewater.api.text.Words;
import io.tidewater.bench.history.Latencies.Summary;
import io.tidewater.bench.history.Sample.StoreRequests;
import io.tidewater.bench.history.Sample.Traffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A report as one screen of text. */
final class ReportText {
    private static final int BURSTS_SHOWN = 4;
    private static final int PROBLEMS_SHOWN = 8;
    private static final int LIMITS_SHOWN = 4;

    private final Report report;
    private final List<String> lines = new ArrayList<>();

    ReportText(Report report) {
        this.report = report;
    }

    String render() {
        addWaits();
        lines.add("");
        addWork();
        addCosts();
        addStalls();
        report.problems().stream().limit(PROBLEMS_SHOWN).forEach(problem -> add("problem      %s", problem));
        lines.add("");
        addHeadline();
        return String.join("\n", lines);
    }

    private void addWaits() {
        add("%-36s %11s %8s %8s %8s", "waits in ms", "count", "p50", "p99", "max");
        addWait("append", report.appendMs());
        addWait("checkpoint", report.checkpointMs());
        addWait("  seal", report.sealMs());
        addWait("  watch", report.watchMs());
        report.bursts().stream()
                .sorted(Comparator.comparingLong(burst -> -burst.checkpointMs().count()))
                .limit(BURSTS_SHOWN)
                .forEach(burst -> {
                    addWait("  entry " + burst.entry() + " at " + burst.atS() + " s", burst.checkpointMs());
                    addWait("    until committed", burst.untilCommittedMs());
                    addWait("    appends meanwhile", burst.appendMs());
                });
        addWait("replacement checkpoint", report.replacementMs());
        addWait("scan", report.scanMs());
        addWait("base scan", report.baseScanMs());
        addWait("from arrival until read", report.untilReadMs());
        addWait("from arrival until committed", report.untilCommittedMs());
        addWait("  of a replacement", report.replacementUntilCommittedMs());
        addWait("the generator's own lateness", report.generator().latenessMs());
    }

    private void addWait(String name, Summary waits) {
        if (waits.count() > 0) {
            add("%-36s %,11d %,8.0f %,8.0f %,8.0f", name, waits.count(), waits.p50(), waits.p99(), waits.max());
        }
    }

    private void addWork() {
        add(
                "rows         %,d offered, %,d acknowledged, %,d lost, %,d duplicated, %,d wrong",
                report.rowsOffered(),
                report.rowsAcknowledged(),
                report.rowsLost(),
                report.rowsDuplicated(),
                report.rowsWrong());
        add(
                "checkpoints  %,d clients, %,d requests, %,d rejected, %,d false",
                report.checkpointClients(),
                report.checkpointRequests(),
                report.checkpointRejections(),
                report.falseCheckpoints());
        Report.Checks checks = report.checks();
        add(
                "checked      %s with Iceberg in %.1f s, every value of %s in %.1f s",
                Words.counted(checks.snapshots(), "snapshot"),
                checks.receiptsS(),
                Words.counted(checks.tables(), "table"),
                checks.tablesS());
        if (checks.snapshotsExpired() > 0) {
            add("unchecked    %s past readable_until", Words.counted(checks.snapshotsExpired(), "snapshot"));
        }
        if (!report.faults().isEmpty()) {
            long skipped = report.faults().stream()
                    .filter(fault -> fault.skipped() != null)
                    .count();
            add("faults       %d carried out, %d skipped", report.faults().size() - skipped, skipped);
        }
    }

    private void addCosts() {
        StoreRequests requests = report.storeRequests();
        if (requests != null) {
            add(
                    "store        %,d PUT, %,d GET, %,d LIST, %,d DELETE, %,d throttled; $%s an hour when steady",
                    requests.put(),
                    requests.get(),
                    requests.list(),
                    requests.delete(),
                    requests.throttled(),
                    figure(report.steadyStoreDollarsPerHour()));
            add("storage      $%s a month for what is stored at the end", figure(report.storageDollarsPerMonth()));
            Traffic traffic = report.crossZone();
            if (traffic != null && !traffic.equals(Traffic.NONE)) {
                add(
                        "zones        %,d MB crossed from jobs and %,d MB between nodes; $%s an hour",
                        traffic.jobBytes() / 1_000_000,
                        traffic.nodeBytes() / 1_000_000,
                        figure(report.trafficDollarsPerHour()));
            }
            add(
                    "nodes        %s cores when steady, %s overall; at most %,d MB each; oldest unmerged row %s s",
                    figure(report.nodeCpuCores()),
                    figure(report.overallNodeCpuCores()),
                    report.nodePeakRssMb(),
                    figure(report.oldestUnmergedS()));
        }
        if (report.nodeCpuMsPerCheckpoint() != null) {
            add(
                    "             %s cores in the minute before the burst, and %s ms more for each checkpoint",
                    figure(report.nodeCpuCoresBeforeBurst()), figure(report.nodeCpuMsPerCheckpoint()));
        }
        add(
                "harness      generator %s cores in %s, blob service %s cores",
                figure(report.generator().cpuCores()),
                Words.counted(report.generator().processes(), "process"),
                figure(report.blobCpuCores()));
        report.limitedBy().stream().limit(LIMITS_SHOWN).forEach(limit -> add("limited by   %s", limit));
    }

    private void addStalls() {
        Stalls stalls = report.stalls();
        add(
                "stalls       %s with an append p99 over 1 s, at worst %,.0f ms; longest gap in writes %,.0f ms",
                Words.counted(stalls.slowSeconds().size(), "second"),
                stalls.worstSecondMs(),
                report.longestWriteGapMs());
        Double worst = stalls.worstBurstMs();
        Double calm = stalls.calmBurstMs();
        if (!report.faults().isEmpty() && worst != null && calm != null) {
            add(
                    "             worst burst %,.0f ms, which is %.2f times a calm one of %,.0f ms",
                    worst, worst / calm, calm);
        }
    }

    private void addHeadline() {
        String verdict =
                report.passed() ? "passed" : String.format(Locale.ROOT, "FAILED (%,d unfinished)", report.unfinished());
        add(
                "%s %s: checkpoint p99 %.0f ms, append p99 %.0f ms, write gap %.0f ms, %s cores, $%s an hour%s",
                report.workload(),
                verdict,
                report.checkpointMs().p99(),
                report.appendMs().p99(),
                report.longestWriteGapMs(),
                figure(report.nodeCpuCores()),
                figure(report.storeDollarsPerHour()),
                report.limitedBy().isEmpty() ? "" : "; limited by the harness");
    }

    private static String figure(@Nullable Double value) {
        return value == null ? "?" : String.format(Locale.ROOT, "%.2f", value);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, @Nullable Object... figures) {
        lines.add(String.format(Locale.ROOT, format, figures));
    }
}
