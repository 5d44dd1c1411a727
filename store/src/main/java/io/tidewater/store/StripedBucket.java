package io.tidewater.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Spreads shards over several buckets, to multiply the store's rate limits. A key's stripe follows from its root shard
 * number, so a shard and all that splits from it share a bucket. Keys of no shard live in the first.
 */
public final class StripedBucket implements Bucket {
    private static final Pattern SHARD_KEY = Pattern.compile("(?:shards|objects|trash)/(\\d{1,9})");
    /** Prefixes that stop before a shard number is complete, and so can match keys of any stripe. */
    private static final Pattern ACROSS_SHARDS = Pattern.compile("[^/]*|(?:shards|objects|trash)/\\d*");

    private final List<Bucket> stripes;

    /** Every node must give the same buckets in the same order. */
    public StripedBucket(List<? extends Bucket> stripes) {
        this.stripes = List.copyOf(stripes);
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return bucketOf(key).put(key, bytes);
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

    /** A shard's listing is one request. Only an audit lists across shards, and that asks every stripe. */
    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        if (!ACROSS_SHARDS.matcher(prefix).matches()) {
            return bucketOf(prefix).list(prefix, startAfter);
        }
        var pages =
                stripes.stream().map(stripe -> stripe.list(prefix, startAfter)).toList();
        return all(pages)
                .thenApply(
                        _ -> merge(pages.stream().map(CompletableFuture::join).toList()));
    }

    /** The merged listing is complete only up to the earliest point at which some stripe's page was cut off. */
    private static Page merge(List<Page> pages) {
        Optional<String> cut = pages.stream()
                .filter(Page::more)
                .map(page -> page.keys().getLast())
                .min(String::compareTo);
        List<String> keys = pages.stream()
                .flatMap(page -> page.keys().stream())
                .filter(key -> cut.isEmpty() || key.compareTo(cut.get()) <= 0)
                .sorted()
                .toList();
        return new Page(keys, cut.isPresent());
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
        return stripeOf(key, stripes.size());
    }

    public static int stripeOf(String key, int stripes) {
        Matcher shard = SHARD_KEY.matcher(key);
        return shard.lookingAt() ? Integer.parseInt(shard.group(1)) % stripes : 0;
    }

    static String unusedKeyIn(int stripe) {
        return "objects/" + stripe + "/probe";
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
