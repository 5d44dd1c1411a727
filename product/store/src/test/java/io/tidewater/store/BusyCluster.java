package io.tidewater.store;

import io.tidewater.store.FakeNetwork.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Three nodes that write twelve logs to one bucket with S3's latencies, stalls and rate limits, in virtual time. */
final class BusyCluster {
    private static final byte[] BYTES = {1};
    private static final Duration GATHER = Duration.ofMillis(100);

    final VirtualScheduler scheduler;
    final FakeNetwork network;
    final List<RetryingStore> nodes;
    final List<Long> logWriteMillis = new ArrayList<>();

    private final Allowance writes;
    private final Allowance reads;
    private final double savedSeconds;
    private long keys;

    private final class Allowance {
        final double perSecond;
        double spentUntilSeconds = -1;

        Allowance(double perSecond) {
            this.perSecond = perSecond;
        }

        boolean take() {
            double now = scheduler.nanoTime() / 1e9;
            double next = Math.max(spentUntilSeconds, now - savedSeconds) + 1 / perSecond;
            if (next <= now) {
                spentUntilSeconds = next;
            }
            return next <= now;
        }
    }

    BusyCluster(long seed, int writesPerSecond) {
        this(seed, writesPerSecond, 1);
    }

    /**
     * Returns after half a minute of log writes, so that the nodes know the usual latency.
     *
     * @param savedSeconds how much of its rate the bucket lets requests use later
     */
    BusyCluster(long seed, int writesPerSecond, double savedSeconds) {
        this.savedSeconds = savedSeconds;
        scheduler = new VirtualScheduler(seed);
        network = new FakeNetwork(scheduler);
        writes = new Allowance(writesPerSecond);
        reads = new Allowance(5500);
        network.usually(write -> write ? fate(writes, 40, 150) : fate(reads, 20, 90));
        nodes = Stream.generate(() -> new RetryingStore(network, scheduler))
                .limit(3)
                .toList();
        for (int shard = 0; shard < 12; shard++) {
            writeLog(nodes.get(shard % nodes.size()));
        }
        scheduler.advance(Duration.ofSeconds(30));
    }

    /** Starts the jobs evenly over the time given, on the nodes in turn, and gives the sorted times of their ends. */
    List<Long> burst(int jobs, Duration spread, BiFunction<RetryingStore, Integer, CompletableFuture<?>> job) {
        logWriteMillis.clear();
        long start = scheduler.wallMillis();
        List<Long> endMillis = new ArrayList<>();
        List<CompletableFuture<?>> running = new ArrayList<>();
        for (int i = 0; i < jobs; i++) {
            int number = i;
            running.add(scheduler
                    .sleep(spread.multipliedBy(i).dividedBy(jobs))
                    .thenCompose(_ -> job.apply(nodes.get(number % nodes.size()), number))
                    .thenRun(() -> endMillis.add(scheduler.wallMillis() - start)));
        }
        scheduler.await(CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new)));
        return endMillis;
    }

    /** A data file and Iceberg's three metadata files. */
    CompletableFuture<Void> uploadMerge(RetryingStore node) {
        return CompletableFuture.allOf(Stream.generate(() -> node.upload("objects/" + keys++, BYTES))
                .limit(4)
                .toArray(CompletableFuture<?>[]::new));
    }

    long total(ToLongFunction<StoreCounts> count) {
        return nodes.stream().map(RetryingStore::counts).mapToLong(count).sum();
    }

    static long quantile(List<Long> values, double quantile) {
        return values.stream().sorted().toList().get((int) (quantile * (values.size() - 1)));
    }

    private void writeLog(RetryingStore node) {
        long start = scheduler.wallMillis();
        var gathered = scheduler.sleep(GATHER);
        node.create("log/" + keys++, BYTES)
                .thenRun(() -> logWriteMillis.add(scheduler.wallMillis() - start))
                .runAfterBoth(gathered, () -> writeLog(node));
    }

    private Fate fate(Allowance allowance, double medianMillis, double p99Millis) {
        var random = scheduler.random();
        double millis = medianMillis * Math.pow(p99Millis / medianMillis, random.nextGaussian() / 2.326);
        if (random.nextInt(1000) == 0) {
            millis += random.nextDouble(1000, 3000);
        }
        return allowance.take() ? Fate.answered(millis) : Fate.throttled(millis);
    }
}
