package io.tidewater.core.shard.pack;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Trimmer;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.RowLoan;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Moves a shard's logged rows into packs, so that memory is freed and the log can be trimmed. Runs on the loop. */
public final class Packer {
    private static final int CHECKS_PER_INTERVAL = 32;

    /** A log that holds no rows is not worth a snapshot until it is this long. */
    private static final int IDLE_LOG_OBJECTS = 32;

    private static final long SHORT_LOG_BYTES = 1 << 20;
    private static final long MOST_SPLIT_BYTES = 1 << 30;

    /** A pack takes rows up to this fraction of the node's memory for them: 16 MiB, or about 50 ms of encoding. */
    private static final int PACKS_IN_MEMORY = 128;

    /** While one pack is encoded, the others are on their way to the store and the log. */
    private static final int PACKS_AT_ONCE = 3;

    /** With a very long merge age, a generation is sealed early rather than spread over more ranges than this. */
    private static final int MOST_RANGES = 256;

    private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

    private final ShardContext context;
    private final ShardState shardState;
    private final Environment env;
    private final Workers pool;
    private final Trimmer trimmer;
    private final RowMemory memory;
    private final FormerFolders formerFolders;
    private CompletableFuture<Void> round = Futures.done();
    private long snapshotPosition;
    private long dueNanos;
    private long shortUntilNanos;

    /** When it last saw the node without a burst of checkpoints. */
    private long calmNanos;

    private boolean saving;
    private boolean mayBeUntrimmed;

    /** From a snapshot's first attempt until one is stored. */
    private Stalls.@Nullable Work trimming;

    public Packer(ShardContext context, Workers pool, long snapshotPosition, RowMemory memory) {
        this.context = context;
        this.shardState = context.state();
        this.env = context.env();
        this.trimmer = new Trimmer(env, context.lossGuard(), context.counters());
        this.formerFolders = new FormerFolders(context, trimmer);
        this.snapshotPosition = snapshotPosition;
        this.mayBeUntrimmed = snapshotPosition > 0;
        this.memory = memory;
        this.calmNanos = env.loop().nanoTime();
        this.pool = pool;
        context.log().onClose(this::endTrimming);
        // A snapshot at the link itself would have to read that back from the slow bucket.
        context.log().onMove(() -> context.log().barrier(ShardLog.Pace.GATHER).thenRun(this::pack));
    }

    public void start() {
        Duration interval = context.settings().packInterval();
        shortUntilNanos = env.loop().nanoTime();
        // Shards that start together must not pack together. Rows that came with the shard have waited already.
        Duration first = shardState.packReferences().loggedBytes() > 0 ? interval.dividedBy(2) : interval;
        dueNanos = env.loop().nanoTime() + context.chores().spread(first).toNanos();
        context.chores().repeat(interval.dividedBy(CHECKS_PER_INTERVAL), this::packIfDue);
    }

    public long snapshotPosition() {
        return snapshotPosition;
    }

    /** Whether a new owner would have about as little to replay now as it ever will. If not, it sees to that. */
    public boolean shortenLog() {
        boolean isShort = shardState.packReferences().loggedBytes() < SHORT_LOG_BYTES
                || env.loop().nanoTime() - shortUntilNanos < 0;
        if (!isShort && !saving) {
            pack();
        }
        return isShort;
    }

    /** A split cannot be undone, and copies the logged rows into two snapshots, of which neither may reach 2 GiB. */
    public void requireFewRows() {
        long bytes = shardState.packReferences().loggedBytes() + context.log().heldBytes();
        if (bytes > Math.min(MOST_SPLIT_BYTES, context.settings().memoryBytes())) {
            pack();
            throw new TidewaterException(
                    ErrorCode.BUSY, "shard " + shardState.shard() + " cannot split until its rows are packed");
        }
    }

    /**
     * Packs the logged rows, unless that is under way. After a failure it first checks its claim: a node that is cut off would
     * otherwise keep trying, and in the end upload rows that have since been erased.
     */
    private CompletableFuture<Void> pack() {
        if (round.isDone()) {
            dueNanos = env.loop().nanoTime() + context.settings().packInterval().toNanos();
            round = round.isCompletedExceptionally()
                    ? context.resumeUnlessMoved(context.log().confirm()).thenCompose(_ -> packAll())
                    : packAll();
        }
        return round;
    }

    private CompletableFuture<Void> packAll() {
        // Every row in this state is about to be packed, so the snapshot need hold none of them.
        Snapshot state = shardState.snapshotWithoutRows();
        var tablets = new ArrayDeque<>(shardState.tablets());
        Due latest = due();
        return Futures.allOf(IntStream.range(0, PACKS_AT_ONCE)
                        .mapToObj(_ -> packNext(tablets, latest))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> save(state));
    }

    private CompletableFuture<Void> packIfDue() {
        ageOfBurstNanos();
        long interval = context.settings().packInterval().toNanos();
        boolean hasRows = shardState.packReferences().loggedBytes() > 0;
        boolean due = env.loop().nanoTime() - dueNanos >= 0;
        if (due) {
            formerFolders.trim(snapshotPosition);
        }
        if (!saving && takeoverNeedsAnotherBucket()) {
            return pack();
        }
        // Removed rows must still leave the log within two intervals.
        if (hasRows && memory.shouldPutOffPacking() && env.loop().nanoTime() - dueNanos < interval / 4 * 3) {
            return Futures.done();
        }
        if (hasRows
                ? due || memory.isShort() || memory.isNextToPack()
                : due
                        && (trimming != null
                                || shardState.rowlessFrom() > snapshotPosition
                                || shardState.position() - snapshotPosition >= IDLE_LOG_OBJECTS)) {
            // While snapshots fail, the log is written to only if its last object has rows.
            long covered = trimming == null ? snapshotPosition : shardState.position();
            return hasRows || shardState.rowlessFrom() <= covered ? pack() : eraseRows();
        }
        dueNanos += due ? interval : 0;
        return due && mayBeUntrimmed ? finishTrim() : Futures.done();
    }

