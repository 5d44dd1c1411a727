package io.tidewater.core.log;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Decides which bucket a log should be in. It decides no safety. */
public final class BucketChoice {
    /** Over ten times what a small write takes on S3. */
    public static final Duration SLOW = Duration.ofMillis(500);

    /** A log leaves a slow bucket only for one that is this many times as quick, so noise moves nothing. */
    private static final int MARGIN = 4;

    /** Just over the number of shards that a cluster begins with, and a prime, so that it suits any number of buckets. */
    private static final int TURNS_BETWEEN_RELATIVES = 13;

    /** Deeper splits add nothing to a turn, which keeps it within an int. */
    private static final int DEEPEST_COUNTED = 24;

    private BucketChoice() {}

    /**
     * A shard's place in the dealing. A split's lower half keeps its parent's, and the upper half takes one that no relative has.
     * A shard's name puts its log in a bucket near its parent's, so without this a large cluster would use only its first few.
     */
    public static int turnOf(String shard) {
        String splits = shard.replaceFirst("^\\d+", "");
        int turn = Integer.parseInt(shard.substring(0, shard.length() - splits.length()));
        for (int depth = 0; depth < Math.min(splits.length(), DEEPEST_COUNTED); depth++) {
            turn += splits.charAt(depth) == 'b' ? TURNS_BETWEEN_RELATIVES << depth : 0;
        }
        return turn;
    }

    /**
     * Logs are dealt to the buckets in turn. One that is in a slow bucket goes to a much quicker one, if there is any. So none
     * moves when all are slow, as they seem to a node whose own link is.
     *
     * @param turn the log's place in the dealing
     * @param rested whether it may move only to be where it was dealt
     * @param delays how long a write takes in each bucket that may be used
     */
    public static int choose(int turn, int current, Duration currentDelay, boolean rested, List<Duration> delays) {
        int dealt = turn % delays.size();
        if (!isSlow(currentDelay)) {
            return rested && !isSlow(delays.get(dealt).multipliedBy(2)) ? dealt : current;
        }
        List<Integer> quick = IntStream.range(0, delays.size())
                .filter(bucket -> !isSlow(delays.get(bucket))
                        && delays.get(bucket).multipliedBy(MARGIN).compareTo(currentDelay) <= 0)
                .boxed()
                .toList();
        if (quick.isEmpty()) {
            return current;
        }
        return quick.contains(dealt) ? dealt : quick.get((dealt + turn / delays.size()) % quick.size());
    }

    private static boolean isSlow(Duration delay) {
        return delay.compareTo(SLOW) >= 0;
    }
}
