package io.tidewater.bench.trouble;

import io.tidewater.bench.load.Part;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What may be varied in any scenario.
 *
 * @param workloads the folder of the loads that scenarios start from
 * @param cpus those that the nodes and the harness divide between them
 * @param nodes replaces the scenario's number of nodes
 * @param nodeCores replaces the number of cores that all nodes share
 * @param rate multiplies the rows a second
 * @param longerSeconds puts the last burst and the end off
 * @param capacity in rows a second, if it is known, which spares an overload from finding it first
 * @param tableCounts those at which {@code many-tables} measures
 * @param keep gets the logs, the workload and a timeline
 */
public record TroubleOptions(
        Path workloads,
        List<Integer> cpus,
        int port,
        @Nullable Integer nodes,
        @Nullable Integer nodeCores,
        double rate,
        int longerSeconds,
        @Nullable Long seed,
        @Nullable Double capacity,
        List<Integer> tableCounts,
        Map<String, String> settings,
        List<String> jvmFlags,
        @Nullable Path nodeBuild,
        Part checked,
        @Nullable Path keep,
        Consumer<String> narration) {}
