package io.tidewater.core.control.buckets;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Where the buckets that a cluster began with are reached. A current copy of a bucket has the original's very bytes, so only
 * this tells a mix of the two: some buckets are where nodes have reached them before, and others are not. Another route
 * to the same bucket looks like that too, but running nodes read what is written by it. Methods block.
 */
public final class Endpoints {
    private static final int DIGITS = 8;

    /** How long a record's write waits for a bucket that may be down. */
    private static final Duration GRACE = Duration.ofMillis(500);

    /** The same for a reading, since the slow bucket may be the only one that knows of a move. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Long enough for a node that was started at the same time to beat twice. */
    private static final Duration WATCH = Duration.ofSeconds(15);

    private final List<BlockingBucket> buckets;
    private final List<String> hashes;

    public Endpoints(List<? extends Bucket> buckets, IntFunction<Optional<URI>> endpoints) {
        this.buckets = buckets.stream().map(BlockingBucket::new).toList();
        this.hashes = IntStream.range(0, buckets.size())
                .mapToObj(
                        number -> endpoints.apply(number).map(URI::getAuthority).orElse(""))
                .map(place ->
                        UUID.nameUUIDFromBytes(place.getBytes(UTF_8)).toString().substring(0, DIGITS))
                .toList();
    }

    public String name() {
        return String.join("-", hashes);
    }

    /** It writes only an {@link Echo}'s call, and only by a new route that shows a running node. */
    public void requireUnmixed() {
        if (buckets.size() == 1) {
            return;
        }
        // Each by itself, since a bucket that has been moved from keeps the records that it had.
        var watched = new HashSet<Integer>();
        ask(number -> buckets.get(number).firstKeys(folderIn(number)), PATIENCE)
                .forEach(records -> requireUnmixedIn(records, watched));
    }

    private void requireUnmixedIn(List<String> records, Set<Integer> watched) {
        List<List<String>> known = records.stream()
                .map(key -> List.of(key.substring(key.lastIndexOf('/') + 1).split("-", -1)))
                .filter(earlier -> earlier.size() == hashes.size())
                .toList();
        if (!known.contains(hashes)) {
            known.forEach(earlier -> requireNoMixWith(earlier, watched));
        }
    }

    private void requireNoMixWith(List<String> earlier, Set<Integer> watched) {
        List<CopiedBucket.Numbered> all = numbered();
        List<CopiedBucket.Numbered> unmoved = all.stream()
                .filter(bucket -> hashes.get(bucket.number()).equals(earlier.get(bucket.number())))
                .toList();
        if (!unmoved.isEmpty()) {
            all.stream()
                    .filter(bucket -> !unmoved.contains(bucket) && watched.add(bucket.number()))
                    .forEach(moved -> requireInUse(unmoved.getFirst(), moved));
        }
    }

    private List<CopiedBucket.Numbered> numbered() {
        return IntStream.range(0, buckets.size())
                .mapToObj(number -> new CopiedBucket.Numbered(number, buckets.get(number)))
                .toList();
    }

    /** For a running node: lets others prove their routes, until the result is closed. */
    public AutoCloseable answerCalls() {
        return new Echo(buckets.size() == 1 ? List.of() : numbered());
    }

    private static void requireInUse(CopiedBucket.Numbered unmoved, CopiedBucket.Numbered moved) {
        if (!CopiedBucket.seesNodeInBoth(unmoved, moved, WATCH) || !Echo.isHeard(unmoved, moved)) {
            throw moved.bucket()
                    .unfit(
                            "is a copy, or has moved: nodes have reached it at another endpoint, beside other buckets that are"
                                    + " still where they were. Give all the originals, or copies of them all. If this is another"
                                    + " route to the original, try again while a node runs. If the bucket has moved,"
                                    + " start one node with --bucket-moved=true");
        }
    }

    /** From now on these endpoints belong together. */
    public void record() {
        if (buckets.size() > 1) {
            var _ = ask(number -> buckets.get(number).putIfAbsent(folderIn(number) + name(), new byte[0]), GRACE);
        }
    }

    /** From now on the former endpoints count as a mix. It needs every bucket, since one that missed this would vouch for them. */
    public void recordMove() {
        for (int number = 0; buckets.size() > 1 && number < buckets.size(); number++) {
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