    /**
     * Whether a new snapshot would spare the next owner a second bucket. After a move it needs the log's former bucket. After {@code
     * accept-loss} a split's child needs its parent's, because no log object shows that the repair's snapshot still stands.
     */
    private boolean takeoverNeedsAnotherBucket() {
        ShardId shard = shardState.shard();
        boolean isChild = !shard.name().equals(shard.rootName());
        return shardState.foldersAfter(snapshotPosition).size() > 1
                || (isChild && shardState.chain().leapsTo(snapshotPosition));
    }

    /**
     * The object at a snapshot's position stays, so that must not be one with refused rows. One more follows it, or a standby that has
     * followed the log would have only the snapshot to check its state against, and would fetch that during the takeover.
     */
    private CompletableFuture<Void> eraseRows() {
        CompletableFuture<?> rowless = shardState.rowlessFrom() <= shardState.position()
                ? Futures.done()
                : context.log().barrier(ShardLog.Pace.GATHER);
        return rowless.thenCompose(_ -> Futures.allOf(pack(), context.log().barrier(ShardLog.Pace.GATHER)));
    }

    /** An earlier owner may have died between its snapshot and its trim, and an idle shard makes no other. */
    private CompletableFuture<Void> finishTrim() {
        return context.resume(trimmer.isUnfinished(shardState, snapshotPosition))
                .thenCompose(unfinished -> {
                    mayBeUntrimmed = unfinished;
                    return unfinished ? pack() : Futures.done();
                });
    }

    private CompletableFuture<Void> packNext(Queue<Tablet> tablets, Due latest) {
        // Order on the workers' threads is not enough: most of a burst's work is handshakes and uploads, on others.
        if (yieldsToBurst(latest)) {
            return context.resume(env.loop().sleep(LOOK_AGAIN)).thenCompose(_ -> packNext(tablets, latest));
        }
        var sources = new ArrayList<PackBuilder.Source>();
        var loan = new RowLoan();
        long room = Math.max(1, context.settings().memoryBytes() / PACKS_IN_MEMORY);
        while (room > 0 && !tablets.isEmpty()) {
            Tablet tablet = tablets.remove();
            room -= tablet.generations().loggedBytes();
            addSources(tablet, loan, sources);
        }
        if (sources.isEmpty()) {
            return Futures.done();
        }
        long through = shardState.position();
        return PackWriter.write(context, sources, pool, due(), pack -> {
                    loan.end();
                    var packed = new LogRecord.Packed(
                            pack.key(), pack.upload(), pack.sizeBytes(), through, List.of(), pack.entries());
                    return context.log().commit(packed, ShardLog.Pace.GATHER);
                })
                .thenCompose(_ -> packNext(tablets, latest));
    }

    /** While memory is short, a pause holds up only the tables that flood the node, and so frees their share of the cores too. */
    private boolean yieldsToBurst(Due latest) {
        boolean isNew = ageOfBurstNanos() < Due.UNHURRIED.toNanos();
        return pool.isInBurst()
                && (memory.isShort()
                        ? isNew && !memory.isNearlyFull()
                        : env.loop().nanoTime() < latest.nanos());
    }

    private long ageOfBurstNanos() {
        calmNanos = pool.isInBurst() ? calmNanos : env.loop().nanoTime();
        return env.loop().nanoTime() - calmNanos;
    }

    private void addSources(Tablet tablet, RowLoan loan, List<PackBuilder.Source> sources) {
        for (Generation generation : tablet.generations().unmerged(loan)) {
            if (!generation.logged().isEmpty()) {
                sources.add(new PackBuilder.Source(
                        tablet.ref(), tablet.definition(), generation.number(), generation.logged()));
            }
            if (generation.packed().size() >= MOST_RANGES
                    && generation.number() == tablet.generations().open()) {
                context.log().submit(new LogRecord.Seal(tablet.ref()), ShardLog.Pace.GATHER);
            }
        }
    }

    /** A burst of checkpoints goes first, unless every table is about to wait for memory. A flood's packs have a queue of their own to wait out. */
    private Due due() {
        Duration slack = Due.UNHURRIED.multipliedBy(memory.isShort() ? 2 : 1);
        return Due.in(memory.isNearlyFull() ? Duration.ZERO : slack, env.loop());
    }

    /** Packing does not wait for a snapshot, which frees no memory. */
    private void save(Snapshot snapshot) {
        if (saving || snapshot.position() <= snapshotPosition || !context.log().isOpen()) {
            return;
        }
        saving = true;
        Stalls.Work work =
                trimming == null ? context.stalls().begin("trimming the log of shard " + shardState.shard()) : trimming;
        trimming = work;
        context.resumeUnlessMoved(trimmer.saveAndTrim(snapshot)).whenComplete((_, failure) -> {
            saving = false;
            if (failure == null) {
                endTrimming();
                mayBeUntrimmed = false;
                snapshotPosition = snapshot.position();
                formerFolders.trim(snapshotPosition);
                shortUntilNanos = env.loop().nanoTime()
                        + 2 * context.settings().packInterval().toNanos() / CHECKS_PER_INTERVAL;
            } else {
                work.blame(context.failures().report("a snapshot", failure));
            }
        });
    }

    private void endTrimming() {
        if (trimming != null) {
            trimming.end();
            trimming = null;
        }
    }
}
