package io.tidewater.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Spreads keys over several buckets, to multiply the store's rate limits. */
public final class StripedBucket implements Bucket {
    private final List<Bucket> stripes;
    private final Striping striping;

    /** Every node must give the same buckets in the same order. */
    public StripedBucket(List<? extends Bucket> stripes, Striping striping) {
        this.stripes = List.copyOf(stripes);
        this.striping = striping;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return bucketOf(key).put(key, bytes);
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        return bucketOf(key).overwrite(key, bytes);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return bucketOf(key).putIfAbsent(key, bytes);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return bucketOf(key).get(key);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        return bucketOf(key).getRange(key, offset, length);
    }

    /** A group's listing is one request. Only an audit lists across groups, and that asks every stripe. */
    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        if (!striping.spansGroups(prefix)) {
            return bucketOf(prefix).list(prefix, startAfter);
        }
        return advance(stripes.stream()
                .map(stripe -> new Page(List.of(), () -> stripe.list(prefix, startAfter)))
                .toList());
    }

    /** Asks each stripe whose keys have run out for its next page. */
    private static CompletableFuture<Page> advance(List<Page> rests) {
        List<CompletableFuture<Page>> pages = rests.stream()
                .map(rest -> rest.keys().isEmpty() && rest.next() != null
                        ? rest.next().get()
                        : CompletableFuture.completedFuture(rest))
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
        return all(keys.stream().collect(groupingBy(this::bucketOf, LinkedHashMap::new, toList())).entrySet().stream()
                .map(stripe -> stripe.getKey().delete(stripe.getValue()))
                .toList());
    }

    @Override
    public String locationOf(String key) {
        return bucketOf(key).locationOf(key);
    }

    @Override
    public int stripes() {
        return stripes.size();
    }

    @Override
    public int stripeOf(String key) {
        return striping.stripeOf(key, stripes.size());
    }

    private Bucket bucketOf(String key) {
        return stripes.get(stripeOf(key));
    }

    private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> requests) {
        var all = CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new));
        all.whenComplete((_, _) -> requests.forEach(request -> request.cancel(true)));
        return all;
    }
}
