package io.tidewater.core.cluster;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Environment;
import io.tidewater.core.layout.AddedBucket;
import io.tidewater.store.Buckets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for buckets that have been added to the cluster. This node writes to one only after it has tried it, and after
 * its peers have had time to hear of it too, since one that has not must wait before it can read such a file.
 */
public final class NewBuckets {
    private static final Logger LOG = LoggerFactory.getLogger(NewBuckets.class);

    /** A bucket is in use within three of these. */
    public static final Duration INTERVAL = Duration.ofSeconds(3);

    private NewBuckets() {}

    /** Goes on for as long as the loop does. */
    public static void watch(Environment env) {
        env.loop()
                .sleep(INTERVAL)
                .thenCompose(_ -> useKnown(env))
                .thenCompose(_ -> AddedBucket.learnAll(env.store()))
                .whenCompleteAsync((_, _) -> watch(env), env.loop());
    }

    private static CompletableFuture<Void> useKnown(Environment env) {
        Buckets buckets = env.store().buckets();
        CompletableFuture<Void> done = Futures.done();
        for (int number = buckets.inUse(); number < buckets.known(); number++) {
            int next = number;
            done = done.thenCompose(_ -> env.store().probe(next)).thenRun(() -> {
                buckets.use(next + 1);
                LOG.info("tables' files now go to {} buckets", next + 1);
            });
        }
        return done.exceptionally(failure -> {
            LOG.warn(
                    "this node cannot use an added bucket: {}",
                    TidewaterException.from(failure).getMessage());
            return null;
        });
    }
}
