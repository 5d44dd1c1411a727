package io.tidewater.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.Latencies.Summary;
import io.tidewater.bench.history.Sample;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcome of a run. {@code workloads/REPORT.md} defines each key. What could not be measured is null. */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record Report(
        String workload,
        long seed,
        boolean passed,
        Map<String, String> settings,
        List<String> problems,
        long rowsOffered,
        long rowsAcknowledged,
        long rowsLost,
        long rowsDuplicated,
        long rowsWrong,
        long falseCheckpoints,
        long unfinished,
        long failures,
        Summary appendMs,
        Summary checkpointMs,
        Summary sealMs,
        Summary watchMs,
        Summary replacementMs,
        Summary scanMs,
        Summary baseScanMs,
        Summary untilReadMs,
        Summary untilCommittedMs,
        Summary replacementUntilCommittedMs,
        long checkpointClients,
        long checkpointRequests,
        long checkpointRejections,
        double longestWriteGapMs,
        double longestStreamGapMs,
        Stalls stalls,
        @Nullable Double oldestUnmergedS,
        Sample.@Nullable StoreRequests storeRequests,
        @Nullable Double storeDollarsPerHour,
        @Nullable Double steadyStoreDollarsPerHour,
        Sample.@Nullable Traffic crossZone,
        @Nullable Double trafficDollarsPerHour,
        @Nullable Double storageDollarsPerMonth,
        @Nullable Double nodeCpuCores,
        @Nullable Double overallNodeCpuCores,
        @Nullable Double nodeCpuCoresBeforeBurst,
        @Nullable Double nodeCpuMsPerCheckpoint,
        @Nullable Long nodePeakRssMb,
        @Nullable Double blobCpuCores,
        Generator generator,
        List<String> limitedBy,
        Checks checks,
        List<FaultEvent> faults,
        List<BurstFigures> bursts,
        List<Second> timeline) {

    /** The load itself. Lateness is how long after it fell due each flush, arrival and read was begun. */
    public record Generator(int processes, double cpuCores, Summary latenessMs) {}

    public record Checks(int snapshots, int snapshotsExpired, double receiptsS, int tables, double tablesS) {}

    public record BurstFigures(
            int entry,
            int firing,
            double atS,
            Summary checkpointMs,
            Summary sealMs,
            Summary watchMs,
            Summary replacementMs,
            Summary untilReadMs,
            Summary untilCommittedMs,
            Summary appendMs,
            long requests) {}

    /** The appends that fell due in one second, what it cost, and the backlog at its end. */
    public record Second(
            int second,
            long rows,
            @Nullable Summary appendMs,
            @Nullable Cost cost,
            Sample.@Nullable Backlog backlog) {}

    public record Cost(
            List<Double> nodeCpuCores,
            List<Long> nodeRssMb,
            double blobCpuCores,
            double loadCpuCores,
            Sample.StoreRequests storeRequests,
            long objects,
            long storedBytes) {}

    public String json() {
        try {
            return Wire.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One screen, whose last line has the headline figures. */
    public String summary() {
        return new ReportText(this).render();
    }
}
