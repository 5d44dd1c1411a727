package io.tidewater.core.shard.calls;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.time.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Sends one call to each shard, without knowing the shards beforehand. */
final class EveryShard {
    private EveryShard() {}

    /** @param ask calls the shard that holds a position, and gives the position at which that shard ends */
    static CompletableFuture<Void> from(long start, LongFunction<CompletableFuture<Long>> ask) {
        return between(start, HashSpace.SIZE, ask);
    }

    /** Only a shard knows where it ends. What lies beyond is halved, so a thousand shards take about ten steps. */
    private static CompletableFuture<Void> between(long start, long end, LongFunction<CompletableFuture<Long>> ask) {
        if (start >= end) {
            return Futures.done();
        }
        return ask.apply(start).thenCompose(firstEnd -> {
            long middle = (firstEnd + end) / 2;
            return Futures.allOf(between(firstEnd, middle, ask), between(middle, end, ask));
        });
    }
}
