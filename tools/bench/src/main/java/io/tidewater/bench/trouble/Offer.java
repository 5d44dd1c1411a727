package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.workload.WorkloadFile;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** The workload of a scenario: a standard one, scaled to the number of nodes, to which the scenario adds its trouble. */
final class Offer {
    static final int START = 30;
    static final int BURST = 45;
    static final int END = 60;
    static final String SURGE = "surge";

    /** From 1,000 tablets on a node warms up, which on half a core takes 20 s, and a takeover counts some twice. */
    private static final int MOST_TABLES = 480;

    private static final int STEADY_TABLES_BESIDE_A_SURGE = 360;
    private static final int SURGE_TABLES = 120;

    /** A surge has a twelfth as many jobs and streams as the normal load, and they flush that much more often. */
    private static final int SURGE_CONCENTRATION = 12;

    private final ObjectNode root;
    private final ObjectNode group;
    private final ObjectNode jobs;
    private long normalRate;
    private int founders;

    /** From one second until another, jobs offer so many times the normal appends and rows, on top of them. */
    record Surge(int from, int to, double times) {}

    Offer(String name, Shape shape) throws IOException {
        TroubleOptions options = shape.options();
        root = (ObjectNode)
                Wire.JSON.readTree(WorkloadFile.read(options.workloads().resolve(name + ".json"), options.seed())
                        .json());
        group = root.withObject("/groups/0");
        jobs = group.withObject("/jobs");
        founders = shape.nodes();

        double times = shape.nodes() / root.path("nodes").asDouble();
        root.put("nodes", shape.nodes());
        normalRate = multiply(root, "rows_per_s", times * options.rate());
        if (group.path("tables").asInt() > 1) {
            double streams = streams() * times;
            group.put("tables", Math.min(MOST_TABLES, multiply(group, "tables", times)));
            jobs.put(
                    "writers_per_table",
                    Math.round(streams / group.path("tables").asInt()));
            multiplyClients(times);
        }
        root.put("duration_s", root.path("duration_s").asInt() + options.longerSeconds());
        var last = (ObjectNode) bursts().get(bursts().size() - 1);
        last.put("at_s", last.path("at_s").asInt() + options.longerSeconds());
    }

    /** In rows a second, without any surge. */
    long normalRate() {
        return normalRate;
    }

    int founders() {
        return founders;
    }

    String json() {
        return root.toPrettyString();
    }

    /** Adds a fault that lasts from {@link #START} to {@link #END}, and gives it for its other keys. */
    ObjectNode fault(String kind) {
        return root.withArrayProperty("faults")
                .addObject()
                .put("kind", kind)
                .put("at_s", START)
                .put("for_s", END - START);
    }

    ObjectNode fault(String kind, List<Integer> nodes) {
        return fault(kind).set("node", Wire.JSON.valueToTree(nodes));
    }

    void lastUntil(int second) {
        root.put("duration_s", second);
    }

    void spreadOver(int tablets) {
        group.put("tablets", tablets);
    }

    void dropMiddleBurst() {
        bursts().removeIf(burst -> burst.path("at_s").asInt() == BURST);
    }

    /** Every job vanishes a second before the burst, and comes back with it. */
    void preemptEveryJob() {
        jobs.putArray("preempt")
                .addObject()
                .put("at_s", BURST - 1)
                .put("share", 1)
                .putArray("down_s")
                .add(1)
                .add(1);
    }

    /** Half of the nodes begin, under half of the load, and the others join at {@link #START}. */
    void beginWithHalf() {
        int nodes = founders;
        founders = nodes / 2;
        normalRate = multiply(root, "rows_per_s", 0.5);
        multiply(jobs, "writers_per_table", 0.5);
        multiplyClients(0.5);
        fault("join", IntStream.range(founders, nodes).boxed().toList()).remove("for_s");
    }

    void add(List<Surge> surges) {
        double whole = 1 + surges.stream().mapToDouble(Surge::times).sum();
        int streams = streams();
        multiply(root, "rows_per_s", whole);
        group.put("tables", STEADY_TABLES_BESIDE_A_SURGE).put("share", 1 / whole);
        jobs.put("writers_per_table", streams / STEADY_TABLES_BESIDE_A_SURGE);
        bursts().forEach(burst -> ((ObjectNode) burst).set("group", group.get("name")));

        int tables = SURGE_TABLES / surges.size();
        for (int number = 0; number < surges.size(); number++) {
            Surge surge = surges.get(number);
            String name = SURGE + number;
            ObjectNode added = group.deepCopy()
                    .put("name", name)
                    .put("tables", tables)
                    .put("skew", 0)
                    .put("share", surge.times / whole);
            added.putObject("jobs")
                    .put("count", jobs.path("count").asInt() / SURGE_CONCENTRATION)
                    .put("flush_ms", Math.max(1, jobs.path("flush_ms").asDouble() / SURGE_CONCENTRATION / surge.times))
                    .put("writers_per_table", Math.max(1, streams / SURGE_CONCENTRATION / tables));
            root.withArrayProperty("groups").add(added);
            silence(name, 0, surge.from);
            silence(name, surge.to, root.path("duration_s").asInt());
        }
    }

    private void silence(String name, int from, int seconds) {
        root.withArrayProperty("rate_changes")
                .addObject()
                .put("at_s", from)
                .put("for_s", seconds)
                .put("factor", 0)
                .put("group", name);
    }

    private int streams() {
        return group.path("tables").asInt() * jobs.path("writers_per_table").asInt();
    }

    private ArrayNode bursts() {
        return root.withArrayProperty("checkpoints");
    }

    private void multiplyClients(double times) {
        multiply(jobs, "count", times);
        bursts().forEach(burst -> multiply((ObjectNode) burst, "count", times));
    }

    private static long multiply(ObjectNode object, String key, double times) {
        long product = Math.round(object.path(key).asDouble() * times);
        object.put(key, product);
        return product;
    }
}
