package io.tidewater.core.control.buckets;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Copies;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Keeps nodes off a byte copy of a cluster's buckets. A copy has the original's very bytes, so only its endpoint tells it apart. Each
 * bucket therefore records the endpoints at which nodes have reached the cluster. A node accepts others only on proof, which is that
 * a running node reads what is written through them, or if its operator says that the store has moved there. Methods block.
 */
public final class Endpoints {
    private static final int DIGITS = 8;

    /** Stands for the store that is used when no endpoint is given. */
    private static final String DEFAULT_STORE = "aws";

    /** How long a record's write waits for a bucket that may be down. */
    private static final Duration GRACE = Duration.ofMillis(500);

    /** The same for a reading, since the slow bucket may be the only one that knows of a move. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Long enough for a node that was started at the same time to beat twice. */
    private static final Duration WATCH = Duration.ofSeconds(15);

    private final List<BlockingBucket> buckets;
    private final List<String> hashes;

    /** Each bucket's endpoint, as {@code bucket-moved} names it. */
    private final List<String> places;

    public Endpoints(List<? extends Bucket> buckets, IntFunction<Optional<URI>> endpoints) {
        this.buckets = buckets.stream().map(BlockingBucket::new).toList();
        this.hashes = IntStream.range(0, buckets.size())
                .mapToObj(
                        number -> endpoints.apply(number).map(URI::getAuthority).orElse(""))
                .map(place ->
                        UUID.nameUUIDFromBytes(place.getBytes(UTF_8)).toString().substring(0, DIGITS))
                .toList();
        this.places = IntStream.range(0, buckets.size())
                .mapToObj(number -> endpoints.apply(number).map(URI::toString).orElse(DEFAULT_STORE))
                .toList();
    }

    public String name() {
        return String.join("-", hashes);
    }

    /**
     * For a starting node: throws unless these endpoints lead to the cluster's own buckets, and records them if they do.
     *
     * @param movedTo where the operator says that the store has moved. It counts only for those endpoints, so it may be left set
     */
    public void admit(String movedTo) {
        List<List<List<String>>> records = readRecords();
        if (!areNamedBy(movedTo)) {
            requireUnmixed(records);
            requireKnownRoute(records);
            recordUnlessKnown(records);
        } else if (mixesIn(records).isEmpty()) {
            recordUnlessKnown(records);
        } else {
            recordMove();
        }
    }

    /** For a command, which may read a whole copy, but not some originals beside some copies. */
    public void requireUnmixed() {
        if (buckets.size() > 1) {
            requireUnmixed(readRecords());
        }
    }

    private boolean areNamedBy(String movedTo) {
        List<String> named = List.of(movedTo.split(",", -1));
        return IntStream.range(0, places.size())
                .allMatch(number ->
                        trimmed(places.get(number)).equals(trimmed(named.get(Math.min(number, named.size() - 1)))));
    }

    private static String trimmed(String url) {
        return url.strip().replaceFirst("/+$", "");
    }

    /** For each bucket that answers, the lists of hashes that it has recorded. */
    private List<List<List<String>>> readRecords() {
        return ask(number -> buckets.get(number).firstKeys(folderIn(number)), PATIENCE).stream()
                .map(keys -> keys.stream()
                        .map(key ->
                                List.of(key.substring(key.lastIndexOf('/') + 1).split("-", -1)))
                        .filter(earlier -> earlier.size() == hashes.size())
                        .toList())
                .toList();
    }

    /** The records that have some buckets where they are now, and others elsewhere. A bucket that has been moved from keeps its old records, so each bucket's count alone. */
    private List<List<String>> mixesIn(List<List<List<String>>> records) {
        return records.stream()
                .filter(known -> !known.contains(hashes))
                .flatMap(List::stream)
                .filter(earlier -> !unmovedSince(earlier).isEmpty())
                .toList();
    }

    private List<CopiedBucket.Numbered> unmovedSince(List<String> earlier) {
        return numbered().stream()
                .filter(bucket -> hashes.get(bucket.number()).equals(earlier.get(bucket.number())))
                .toList();
    }

