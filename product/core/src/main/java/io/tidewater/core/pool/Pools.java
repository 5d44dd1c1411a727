package io.tidewater.core.pool;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;

/** What a node's shards draw from: memory, workers and caches. A shard sees only its {@link Leases}. Runs on the loop. */
public final class Pools {
    private final Backlog backlog;
    private final StateBudget state;
    private final KnownSchemas schemas = new KnownSchemas();
    private final DecodeQueue decoding;
    private final WorkerPool workers;
    private final ReadAhead packs;

    public Pools(Settings settings, Environment env) {
        var reader = new GenerationReader(env.store(), env.cache(), env.lake().blocks(), env.background());
        backlog = new Backlog(settings, env.store(), env.loop(), () -> workers().hasCheckpoints());
        state = new StateBudget(settings);
        decoding = new DecodeQueue(env.loop(), settings.memoryBytes() / 4);
        workers = new WorkerPool(settings, env.loop(), new Urgently(env, backlog::isMemoryWanted));
        packs = new ReadAhead(reader, env.cache(), env.loop(), settings.memoryBytes() / 16);
    }

    public Leases leaseTo(ShardId shard) {
        return new Leases(backlog.leaseTo(shard), state.lease(), schemas.lease(), decoding, workers, packs);
    }

    public WorkerPool workers() {
        return workers;
    }

    public KnownSchemas schemas() {
        return schemas;
    }

    /** The rows in memory that packing can free now. */
    public long packableBytes() {
        return backlog.packableBytes();
    }
}
