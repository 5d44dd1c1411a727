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

    private BucketChoice() {}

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
        return quick.contains(dealt) ? dealt : quick.get(turn / delays.size() % quick.size());
    }

    private static boolean isSlow(Duration delay) {
        return delay.compareTo(SLOW) >= 0;
    }
}
