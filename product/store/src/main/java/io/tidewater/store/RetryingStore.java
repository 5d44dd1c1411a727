package io.tidewater.store;

import io.tidewater.api.bytes.Body;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.store.Request.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes an {@link ObjectStore} of a {@link Bucket}: retries, hedges, timeouts and pacing under the store's rate
 * limits. It has no threads of its own. Its state lives on the scheduler, and its futures complete there, so callers
 * move heavy work elsewhere.
 */
public final class RetryingStore implements ObjectStore {
    /** S3 counts each key against the write rate. Batches this small leave room for log writes between them. */
    private static final int KEYS_PER_DELETE = 250;

    private final Bucket bucket;
    private final Scheduler scheduler;
    private final Traffic traffic;
    private final Refusals refusals;
    private final String nodeAddress;

    public RetryingStore(Bucket bucket, Scheduler scheduler) {
        this(bucket, scheduler, "");
    }

    /** For the node at this address. */
    public RetryingStore(Bucket bucket, Scheduler scheduler, String nodeAddress) {
        this.nodeAddress = nodeAddress;
        this.bucket = bucket;
        this.scheduler = scheduler;
        this.traffic = new Traffic(bucket, scheduler);
        this.refusals = new Refusals(scheduler);
    }

    public StoreCounts counts() {
        return traffic.counts();
    }

    /** Tells {@code meter} the key of each attempt that stores charge for, and whether it has the price of a write, as a listing does. */
    public void meterWith(BiConsumer<String, Boolean> meter) {
        traffic.meter = meter;
    }

