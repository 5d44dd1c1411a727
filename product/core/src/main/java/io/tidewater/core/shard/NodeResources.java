package io.tidewater.core.shard;

import io.tidewater.client.routing.Caller;
import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.Settings;
import io.tidewater.core.Stalls;
import io.tidewater.core.merge.WorkerPool;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.pack.ReadAhead;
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
        SlowLane slowLane,
        Backlog backlog,
        StateBudget stateBudget,
        Stalls stalls,
        BooleanSupplier oldPeers) {}
