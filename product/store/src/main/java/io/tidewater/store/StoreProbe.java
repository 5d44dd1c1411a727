package io.tidewater.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.time.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests what safety rests on before a node uses a bucket. Some stores accept {@code If-None-Match} and overwrite anyway,
 * always or {@linkplain FenceRace in a race}. On those, two owners could both acknowledge the same log position.
 * Others list keys out of order, or ignore where a listing is to start.
 *
 * <p>The test leaves one small object, {@code stripe}, which says the bucket's place in the list of buckets. A node that
 * was given them in another order would see its shards as empty.
 */
public final class StoreProbe {
    public static final String KEY = "stripe";

    /** In place of a place: what follows says why no node may use the bucket. */
    public static final String RESERVED = "not for nodes: it ";

    private static final String NEVER_WRITTEN = Striping.PROBES + "absent";
    private static final String RACES = Striping.PROBES + "race-";
    private static final String LISTINGS = Striping.PROBES + "list-";

    /** A store that shuffles its listings gets both of them right once in 2,880 starts. */
    private static final int LISTED_KEYS = 5;

    private static final String NEEDS_LISTINGS = ", so a node could not find the end of a log";
    private static final String FORGETFUL = "does not show an object that it has just stored";

    private StoreProbe() {}

    /** The place of one of the buckets that a cluster began with. */
    public static String placeOf(int index, int count) {
        return "bucket %d of %d".formatted(index + 1, count);
    }

    /** The place of a bucket that was added to the cluster whose first bucket has this URL. */
    public static String placeBeside(String firstUrl) {
        return "a bucket added to " + firstUrl;
    }

    /** Whether the bucket has been given a place. Throws if that is another. Writes nothing. */
    public static boolean isPlaced(BlockingBucket bucket, String place) {
        Optional<String> held = bucket.get(KEY).map(bytes -> new String(bytes, UTF_8));
        if (held.isPresent() && held.get().startsWith(RESERVED)) {
            throw bucket.unfit(held.get().substring(RESERVED.length()));
        }
        if (held.isPresent() && !held.get().equals(place)) {
            throw bucket.unfit(
                    "is in use already: it was first used as %s, but is given as %s. Give the same buckets in the same order"
                            .formatted(held.get(), place));
        }
        return held.isPresent();
    }

    /** Gives the bucket its place, or throws and says what is wrong with it. A bucket that is refused is left as it was. */
    public static void check(BlockingBucket bucket, String place) {
        if (isPlaced(bucket, place)) {
            test(bucket);
            return;
        }
        testBeforeFirstUse(bucket);
        bucket.putIfAbsent(KEY, place.getBytes(UTF_8));
        if (!isPlaced(bucket, place)) {
            throw bucket.unfit(FORGETFUL);
        }
    }

    /** Throws unless a node could use the bucket. It writes nothing until it knows that it can take that away again. */
    public static void testBeforeFirstUse(BlockingBucket bucket) {
        sideBySide(Stream.of(
                () -> bucket.get(NEVER_WRITTEN), bucket::requireSupportedKind, () -> bucket.delete(NEVER_WRITTEN)));
        test(bucket);
    }

    private static void test(BlockingBucket bucket) {
        if (!bucket.passedProbe) {
            // A node that lacked a permission would start, and then never take a shard over or never free any space.
            sideBySide(
                    Stream.of(() -> checkListings(bucket), () -> bucket.get(NEVER_WRITTEN), () -> checkFence(bucket)));
            bucket.passedProbe = true;
        }
    }

    /** Waits for every step, so that each has deleted what it wrote, and then throws the failure of the earliest that failed. */
    private static void sideBySide(Stream<Runnable> steps) {
        List<CompletableFuture<Void>> running = steps.map(
                        step -> CompletableFuture.runAsync(step, Thread::startVirtualThread))
                .toList();
        running.forEach(step -> Futures.await(step.exceptionally(_ -> null)));
        running.forEach(Futures::await);
    }

    /** A replay finds the end of a log by listing after a key, so a listing that is short or out of order would hide rows. */
    private static void checkListings(BlockingBucket bucket) {
        String folder = LISTINGS + UUID.randomUUID() + "-";
        List<String> keys = IntStream.range(0, LISTED_KEYS)
                .mapToObj(number -> folder + number)
                .toList();
        sideBySide(keys.stream().map(key -> () -> bucket.put(key, new byte[0])));
        List<String> all;
        List<String> later;
        try {
            all = bucket.list(folder, "");
            later = bucket.list(folder, keys.getFirst());
        } finally {
            bucket.delete(keys.toArray(String[]::new));
        }
        if (!all.equals(keys)) {
            throw bucket.unfit(
                    "does not list the objects that it has just stored, in the order of their keys" + NEEDS_LISTINGS);
        }
        if (!later.equals(keys.subList(1, LISTED_KEYS))) {
            throw bucket.unfit(
                    "does not list just the keys after a given one (start-after), in order" + NEEDS_LISTINGS);
        }
    }

    /** Each try has a key of its own, so nodes that start together do not meet. */
    private static void checkFence(BlockingBucket bucket) {
        var keys = new ArrayList<String>();
        FenceRace.Outcome race = bucket.write(() -> {
            keys.add(RACES + UUID.randomUUID());
            return FenceRace.run(bucket.bucket(), keys.getLast());
        });
        Optional<String> fault = faultShownBy(race, bucket);
        bucket.delete(keys.toArray(String[]::new));
        if (fault.isPresent()) {
            throw bucket.unfit(fault.get());
        }
    }

    private static Optional<String> faultShownBy(FenceRace.Outcome race, BlockingBucket bucket) {
        byte[] held = bucket.get(race.key()).orElse(null);
        if (held == null) {
            return Optional.of(FORGETFUL);
        }
        if (bucket.write(() -> bucket.bucket().putIfAbsent(race.key(), held))) {
            return Optional.of("ignores put-if-absent (If-None-Match), so it cannot keep two owners of a shard apart");
        }
        // Bodies differ, so this holds of one winner at most.
        if (!race.winners().stream().allMatch(body -> Arrays.equals(body, held))) {
            return Optional.of(
                    "has a put-if-absent (If-None-Match) that is not atomic: a write replaced another that raced"
                            + " with it. It cannot keep two owners of a shard apart");
        }
        return Optional.empty();
    }
}