    @Override
    public CompletableFuture<Optional<byte[]>> create(String key, byte[] bytes) {
        // A 412 is not conclusive: our own hedge may have caused it, and then that attempt's 200 saves the read.
        var put = new Plan<>(Purpose.CREATE, key, bytes.length, () -> bucket.putIfAbsent(key, bytes), stored -> stored);
        CompletableFuture<Optional<byte[]>> result = Futures.pending();
        create(watched(put), bytes, 1, scheduler.nanoTime(), result).whenComplete((rival, failure) -> {
            if (failure == null) {
                result.complete(rival);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    /** Rule R1: anything but a plain success is settled by reading the object. */
    private CompletableFuture<Optional<byte[]>> create(
            Plan<Boolean> put, byte[] bytes, int round, long startNanos, CompletableFuture<?> whole) {
        String key = put.key();
        return runFor(whole, put)
                .handle((stored, failure) -> {
                    if (failure == null && stored) {
                        return Futures.completed(Optional.<byte[]>empty());
                    }
                    return runFor(whole, new Plan<>(Purpose.SETTLE, key, bytes.length, () -> bucket.get(key)))
                            .thenCompose(found -> {
                                if (found.isPresent()) {
                                    return Futures.completed(found.filter(held -> !Arrays.equals(held, bytes)));
                                }
                                if (scheduler.nanoTime() - startNanos > Request.PATIENCE.toNanos()) {
                                    return Futures.failed(failure != null ? failure : contradiction(key));
                                }
                                return scheduler
                                        .sleep(traffic.backoff(round))
                                        .thenCompose(_ -> create(put, bytes, round + 1, startNanos, whole));
                            });
                })
                .thenCompose(outcome -> outcome);
    }

    /** One step of an operation, which is cancelled with the whole. */
    private <T> CompletableFuture<T> runFor(CompletableFuture<?> whole, Plan<T> plan) {
        if (whole.isCancelled()) {
            return Futures.failed(new CancellationException());
        }
        CompletableFuture<T> step = run(plan);
        whole.whenComplete((_, _) -> step.cancel(false));
        return step;
    }

    @Override
    public CompletableFuture<Void> upload(String key, byte[] bytes, Due due) {
        return upload(key, Body.of(bytes), due);
    }

    @Override
    public CompletableFuture<Void> upload(String key, Body body, Due due) {
        return Request.run(
                traffic, watched(new Plan<>(Purpose.UPLOAD, key, body.size(), () -> bucket.put(key, body))), due);
    }

    @Override
    public CompletableFuture<Void> upload(String key, byte[] bytes) {
        return upload(key, bytes, Due.in(Purpose.UPLOAD.slack(), scheduler));
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        return run(new Plan<>(Purpose.OVERWRITE, key, bytes.length, () -> bucket.overwrite(key, bytes)));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> find(String key) {
        return run(watched(new Plan<>(Purpose.GET, key, 0, () -> bucket.get(key))));
    }

    @Override
    public CompletableFuture<byte[]> get(String key) {
        return map(find(key), found -> found.orElseThrow(() -> missing(key)));
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
        if (length == 0) {
            return Futures.completed(new byte[0]); // HTTP has no way to ask for an empty range.
        }
        var plan = new Plan<>(Purpose.GET_RANGE, key, length, () -> bucket.getRange(key, offset, length));
        return map(run(watched(plan)), found -> {
            byte[] bytes = found.orElseThrow(() -> missing(key));
            if (bytes.length != length) {
                throw new TidewaterException(
                        ErrorCode.CORRUPT, "the object " + locationOf(key) + " ends before byte " + (offset + length));
            }
            return bytes;
        });
    }

    /** Cancelling the result ends the request too. */
    private static <A, B> CompletableFuture<B> map(CompletableFuture<A> request, Function<A, B> step) {
        CompletableFuture<B> result = request.thenApply(step);
        result.whenComplete((_, _) -> request.cancel(false));
        return result;
    }

    @Override
    public CompletableFuture<List<String>> list(String prefix, String startAfter, int limit) {
        return listInto(new ArrayList<>(), Purpose.LIST, prefix, () -> bucket.list(prefix, startAfter), limit);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> peek(String key, long offset, int length) {
        return run(new Plan<>(Purpose.SETTLE, key, length, () -> bucket.getRange(key, offset, length)));
    }

    @Override
    public CompletableFuture<Optional<String>> peekAfter(String prefix, String startAfter) {
        return listInto(new ArrayList<>(), Purpose.SETTLE_LIST, prefix, () -> bucket.list(prefix, startAfter), 1)
                .thenApply(keys -> keys.stream().findFirst());
    }

    /** Each page is a request of its own, so that a long listing is never begun again. */
    private CompletableFuture<List<String>> listInto(
            List<String> keys,
            Purpose purpose,
            String prefix,
            Supplier<CompletableFuture<Bucket.Page>> request,
            int limit) {
        var plan = new Plan<>(purpose, prefix, 0, request);
        // Only the last slash tells a refused listing from a refused read.
        return run(purpose == Purpose.LIST && prefix.endsWith("/") ? watched(plan) : plan)
                .thenCompose(page -> {
                    // Consoles and copying tools leave an empty object to stand for each folder.
                    page.keys().stream()
                            .filter(key -> !key.endsWith("/"))
                            .limit((long) limit - keys.size())
                            .forEach(keys::add);
                    var next = page.next();
                    return next != null && keys.size() < limit
                            ? listInto(keys, purpose, prefix, next, limit)
                            : Futures.completed(keys);
                });
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return Futures.allOf(
                buckets().group(keys).stream().map(this::deleteInOneBucket).toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> deleteInOneBucket(List<String> keys) {
        CompletableFuture<Void> done = Futures.done();
        for (int from = 0; from < keys.size(); from += KEYS_PER_DELETE) {
            var batch = List.copyOf(keys.subList(from, Math.min(keys.size(), from + KEYS_PER_DELETE)));
            done = done.thenCompose(
                    _ -> run(new Plan<>(Purpose.DELETE, batch.getFirst(), 0, () -> bucket.delete(batch))));
        }
        return done;
    }

    @Override
    public Optional<StoreTime> storeTime(String prefix) {
        return bucket.storeTime(prefix);
    }

    @Override
    public boolean isLinkFull() {
        return bucket.isLinkFull();
    }

    @Override
    public String locationOf(String key) {
        return bucket.locationOf(key);
    }

    @Override
    public Buckets buckets() {
        return traffic.buckets;
    }

    @Override
    public List<Duration> silences() {
        return traffic.silences();
    }

    @Override
    public Optional<Duration> writeDelay(int stripe) {
        return traffic.responsivenessOf(stripe).writeDelay();
    }

    @Override
    public Duration unreachableFor() {
        return traffic.unreachableFor();
    }

    @Override
    public String probeKey(int stripe) {
        return Striping.probeOf(stripe, nodeAddress);
    }

    @Override
    public CompletableFuture<Void> probe(int stripe) {
        String key = probeKey(stripe);
        return Futures.allOf(
                overwrite(key, new byte[0]), run(new Plan<>(Purpose.PROBE, key, 0, () -> bucket.get(key))));
    }

    @Override
    public boolean isThrottling() {
        return traffic.isThrottled();
    }

    @Override
    public Optional<Refusal> takeRefusal() {
        return refusals.take();
    }

    private <T> Plan<T> watched(Plan<T> plan) {
        return new Plan<>(
                plan.purpose(),
                plan.key(),
                plan.sizeBytes(),
                refusals.counting(plan.key(), plan.sizeBytes(), plan.purpose().writes(), plan.call()),
                plan.conclusive());
    }

    private <T> CompletableFuture<T> run(Plan<T> plan) {
        return Request.run(traffic, plan, Due.in(plan.purpose().slack(), scheduler));
    }

    private TidewaterException missing(String key) {
        return new MissingObjectException(key, locationOf(key));
    }

    private TidewaterException contradiction(String key) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE, "the store refuses to create " + locationOf(key) + ", yet does not have it");
    }
}
