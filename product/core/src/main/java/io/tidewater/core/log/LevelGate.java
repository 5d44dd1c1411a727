package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a shard's objects within its cluster's level. A node can replay something of the next level, and write it again,
 * before it hears of that level, so the store has the last word.
 */
final class LevelGate {
    private LevelGate() {}

    /** Gives the encoded object, or fails if the cluster has not reached the level that it needs. */
    static CompletableFuture<byte[]> pass(Environment env, byte[] object) {
        int needed = Envelope.versionAt(ByteBuffer.wrap(object));
        if (needed <= env.level().current()) {
            return Futures.completed(object);
        }
        return ClusterFile.fetch(env.store()).thenApply(cluster -> {
            if (needed > cluster.level()) {
                throw new IllegalStateException(
                        "an object needs level " + needed + ", and the cluster is at " + cluster.level());
            }
            return object;
        });
    }
}
