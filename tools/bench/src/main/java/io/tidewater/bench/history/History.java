package io.tidewater.bench.history;

import io.tidewater.api.checkpoint.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one load process did and saw. Nothing in it has been judged, since that takes every process's acknowledgements.
 * Work that did not finish is absent.
 *
 * @param failures errors that no retry would cure
 * @param lateness by how much the process itself was late in starting work, as an encoded {@link Latencies}
 * @param cpuMicros the CPU time that it used from time 0
 */
public record History(
        List<AckLog> acks,
        List<Checkpoint> checkpoints,
        List<Scan> scans,
        List<Commit> commits,
        List<String> failures,
        byte[] lateness,
        long cpuMicros) {

    /**
     * One checkpoint client.
     *
     * @param success absent if it vanished first, failed, or was still waiting at the deadline
     * @param requests all that it sent for the checkpoint, those for routes included
     * @param rejections its calls that were answered "busy"
     */
    public record Checkpoint(
            int arrival,
            long beganMicros,
            int requests,
            int rejections,
            @Nullable Success success) {}

    /**
     * A checkpoint that succeeded.
     *
     * @param sealedMicros when its last seal was answered
     * @param receipts in the order of the client's tables
     */
    public record Success(long sealedMicros, long endedMicros, List<Receipt> receipts) {}

    /**
     * One finished read.
     *
     * @param arrival the checkpoint client that read the base table; absent for a background read
     * @param boundMicros it must have found the rows that were acknowledged before this
     * @param sinceMicros unless their flush was before this
     * @param dueMicros when its latency runs from
     */
    public record Scan(
            int table,
            @Nullable Integer arrival,
            long boundMicros,
            long sinceMicros,
            long dueMicros,
            long endedMicros,
            Sighting found) {}

    /**
     * A batch job's commit for one table, which was acknowledged.
     *
     * @param since the cursor that the job began with
     * @param read the input's rows from there to {@code position}
     */
    public record Commit(
            int arrival,
            int table,
            long number,
            @Nullable String since,
            String position,
            long endedMicros,
            Sighting read) {}
}
