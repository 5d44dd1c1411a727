package io.tidewater.core.pool;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.workers.DecodeQueue;
import io.tidewater.core.workers.PriorityExecutor;
import io.tidewater.core.workers.ReadAhead;
import io.tidewater.core.workers.WorkerPool;

/** What a node's shards draw from: memory, workers and caches. A shard sees only its {@link Leases}. Runs on the loop. */
public final class Pools {
    private final NodeMemory memory;
    private final Backlog backlog;
    private final StateBudget state;
    private final KnownSchemas schemas = new KnownSchemas();
    private final DecodeQueue decoding;
    private final WorkerPool workers;
    private final ReadAhead packs;
    private final CatchUp catchUp;

    public Pools(Settings settings, NodeMemory memory, Environment env) {
        this.memory = memory;
        catchUp = new CatchUp(env.loop()::nanoTime, new Timing(settings.failureTimeout()));
        var reader = new GenerationReader(env.store(), env.cache(), env.lake().blocks(), env.background());
        backlog = new Backlog(settings, memory.pool(MemoryUse.ROWS), env.store(), env.loop(), this::workers, catchUp);
        state = new StateBudget(memory.pool(MemoryUse.STATE));
        decoding = new DecodeQueue(env.loop(), settings.memoryBytes() / 4);
        workers = new WorkerPool(
                settings,
                memory,
                env.loop(),
                new PriorityExecutor(env, backlog::isMemoryWanted),
                env.cores(),
                () -> env.store().isLinkFull());
        packs = new ReadAhead(reader, env.cache(), env.loop(), memory.pool(MemoryUse.READ_AHEAD));
    }

    public Leases leaseTo(ShardId shard) {
        return new Leases(
                backlog.leaseTo(shard), state.lease(), schemas.lease(), decoding, workers, packs, catchUp::isOn);
    }

    public MemoryPool memoryFor(MemoryUse use) {
        return memory.pool(use);
    }

    public WorkerPool workers() {
        return workers;
    }

    public CatchUp catchUp() {
        return catchUp;
    }

    public KnownSchemas schemas() {
        return schemas;
    }

    /** Told at each tick whether tasks have just had to wait for the node's loop or its sockets' threads, and whether for long. */
    public void tick(boolean queueing, boolean behind) {
        backlog.tick(queueing, behind);
    }

    /** Whether writers have lately waited for room. */
    public boolean isFlooded() {
        return backlog.isFlooded();
    }

    /** The rows in memory that packing can free now. */
    public long packableBytes() {
        return backlog.packableBytes();
    }
}
