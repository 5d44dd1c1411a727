package io.tidewater.core.runtime;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Levels;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.PackCache;
import io.tidewater.core.port.RowDecoder;
import io.tidewater.core.port.WrittenPositions;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Everything that a node is handed, so that the same code runs on real threads and sockets or in the simulator.
 *
 * @param loop owns all of the node's mutable state
 * @param background encodes and decodes log objects, replays, and reads packs
 * @param chores makes packs and snapshots, which nobody waits for
 * @param workers encodes Parquet for passes
 * @param cores how many processors the node may use
 */
public record Environment(
        Scheduler loop,
        Executor background,
        Executor chores,
        Executor workers,
        int cores,
        ObjectStore store,
        Transport transport,
        Lake lake,
        PackCache cache,
        RowDecoder decoder,
        ClusterLevel level,
        WrittenPositions writtenPositions) {
    /** For a node that remembers nothing from one run to the next. */
    public Environment(
            Scheduler loop,
            Executor background,
            Executor chores,
            Executor workers,
            int cores,
            ObjectStore store,
            Transport transport,
            Lake lake,
            PackCache cache,
            RowDecoder decoder,
            ClusterLevel level) {
        this(
                loop,
                background,
                chores,
                workers,
                cores,
                store,
                transport,
                lake,
                cache,
                decoder,
                level,
                WrittenPositions.NONE);
    }

    /** For a node of this release. */
    public Environment(
            Scheduler loop,
            Executor background,
            Executor chores,
            Executor workers,
            int cores,
            ObjectStore store,
            Transport transport,
            Lake lake,
            PackCache cache,
            RowDecoder decoder) {
        this(
                loop,
                background,
                chores,
                workers,
                cores,
                store,
                transport,
                lake,
                cache,
                decoder,
                new ClusterLevel(Levels.NEWEST));
    }

    public Environment with(WrittenPositions kept) {
        return new Environment(
                loop, background, chores, workers, cores, store, transport, lake, cache, decoder, level, kept);
    }

    /** Runs the work in the background and delivers its outcome on the loop. */
    public <T> CompletableFuture<T> offload(Supplier<T> work) {
        return loop.resume(Futures.supplyAsync(work, background));
    }
}
