package io.tidewater.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Tests what safety rests on before a node uses a store. Some stores accept {@code If-None-Match} and overwrite anyway,
 * and on those two owners could both acknowledge the same log position.
 *
 * <p>Each bucket keeps one small object, {@code stripe}, which says its place in the list of buckets. So the same
 * requests catch a node that was given the buckets in another order, and would see its shards as empty.
 */
public final class StoreProbe {
    private static final String KEY = "stripe";
    private static final String NEVER_WRITTEN = Striping.PROBES + "absent";
    private static final int ATTEMPTS = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private StoreProbe() {}

    /** Blocks, and throws a {@link TidewaterException} that says what is wrong with the store. */
    public static void check(List<Bucket> stripes) {
        // The first goes alone, so that a list of the wrong length marks no other bucket.
        check(stripes.getFirst(), placeOf(0, stripes));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(1, stripes.size())
                    .mapToObj(i ->
                            CompletableFuture.runAsync(() -> check(stripes.get(i), placeOf(i, stripes)), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        } catch (CompletionException failed) {
            throw TidewaterException.from(failed);
        }
    }

    /** Tests a bucket that is to be added to the cluster in {@code first}, and marks it so that no other can take it. */
    public static void admit(Bucket added, Bucket first) {
        String place = "a bucket added to " + first.locationOf("");
        Optional<byte[]> held = ask(added, () -> added.get(KEY));
        if (held.isPresent() && !Arrays.equals(held.get(), place.getBytes(UTF_8))) {
            throw unfit(added, "is in use already, as " + new String(held.get(), UTF_8));
        }
        check(added, place);
    }

    /** Checks only the order, and writes nothing. A bucket without a mark passes only if it is the only one. */
    public static void checkOrder(List<Bucket> stripes) {
        for (int i = 0; i < stripes.size(); i++) {
            Bucket bucket = stripes.get(i);
            Optional<byte[]> held = ask(bucket, () -> bucket.get(KEY));
            if (held.isPresent()) {
                requirePlace(bucket, held.get(), placeOf(i, stripes));
            } else if (stripes.size() > 1) {
                throw unfit(bucket, "has no object \"" + KEY + "\", so it is not one of a cluster's buckets");
            }
        }
    }

    private static String placeOf(int index, List<Bucket> stripes) {
        return "bucket %d of %d".formatted(index + 1, stripes.size());
    }

    private static void check(Bucket bucket, String place) {
        byte[] mark = place.getBytes(UTF_8);
        ask(bucket, () -> bucket.putIfAbsent(KEY, mark));
        if (ask(bucket, () -> bucket.putIfAbsent(KEY, mark))) {
            throw unfit(bucket, "ignores put-if-absent (If-None-Match), so it cannot keep two owners of a shard apart");
        }
        byte[] held = ask(bucket, () -> bucket.get(KEY))
                .orElseThrow(() -> unfit(bucket, "does not show an object that it has just stored"));
        requirePlace(bucket, held, place);
        checkPermissions(bucket);
    }

    /** A node that lacked one of these would start, and then never take a shard over or never free any space. */
    private static void checkPermissions(Bucket bucket) {
        ask(bucket, "list it, which needs s3:ListBucket", () -> bucket.list(KEY, ""));
        ask(bucket, "learn that a key is missing, which needs s3:ListBucket", () -> bucket.get(NEVER_WRITTEN));
        ask(bucket, "delete from it, which needs s3:DeleteObject", () -> bucket.delete(List.of(NEVER_WRITTEN)));
    }

    private static void requirePlace(Bucket bucket, byte[] held, String place) {
        if (!Arrays.equals(held, place.getBytes(UTF_8))) {
            throw unfit(
                    bucket,
                    "was first used as %s, but is given as %s: list the same buckets in the same order"
                            .formatted(new String(held, UTF_8), place));
        }
    }

    private static <T> T ask(Bucket bucket, Supplier<CompletableFuture<T>> request) {
        return ask(bucket, "", request);
    }

    private static <T> T ask(Bucket bucket, String aim, Supplier<CompletableFuture<T>> request) {
        try {
            for (int attempt = 1; ; attempt++) {
                CompletableFuture<T> reply = request.get();
                try {
                    return reply.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                } catch (ExecutionException | TimeoutException e) {
                    reply.cancel(true);
                    if (attempt == ATTEMPTS) {
                        String reason = e.getCause() == null
                                ? "no answer"
                                : e.getCause().getMessage();
                        throw new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                "cannot use the store " + bucket.locationOf("")
                                        + (aim.isEmpty() ? "" : ": cannot " + aim) + ": " + reason,
                                e);
                    }
                    Thread.sleep(10L << attempt);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "interrupted while testing the store", e);
        }
    }

    private static TidewaterException unfit(Bucket bucket, String fault) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, "the store " + bucket.locationOf("") + " " + fault);
    }
}
