package io.tidewater.cli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.trouble.Scenario;
import io.tidewater.bench.trouble.TroubleOptions;
import io.tidewater.cluster.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command behind {@code scripts/trouble}. */
@Command(
        name = "scripts/trouble",
        sortOptions = false,
        usageHelpWidth = 110,
        description = {
            "Puts a cluster of small, real nodes through one kind of trouble, on this Linux machine, and checks every row.",
            "The nodes get the first half of the CPUs, two to each. The last line is the figures, as JSON: see docs/bench.md.",
            "",
            "  taskset -c 0-5 scripts/trouble bucket-down",
            ""
        })
public final class TroubleCommand implements Callable<Integer> {
    private static final int LEAST_CPUS = 4;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "One of those below.")
    private String name = "";

    @Option(names = "--port", paramLabel = "N", description = "The first of 100 ports. Default: any that are free.")
    private int port;

    @Option(names = "--nodes", paramLabel = "N", description = "Replaces the scenario's number of nodes.")
    private @Nullable Integer nodes;

    @Option(
            names = "--node-cores",
            paramLabel = "N",
            description = "Replaces the number of cores that all nodes share.")
    private @Nullable Integer nodeCores;

    @Option(names = "--rate", paramLabel = "FACTOR", description = "Multiplies the rows a second.")
    private double rate = 1;

    @Option(names = "--longer", paramLabel = "SECONDS", description = "Puts the last burst and the end off.")
    private int longer;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the workload's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--capacity",
            paramLabel = "ROWS",
            description = "What `capacity` has just found, so that an overload need not find it again.")
    private @Nullable Double capacity;

    @Option(
            names = "--tables",
            paramLabel = "N",
            split = ",",
            defaultValue = "3000,100000,300000",
            description = "The counts at which many-tables measures.")
    private List<Integer> tables = new ArrayList<>();

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For every node's JVM.")
    private List<String> jvmFlags = new ArrayList<>();

    @Option(names = "--node-build", paramLabel = "DIR", description = "Run the nodes of this other built checkout.")
    private @Nullable Path nodeBuild;

    @Option(names = "--check", paramLabel = "I/N", description = "Read back only share I of the tables, to save time.")
    private Part checked = Part.WHOLE;

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description = "Gets the logs, the workload and a timeline. The data is under TMPDIR, and is deleted.")
    private @Nullable Path keep;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        var command = new CommandLine(new TroubleCommand()).registerConverter(Part.class, Part::parse);
        command.getCommandSpec()
                .usageMessage()
                .footerHeading("%nScenarios:%n")
                .footer(Stream.of(Scenario.values())
                        .map(scenario -> "  %-19s%s".formatted(scenario.label(), scenario.description()))
                        .toArray(String[]::new));
        System.exit(command.execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = Stream.of(Scenario.values())
                .filter(known -> known.label().equals(name))
                .findFirst()
                .orElseThrow(() -> new ParameterException(spec.commandLine(), "There is no scenario \"" + name + "\""));
        List<Integer> cpus = Cores.ofThisProcess().spare();
        require(cpus.size() >= LEAST_CPUS, "It needs Linux, and " + LEAST_CPUS + " cores or more");
        require(port >= 0 && port <= 65_436, "--port must be from 0 to 65436");
        require(nodes == null || (nodes >= 2 && nodes <= 99), "--nodes must be from 2 to 99");
        require(nodeCores == null || nodeCores >= 1, "--node-cores must be at least 1");
        require(rate > 0, "--rate must be more than 0");
        require(longer >= 0, "--longer cannot be negative");
        require(
                tables.getFirst() >= 100 && tables.equals(List.copyOf(new TreeSet<>(tables))),
                "--tables must rise from 100 or more");
        if (keep != null) {
            Files.createDirectories(keep);
        }

        ObjectNode line = Wire.JSON.createObjectNode().put("scenario", name);
        settings.entrySet().stream().map(Object::toString).forEach(line.putArray("set")::add);
        try {
            line.setAll(scenario.run(new TroubleOptions(
                    Path.of(System.getProperty("tidewater.workloads", "workloads/trouble")),
                    cpus,
                    port,
                    nodes,
                    nodeCores,
                    rate,
                    longer,
                    seed,
                    capacity,
                    tables,
                    settings,
                    jvmFlags,
                    nodeBuild,
                    checked,
                    keep,
                    System.err::println)));
        } catch (TidewaterException e) {
            System.err.println("error: " + e.getMessage());
            return 1;
        }
        System.out.println(line);
        return line.path("correct").asBoolean(true) ? 0 : 1;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(spec.commandLine(), otherwise);
        }
    }
}
