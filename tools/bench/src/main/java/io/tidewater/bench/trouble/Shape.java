package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.cluster.Cores;
import io.tidewater.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How many nodes a scenario has, and how large they are. They share the first CPUs, and the harness has the rest.
 *
 * @param small whether a node has a tenth of the default budgets, and no optimizing compiler
 */
record Shape(TroubleOptions options, int nodes, int nodeCores, String heap, boolean small) {
    static final int BUCKETS = 4;

    /** A small node has a tenth of a real one's load, so these fill in as many seconds as the defaults do. */
    private static final Map<String, String> SMALL_SETTINGS = Map.of(
            "row-memory", "205MiB",
            "request-memory", "21MiB",
            "waiting-requests", "10000",
            "connections", "1300",
            "cache-size", "256MiB");

    /** On half a core the optimizing compiler would run for longer than the scenario does. */
    private static final List<String> QUICK_COMPILER =
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining");

    Shape {
        if (nodeCores >= options.cpus().size()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "this scenario needs more than " + nodeCores + " cores");
        }
    }

    /** Small nodes, two to a core, on half of the cores. */
    static Shape usual(TroubleOptions options) {
        return twoToACore(options, options.cpus().size() / 2);
    }

    static Shape twoToACore(TroubleOptions options, int usualCores) {
        int cores = Objects.requireNonNullElse(options.nodeCores(), usualCores);
        return new Shape(options, Objects.requireNonNullElse(options.nodes(), 2 * cores), cores, "1g", true);
    }

    static Shape threeToACore(TroubleOptions options) {
        int nodes = Objects.requireNonNullElse(options.nodes(), 3);
        return new Shape(
                options, nodes, Objects.requireNonNullElse(options.nodeCores(), Math.ceilDiv(nodes, 3)), "512m", true);
    }

    static Shape threeLarge(TroubleOptions options, String heap) {
        return new Shape(
                options,
                Objects.requireNonNullElse(options.nodes(), 3),
                Objects.requireNonNullElse(options.nodeCores(), options.cpus().size() / 2),
                heap,
                false);
    }

    /** @param founders the nodes that the cluster begins with */
    Map<String, String> settings(int founders) {
        var settings = new HashMap<>(small ? SMALL_SETTINGS : Map.of("cache-size", "1GiB"));
        settings.put("shards", Integer.toString(4 * founders));
        // The default, in place of the workload's figure.
        settings.put("workers", "0");
        settings.putAll(options.settings());
        return settings;
    }

    List<String> jvmFlags() {
        var flags = new ArrayList<>(List.of("-Xms" + heap, "-Xmx" + heap, "-XX:+UseG1GC"));
        flags.addAll(small ? QUICK_COMPILER : List.of());
        flags.addAll(options.jvmFlags());
        return flags;
    }

    /** Before a cluster is made, so that the blob service and the load inherit the harness's CPUs. */
    void confineHarness() throws IOException {
        Cores.confineThisProcess(
                options.cpus().subList(nodeCores, options.cpus().size()));
    }

    /** Before the cluster starts: pins its nodes, and leaves TLS off their way to the store. */
    void arrange(LocalCluster cluster) {
        List<Integer> cpus = options.cpus();
        for (int node = 0; node < nodes; node++) {
            int first = node * nodeCores / nodes;
            cluster.node(node)
                    .pinTo(cpus.subList(first, Math.max(first + 1, (node + 1) * nodeCores / nodes)))
                    .set("endpoint", cluster.blob().url());
        }
    }

    void describeIn(ObjectNode figures) {
        figures.put("nodes", nodes);
        figures.put("node_cores", nodeCores);
        figures.put("harness_cores", options.cpus().size() - nodeCores);
    }
}