    /** It writes only an {@link Echo}'s call, and only by a new route that shows a running node. */
    private void requireUnmixed(List<List<List<String>>> records) {
        var watched = new HashSet<Integer>();
        for (List<String> earlier : mixesIn(records)) {
            List<CopiedBucket.Numbered> unmoved = unmovedSince(earlier);
            for (CopiedBucket.Numbered bucket : numbered()) {
                if (!unmoved.contains(bucket)
                        && watched.add(bucket.number())
                        && !(CopiedBucket.seesNodeInBoth(unmoved.getFirst(), bucket, WATCH)
                                && Echo.isHeard(unmoved.getFirst(), bucket))) {
                    throw refusal(
                            bucket,
                            "another endpoint, beside other buckets that are still where they were. Give all the originals");
                }
            }
        }
    }

    /** Where every bucket is at a new endpoint, each must be heard from in the next. */
    private void requireKnownRoute(List<List<List<String>>> records) {
        List<List<String>> known = records.stream().flatMap(List::stream).toList();
        if (known.isEmpty()
                || known.stream().anyMatch(earlier -> !unmovedSince(earlier).isEmpty())) {
            return;
        }
        List<CopiedBucket.Numbered> all = numbered();
        all.stream()
                .map(bucket -> CompletableFuture.runAsync(
                        () -> {
                            if (!Echo.isHeard(all.get((bucket.number() + 1) % all.size()), bucket)) {
                                throw refusal(
                                        bucket,
                                        "other endpoints, and its clients would take a copy for it. To run a copy, make one with `tidewater restore`");
                            }
                        },
                        Thread::startVirtualThread))
                .toList()
                .forEach(Futures::await);
    }

    private TidewaterException refusal(CopiedBucket.Numbered doubted, String why) {
        String here = places.stream().distinct().count() == 1 ? places.getFirst() : String.join(",", places);
        return doubted.bucket()
                .unfit("is a copy, or has moved: nodes have reached it at " + why
                        + ". If this is another route to the original, try again while a node runs. If the store has moved here for good,"
                        + " or no node can run, start a node with --bucket-moved=" + here);
    }

    private List<CopiedBucket.Numbered> numbered() {
        return IntStream.range(0, buckets.size())
                .mapToObj(number -> new CopiedBucket.Numbered(number, buckets.get(number)))
                .toList();
    }

    /** For a running node: lets others prove their routes, until the result is closed. */
    public AutoCloseable answerCalls() {
        return new Echo(numbered());
    }

    /** From now on these endpoints belong together. */
    private void recordUnlessKnown(List<List<List<String>>> records) {
        if (records.stream().filter(known -> known.contains(hashes)).count() < buckets.size()) {
            var _ = ask(number -> buckets.get(number).putIfAbsent(folderIn(number) + name(), new byte[0]), GRACE);
        }
    }

    /** From now on the former endpoints count as a mix. It needs every bucket, since one that missed this would vouch for them. */
    private void recordMove() {
        for (int number = 0; number < buckets.size(); number++) {
            BlockingBucket bucket = buckets.get(number);
            String own = folderIn(number) + name();
            bucket.putIfAbsent(own, new byte[0]);
            bucket.firstKeys(folderIn(number)).stream()
                    .filter(key -> !key.equals(own))
                    .forEach(bucket::delete);
        }
    }

    private <T> List<T> ask(IntFunction<T> request, Duration grace) {
        List<CompletableFuture<T>> requests = IntStream.range(0, buckets.size())
                .mapToObj(number -> Futures.supplyAsync(() -> request.apply(number), Thread::startVirtualThread))
                .toList();
        Futures.await(Copies.settle(
                requests,
                () -> new CompletableFuture<>().completeOnTimeout(true, grace.toMillis(), TimeUnit.MILLISECONDS)));
        return Copies.answers(requests);
    }

    private static String folderIn(int bucket) {
        return Keys.MIRRORS + bucket + "/endpoints/";
    }
}
