package io.tidewater.blob;

import io.tidewater.api.time.ExecutorScheduler;
import io.tidewater.api.time.Futures;
import io.tidewater.store.Due;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StripedBucket;
import io.tidewater.store.Striping;
import io.tidewater.store.cloud.CloudStore;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures the CPU that one node's store client takes, against a running blob service: for the four uploads of a checkpoint, and for a
 * log write with the two reads that go with it. The arguments are the endpoint, the size of a data file, and how many checkpoints a
 * second a burst has. For an endpoint with TLS, set {@code AWS_CA_BUNDLE}.
 */
final class CommitLoad {
    private static final int BUCKETS = 8;
    private static final int ROUNDS = 20;
    private static final int CHECKPOINTS = 667;
    private static final List<byte[]> METADATA = List.of(new byte[4500], new byte[2000], new byte[2500]);

    private static final Striping BY_FIRST_DIGIT = new Striping() {
        @Override
        public int stripeOf(String key, int first) {
            return key.charAt(0) - '0';
        }

        @Override
        public boolean spansGroups(String prefix) {
            return false;
        }
    };

    private final RetryingStore store;
    private final ExecutorScheduler clock;
    private long keys = System.currentTimeMillis() * 1000;

    private CommitLoad(String endpoint) {
        String urls = IntStream.range(0, BUCKETS).mapToObj(i -> "s3://load" + i).collect(Collectors.joining(","));
        CloudStore buckets = CloudStore.open(urls, endpoint, "node", Fixtures.SECRET);
        buckets.keepWarm();
        clock = buckets.scheduler(Throwable::printStackTrace);
        store = new RetryingStore(new StripedBucket(buckets.stripes(), BY_FIRST_DIGIT, buckets::beside), clock);
    }

    static void main(String[] arguments) {
        var load = new CommitLoad(arguments[0]);
        byte[] file = Fixtures.randomBytes(Integer.parseInt(arguments[1]));
        byte[] logObject = Fixtures.randomBytes(400_000);
        for (int round = 0; round < ROUNDS; round++) {
            load.burst("checkpoint", CHECKPOINTS, Integer.parseInt(arguments[2]), i -> load.checkpoint(i, file));
            load.burst("log write", 64, 64, i -> load.logWrite(i, logObject));
        }
    }

    private CompletableFuture<?> checkpoint(int number, byte[] file) {
        String prefix = nextKey(number);
        Due due = Due.in(Duration.ZERO, clock);
        var uploads = new ArrayList<>(List.of(store.upload(prefix + ".parquet", file, due)));
        METADATA.forEach(bytes -> uploads.add(store.upload(prefix + "." + bytes.length, bytes, due)));
        return Futures.all(uploads);
    }

    /** The write, a look for an object that is not there, and the standby's read. */
    private CompletableFuture<?> logWrite(int number, byte[] object) {
        String key = nextKey(number);
        return Futures.allOf(store.create(key, object).thenCompose(_ -> store.get(key)), store.peek(key + "-", 0, 1));
    }

    private String nextKey(int number) {
        return number % BUCKETS + "/tables/" + keys++ + "/00000000000000000001-0000000001-d0-s0-0123abcd";
    }

    private void burst(String name, int count, int perSecond, IntFunction<CompletableFuture<?>> work) {
        var before = cpuByThread();
        long hedges = store.counts().hedges();
        long throttles = store.counts().throttles();
        long start = System.nanoTime();
        var waits = new ArrayList<CompletableFuture<Long>>();
        for (int i = 0; i < count; i++) {
            long due = start + i * 1_000_000_000L / perSecond;
            LockSupport.parkNanos(due - System.nanoTime());
            waits.add(work.apply(i).thenApply(_ -> (System.nanoTime() - due) / 1_000_000));
        }
        List<Long> millis = Futures.all(waits).join().stream().sorted().toList();
        var micros = cpuByThread();
        micros.replaceAll((thread, nanos) -> (nanos - before.getOrDefault(thread, 0L)) / 1000 / count);
        System.out.printf(
                "%-10s us each %s, waits p50 %d p99 %d ms, hedged %d, throttled %d%n",
                name,
                micros,
                millis.get(count / 2),
                millis.get(count * 99 / 100),
                store.counts().hedges() - hedges,
                store.counts().throttles() - throttles);
    }

    private static Map<String, Long> cpuByThread() {
        var nanos = new TreeMap<String, Long>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("store-")) {
                long own = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
                nanos.merge(thread.getName().replaceAll("[-\\d]+$", ""), own, Long::sum);
            }
        }
        return nanos;
    }
}
