package io.tidewater.core.shard;

import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.WorkerPool;
import io.tidewater.core.shard.ingest.Backlog;
import io.tidewater.core.shard.ingest.DecodeQueue;
import io.tidewater.core.shard.ingest.RowChecker;
import io.tidewater.core.shard.pack.ReadAhead;
import io.tidewater.protocol.routing.Caller;
import java.util.function.BooleanSupplier;

/** What all of a node's shards share. */
public record NodeResources(
        Environment env,
        Settings settings,
        Counters counters,
        Caller caller,
        WorkerPool pool,
        GenerationReader reader,
        ReadAhead readAhead,
        RowChecker checker,
        DecodeQueue decodeQueue,
        Backlog backlog,
        StateBudget stateBudget,
        Stalls stalls,
        BooleanSupplier oldPeers) {}
