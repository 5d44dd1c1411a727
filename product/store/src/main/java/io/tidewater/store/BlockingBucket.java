package io.tidewater.store;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One bucket, for the checks that come before its use. Each request is tried a few times, and then throws a {@link
 * TidewaterException} whose cause is the last failure.
 */
public final class BlockingBucket {
    private static final int ATTEMPTS = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A node's start waits for hundreds of reads, so it would often meet one of the store's rare stalls. */
    private static final Executor WHEN_LATE =
            CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS, Runnable::run);

    private final Bucket bucket;

    /** So that {@link StoreProbe} tests a bucket once, however often it is asked to. */
    volatile boolean passedProbe;

    public BlockingBucket(Bucket bucket) {
        this.bucket = bucket;
    }

    public Bucket bucket() {
        return bucket;
    }

    /** Such as {@code s3://BUCKET/PREFIX/}. */
    public String url() {
        return bucket.locationOf("");
    }

    public Optional<byte[]> get(String key) {
        return ask(rights -> "read it, which needs " + rights.read(), hedged(() -> bucket.get(key)));
    }

    /** After a failure it looks before it writes again, since some stores take only one write a second to a key. */
    public boolean putIfAbsent(String key, byte[] bytes) {
        var tried = new AtomicBoolean();
        return write(() -> !tried.getAndSet(true)
                ? bucket.putIfAbsent(key, bytes)
                : bucket.get(key)
                        .exceptionally(_ -> Optional.empty())
                        .thenCompose(held -> held.isPresent()
                                ? CompletableFuture.completedFuture(false)
                                : bucket.putIfAbsent(key, bytes)));
    }

    public void put(String key, byte[] bytes) {
        write(() -> bucket.put(key, bytes));
    }

    <T> T write(Supplier<CompletableFuture<T>> request) {
        return ask(rights -> "write to it, which needs " + rights.write(), request);
    }

    /** The first page that is not empty. */
    public List<String> firstKeys(String prefix) {
        return pagesOf(prefix, "")
                .map(Bucket.Page::keys)
                .filter(keys -> !keys.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    /** All the keys after {@code startAfter}, in the order in which the store gives them. */
    List<String> list(String prefix, String startAfter) {
        return pagesOf(prefix, startAfter).flatMap(page -> page.keys().stream()).toList();
    }

    private Stream<Bucket.Page> pagesOf(String prefix, String startAfter) {
        Function<Rights, String> aim = rights -> "list it, which needs " + rights.list();
        return Stream.iterate(
                ask(aim, hedged(() -> bucket.list(prefix, startAfter))),
                Objects::nonNull,
                page -> page.next() == null ? null : ask(aim, page.next()));
    }

    public void delete(String... keys) {
        ask(rights -> "delete from it, which needs " + rights.delete(), () -> bucket.delete(List.of(keys)));
    }

    /** Throws if the bucket is of a kind that must not be written to. */
    public void requireSupportedKind() {
        ask(_ -> "learn its kind", bucket::unsupportedKind).ifPresent(fault -> {
            throw unfit(fault);
        });
    }

    /** The refusal of a bucket that answers, and must not be used. */
    public TidewaterException unfit(String fault) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, "the store " + url() + " " + fault);
    }

    /** Whether a check failed only because its bucket was down. */
    public static boolean isOutage(TidewaterException failure) {
        return failure.code() == ErrorCode.UNAVAILABLE && !(failure.getCause() instanceof RefusedException);
    }

    /** The same read, which is sent a second time if it is late. The second copy counts only if it succeeds. */
    private static <T> Supplier<CompletableFuture<T>> hedged(Supplier<CompletableFuture<T>> read) {
        return () -> {
            CompletableFuture<T> first = read.get();
            CompletableFuture<T> reply = first.copy();
            reply.whenComplete((_, _) -> first.cancel(true));
            WHEN_LATE.execute(() -> {
                if (!reply.isDone()) {
                    CompletableFuture<T> second = read.get();
                    second.thenAccept(reply::complete);
                    reply.whenComplete((_, _) -> second.cancel(true));
                }
            });
            return reply;
        };
    }

    private <T> T ask(Function<Rights, String> aim, Supplier<CompletableFuture<T>> request) {
        try {
            for (int attempt = 1; ; attempt++) {
                CompletableFuture<T> reply = request.get();
                try {
                    return reply.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                } catch (ExecutionException | TimeoutException e) {
                    reply.cancel(true);
                    if (attempt == ATTEMPTS) {
                        throw unusable(aim, e.getCause() == null ? new TimeoutException("no answer") : e.getCause());
                    }
                    Thread.sleep(10L << attempt);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "interrupted while testing the store", e);
        }
    }

    private TidewaterException unusable(Function<Rights, String> aim, Throwable cause) {
        String refused = cause instanceof RefusedException ? "cannot " + aim.apply(bucket.rights()) + ": " : "";
        return new TidewaterException(
                ErrorCode.UNAVAILABLE, "cannot use the store " + url() + ": " + refused + cause.getMessage(), cause);
    }
}
