package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * The two lanes in front of one of a bucket's rate limits. A store may throttle just one hot folder, whose requests would
 * then keep the window shut and always be the oldest. So a folder that is only ever refused waits in a lane apart, until one
 * of its requests succeeds.
 */
final class Lanes {
    /** At the bucket's own limit only a small share of requests is throttled, so this many in a row are rare. */
    private static final int REFUSALS_IN_A_ROW = 16;

    final Congestion congestion = new Congestion();

    private final Lane usual;
    private final Lane apart;
    private final Map<String, Integer> refusalsByFolder = new HashMap<>();

    Lanes(Scheduler scheduler, IntSupplier inFlightToAll) {
        this.usual = new Lane(scheduler, inFlightToAll, Lane.FIRST);
        this.apart = new Lane(scheduler, inFlightToAll, Lane.NARROWEST);
    }

    Lane of(String key) {
        return isApart(key) ? apart : usual;
    }

    /** Folders that are apart take turns as namespaces do, so that one which has recovered soon shows it. */
    Due placeOf(String key, Due due) {
        return isApart(key) ? new Due(due.nanos(), folderOf(key)) : due;
    }

    void throttled(String key) {
        refusalsByFolder.merge(folderOf(key), 1, Integer::sum);
    }

    /** Once the store has stopped throttling, even folders that are never used again are forgotten. */
    void answered(String key, boolean stillThrottling) {
        if (!stillThrottling) {
            refusalsByFolder.clear();
        } else {
            refusalsByFolder.remove(folderOf(key));
        }
    }

    private boolean isApart(String key) {
        return !refusalsByFolder.isEmpty() && refusalsByFolder.getOrDefault(folderOf(key), 0) >= REFUSALS_IN_A_ROW;
    }

    private static String folderOf(String key) {
        return key.substring(0, key.lastIndexOf('/') + 1);
    }
}
