package io.tidewater.core.control.buckets;

import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;

/**
 * Looks for buckets that have been added to the cluster. This node writes to one only after it has tried it, and after
 * its peers have had time to hear of it too, since one that has not must wait before it can read such a file.
 */
public final class NewBuckets {
    /** A bucket is in use within three of these. */
    public static final Duration INTERVAL = Duration.ofSeconds(3);

    private NewBuckets() {}

    /** Goes on for as long as the loop does. */
    public static void watch(Environment env, ClusterFile cluster) {
        watch(env, new SpareRecords(env.store(), cluster));
    }

    private static void watch(Environment env, SpareRecords spares) {
        spares.update(env.level().current());
        env.loop()
                .sleep(INTERVAL)
                .thenCompose(_ -> AddedBucket.useKnown(env.store()))
                .thenCompose(_ -> AddedBucket.learnAll(env.store()))
                .whenCompleteAsync((_, _) -> watch(env, spares), env.loop());
    }
}
