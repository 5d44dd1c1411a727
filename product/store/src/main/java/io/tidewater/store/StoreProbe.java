package io.tidewater.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/**
 * Tests what safety rests on before a node uses a bucket. Some stores accept {@code If-None-Match} and overwrite anyway,
 * and on those two owners could both acknowledge the same log position.
 *
 * <p>The test writes one small object, {@code stripe}, which says the bucket's place in the list of buckets. A node that
 * was given them in another order would see its shards as empty.
 */
public final class StoreProbe {
    private static final String KEY = "stripe";
    private static final String NEVER_WRITTEN = Striping.PROBES + "absent";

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
        if (held.isPresent() && !held.get().equals(place)) {
            throw bucket.unfit(
                    "is in use already: it was first used as %s, but is given as %s. Give the same buckets in the same order"
                            .formatted(held.get(), place));
        }
        return held.isPresent();
    }

    /** Gives the bucket its place, or throws and says what is wrong with it. */
    public static void check(BlockingBucket bucket, String place) {
        byte[] mark = place.getBytes(UTF_8);
        bucket.putIfAbsent(KEY, mark);
        if (bucket.putIfAbsent(KEY, mark)) {
            throw bucket.unfit("ignores put-if-absent (If-None-Match), so it cannot keep two owners of a shard apart");
        }
        if (!isPlaced(bucket, place)) {
            throw bucket.unfit("does not show an object that it has just stored");
        }
        // A node that lacked one of these would start, and then never take a shard over or never free any space.
        bucket.firstKeys(KEY);
        bucket.get(NEVER_WRITTEN);
        bucket.delete(NEVER_WRITTEN);
    }
}
