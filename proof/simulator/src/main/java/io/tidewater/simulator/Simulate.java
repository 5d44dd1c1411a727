package io.tidewater.simulator;

import io.tidewater.simulator.run.Campaign;
import io.tidewater.simulator.run.RandomRun;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/simulate}. */
@Command(
        name = "scripts/simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the protocol under seeded faults, and checks every promise after every step.",
        footer = {"", "  scripts/simulate --seeds 100000", "  scripts/simulate --seed 42 --trace | less"})
public final class Simulate implements Callable<Integer> {
    @Option(names = "--seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--seeds", description = "How many seeds to run.")
    private long seeds = 1;

    @Option(names = "--threads", description = "How many seeds to run at once.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--most-failures", description = "Stop once so many seeds have failed.")
    private int mostFailures = 10;

    @Option(names = "--trace", description = "Print the first seed's history, and run no other.")
    private boolean trace;

    @Option(names = "--coverage", description = "Print how often each fault and rare branch came up.")
    private boolean coverage;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Simulate()).execute(arguments));
    }

    @Override
    public Integer call() {
        return (trace ? replay() : search()) ? 0 : 1;
    }

    private boolean replay() {
        RandomRun.Result result = RandomRun.run(firstSeed, System.out::println);
        Throwable failure = result.failure();
        if (failure != null) {
            System.out.println(result.describeFailure());
            failure.printStackTrace(System.out);
        }
        return failure == null;
    }

    private boolean search() {
        long startNanos = System.nanoTime();
        Campaign campaign = Campaign.run(
                firstSeed, seeds, threads, mostFailures, failed -> System.out.println(failed.describeFailure()));
        if (coverage) {
            campaign.coverage().counts().forEach((what, times) -> System.out.printf("%,14d  %s%n", times, what));
        }
        System.out.printf("%s, in %.0f s%n", campaign, (System.nanoTime() - startNanos) / 1e9);
        return campaign.failures().isEmpty() && campaign.seeds() == seeds;
    }
}
