package io.tidewater.api.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node has measured in the last few seconds, for the placer. It travels in pings, and is never stored.
 *
 * @param map the number of the newest cluster map that it has read
 * @param load what its shards are offered just now, in bytes a second
 * @param flooded writers have lately waited there for room among its rows
 * @param spareTime tasks have lately not had to queue for its threads
 * @param withheld how much of its processor time its machine denies it. A node of release 0.4 does not say
 * @param peers how long its neighbours take to answer it. One that is prompt is left out
 * @param dead the runs that it has itself found dead in the last few seconds
 * @param buckets how long its writes take in each bucket that holds one of its logs, or that it has probed
 * @param doubtsStore the store has lately kept it waiting, so its neighbours should probe the same buckets
 * @param uploadMillis how long a large trial upload takes, while that is measured
 * @param indivisible its shards whose load a split would not spread
 */
public record NodeReport(
        long map,
        long load,
        boolean flooded,
        boolean spareTime,
        @Nullable Withheld withheld,
        List<PeerWait> peers,
        List<String> dead,
        List<BucketWait> buckets,
        boolean doubtsStore,
        @Nullable Long uploadMillis,
        List<String> indivisible) {

    /** The high figure is of the worst fifth of the last second, and the low one of the other four fifths together. */
    public record Withheld(int lowPercent, int highPercent) {
        public static final Withheld NOTHING = new Withheld(0, 0);
    }

    /** For three quarters of the time the wait was at least {@code lowMillis}, and for a quarter at least {@code highMillis}. */
    public record PeerWait(String address, long lowMillis, long highMillis) {}

    /** The same two figures for the bucket with this number, which holds so many of the node's logs. */
    public record BucketWait(int bucket, int logs, long lowMillis, long highMillis) {}
}
