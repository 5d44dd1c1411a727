package io.tidewater.blob;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreCounts;
import io.tidewater.store.cloud.CloudStore;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the store code against a running blob service: three clients keep twelve logs going, and send bursts of
 * uploads and of ranged reads. The arguments are the endpoint, and the number and size of a burst's uploads.
 */
final class StoreLoad {
    private static final int ROUNDS = 6;
    private static final int READS = 10_000;

    private final List<RetryingStore> nodes;
    private final String run = UUID.randomUUID().toString();
    private final AtomicLong keys = new AtomicLong();
    private final Queue<Long> logMillis = new ConcurrentLinkedQueue<>();
    private final ThreadScheduler clock = new ThreadScheduler("logs", Throwable::printStackTrace);

    private StoreLoad(String endpoint) {
        nodes = Stream.of("node-0", "node-1", "node-2")
                .map(name -> new RetryingStore(
                        CloudStore.open("s3://load/" + run, endpoint, name, Fixtures.SECRET)
                                .stripes()
                                .getFirst(),
                        new ThreadScheduler(name, Throwable::printStackTrace)))
                .toList();
    }

    static void main(String[] arguments) {
        var load = new StoreLoad(arguments[0]);
        byte[] object = Fixtures.randomBytes(Integer.parseInt(arguments[2]));
        IntStream.range(0, 12).forEach(shard -> load.writeLog(load.node(shard)));
        load.node(0).upload("pack", Fixtures.randomBytes(16 << 20)).join();
        for (int round = 0; round < ROUNDS; round++) {
            load.burst(
                    "uploads",
                    Integer.parseInt(arguments[1]),
                    i -> load.node(i).upload("objects/" + load.keys.incrementAndGet(), object));
            load.burst("reads", READS, i -> load.node(i).getRange("pack", i * 1000L, 8192));
        }
    }

    private RetryingStore node(int number) {
        return nodes.get(number % nodes.size());
    }

    private void writeLog(RetryingStore node) {
        long start = System.nanoTime();
        node.create("log/" + keys.incrementAndGet(), new byte[100_000])
                .thenRun(() -> logMillis.add(millisSince(start)))
                .runAfterBoth(clock.sleep(Duration.ofMillis(100)), () -> writeLog(node));
    }

    private void burst(String name, int requests, IntFunction<CompletableFuture<?>> request) {
        clock.sleep(Duration.ofMillis(1500)).join(); // The store's allowance fills up again.
        logMillis.clear();
        long throttles = total(StoreCounts::throttles);
        long hedges = total(StoreCounts::hedges);
        long failures = total(StoreCounts::failures);
        Duration cpu = cpu();
        long start = System.nanoTime();
        List<Long> endMillis = StoreContract.all(IntStream.range(0, requests)
                .mapToObj(i -> request.apply(i).thenApply(_ -> millisSince(start)))
                .toList());
        System.out.printf(
                "%-7s %s  log %s  throttled %d, hedged %d, failed %d, CPU %d us each%n",
                name,
                summary(endMillis),
                summary(List.copyOf(logMillis)),
                total(StoreCounts::throttles) - throttles,
                total(StoreCounts::hedges) - hedges,
                total(StoreCounts::failures) - failures,
                cpu().minus(cpu).toNanos() / 1000 / requests);
    }

    private long total(ToLongFunction<StoreCounts> count) {
        return nodes.stream().map(RetryingStore::counts).mapToLong(count).sum();
    }

    private static String summary(List<Long> millis) {
        List<Long> sorted = millis.stream().sorted().toList();
        return sorted.isEmpty()
                ? "none"
                : "p50 %d p99 %d max %d ms"
                        .formatted(
                                sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100), sorted.getLast());
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static long millisSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }
}
