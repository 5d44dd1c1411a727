package io.tidewater.simulator.run;

import io.tidewater.simulator.world.Coverage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds side by side, and adds up what happened in them. */
public final class Campaign {
    private final Coverage coverage = new Coverage();
    private final List<RandomRun.Result> failures = new ArrayList<>();
    private long seeds;
    private long steps;
    private Duration simulated = Duration.ZERO;

    private Campaign() {}

    /** Starts no more seeds once {@code mostFailures} have failed. */
    public static Campaign run(
            long firstSeed, long count, int threads, int mostFailures, Consumer<RandomRun.Result> onFailure) {
        var campaign = new Campaign();
        var next = new AtomicLong(firstSeed);
        try (var pool = Executors.newFixedThreadPool(threads)) {
            for (int i = 0; i < threads; i++) {
                pool.execute(() -> {
                    long seed;
                    while (campaign.failures().size() < mostFailures
                            && (seed = next.getAndIncrement()) < firstSeed + count) {
                        campaign.add(RandomRun.run(seed, null), onFailure);
                    }
                });
            }
        }
        return campaign;
    }

    private synchronized void add(RandomRun.Result result, Consumer<RandomRun.Result> onFailure) {
        seeds++;
        steps += result.steps();
        simulated = simulated.plus(result.simulated());
        coverage.addAll(result.coverage());
        if (result.failure() != null) {
            failures.add(result);
            failures.sort(Comparator.comparingLong(RandomRun.Result::seed));
            onFailure.accept(result);
        }
    }

    public synchronized long seeds() {
        return seeds;
    }

    public synchronized List<RandomRun.Result> failures() {
        return List.copyOf(failures);
    }

    public Coverage coverage() {
        return coverage;
    }

    @Override
    public synchronized String toString() {
        return "%,d seeds, %,d steps, %,d simulated hours, %,d failed"
                .formatted(seeds, steps, simulated.toHours(), failures.size());
    }
}
