package io.tidewater.bench.history;

import java.nio.file.Path;
import java.util.List;

/**
 * The histories of one machine's load processes, which share a clock. A part file holds one.
 *
 * @param workload the workload's JSON
 * @param namespace where its tables are
 * @param part which of {@code parts} machines this is
 */
public record Recording(
        String workload,
        String namespace,
        int part,
        int parts,
        List<History> histories,
        List<Sample> samples,
        List<FaultEvent> faults) {
    public void write(Path file) {
        CborFiles.write(file, this);
    }

    public static Recording read(Path file) {
        return CborFiles.read(file, Recording.class);
    }
}
