package io.tidewater.store;

import io.tidewater.api.bytes.Body;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Spreads keys over several buckets, to multiply the store's rate limits. */
public final class StripedBucket implements Bucket {
    private final Map<Integer, Bucket> stripes = new ConcurrentHashMap<>();
    private final Buckets buckets;
    private final Function<String, Bucket> opener;

    /**
     * Every node must give the same first buckets in the same order.
     *
     * @param opener opens an added bucket by its URL, without waiting
     */
    public StripedBucket(List<? extends Bucket> first, Striping striping, Function<String, Bucket> opener) {
        first.forEach(bucket -> stripes.put(stripes.size(), bucket));
        this.buckets = new Buckets(first.size(), striping);
        this.opener = opener;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return in(key, bucket -> bucket.put(key, bytes));
    }

    @Override
    public CompletableFuture<Void> put(String key, Body body) {
        return in(key, bucket -> bucket.put(key, body));
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        return in(key, bucket -> bucket.overwrite(key, bytes));
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return in(key, bucket -> bucket.putIfAbsent(key, bytes));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return in(key, bucket -> bucket.get(key));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        return in(key, bucket -> bucket.getRange(key, offset, length));
    }

    /** A group's listing is one request. Only an audit lists across groups, and that asks every stripe. */
    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        if (!buckets.striping().spansGroups(prefix)) {
            return in(prefix, bucket -> bucket.list(prefix, startAfter));
        }
        return advance(IntStream.range(0, buckets.known())
                .mapToObj(this::numbered)
                .map(stripe -> new Page(List.of(), () -> stripe.list(prefix, startAfter)))
                .toList());
    }

    /** Asks each stripe whose keys have run out for its next page. */
    private static CompletableFuture<Page> advance(List<Page> rests) {
        List<CompletableFuture<Page>> pages = rests.stream()
                .map(rest -> rest.keys().isEmpty() && rest.next() != null
                        ? rest.next().get()
                        : Futures.completed(rest))
                .toList();
        return all(pages)
                .thenApply(
                        _ -> merge(pages.stream().map(CompletableFuture::join).toList()));
    }

    /** The merged listing is complete only up to the earliest point at which some stripe's page was cut off. */
    private static Page merge(List<Page> pages) {
        Optional<String> cut = pages.stream()
                .filter(page -> page.next() != null)
                .map(page -> page.keys().isEmpty() ? "" : page.keys().getLast())
                .min(String::compareTo);
        Predicate<String> complete = key -> cut.isEmpty() || key.compareTo(cut.get()) <= 0;
        List<Page> rests = pages.stream()
                .map(page -> new Page(page.keys().stream().dropWhile(complete).toList(), page.next()))
                .toList();
        List<String> keys = pages.stream()
                .flatMap(page -> page.keys().stream())
                .filter(complete)
                .sorted()
                .toList();
        return new Page(keys, cut.isPresent() ? () -> advance(rests) : null);
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return all(buckets.group(keys).stream()
                .map(group -> in(group.getFirst(), bucket -> bucket.delete(group)))
                .toList());
    }

    @Override
    public Optional<StoreTime> storeTime(String prefix) {
        return numbered(buckets.numberOf(prefix).orElseThrow(() -> unheardOf(prefix)))
                .storeTime(prefix);
    }

    @Override
    public boolean isLinkFull() {
        for (Bucket stripe : stripes.values()) {
            if (stripe.isLinkFull()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String locationOf(String key) {
        return buckets.numberOf(key)
                .map(this::numbered)
                .orElseThrow(() -> unheardOf(key))
                .locationOf(key);
    }

    @Override
    public Buckets buckets() {
        return buckets;
    }

    private <T> CompletableFuture<T> in(String key, Function<Bucket, CompletableFuture<T>> request) {
        return buckets.numberOf(key).map(this::numbered).map(request).orElseGet(() -> Futures.failed(unheardOf(key)));
    }

    private Bucket numbered(int number) {
        return stripes.computeIfAbsent(number, _ -> opener.apply(buckets.added().get(number - buckets.first())));
    }

    private TidewaterException unheardOf(String key) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                key + " is in a bucket that this node has not heard of yet. If that lasts, the record buckets/"
                        + buckets.known() + " is lost: put it back, or add the same bucket again before any other");
    }

    private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> requests) {
        var all = Futures.allOf(requests.toArray(CompletableFuture<?>[]::new));
        all.whenComplete((_, _) -> requests.forEach(request -> request.cancel(true)));
        return all;
    }
}
