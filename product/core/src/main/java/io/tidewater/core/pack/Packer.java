package io.tidewater.core.pack;

import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.log.Trimmer;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Snapshot;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.record.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Moves a shard's logged rows into packs, so that memory is freed and the log can be trimmed, and packs old packs again
 * so that a tablet's rows lie in few ranges.
 */
public final class Packer {
    private static final int CHECKS_PER_INTERVAL = 16;

    /** A log that has no rows is not worth a snapshot until it is this long. */
    private static final int IDLE_LOG_OBJECTS = 32;

    private static final long SHORT_LOG_BYTES = 1 << 20;

    private final Tenure tenure;
    private final Manifest manifest;
    private final Environment env;
    private final Trimmer trimmer;
    private final BooleanSupplier memoryIsShort;
    private final BooleanSupplier hurried;
    private long snapshotPosition;
    private long dueNanos;
    private long shortUntilNanos;
    private boolean saving;

    public Packer(Tenure tenure, long snapshotPosition, BooleanSupplier memoryIsShort, BooleanSupplier hurried) {
        this.tenure = tenure;
        this.manifest = tenure.manifest();
        this.env = tenure.env();
        this.trimmer = new Trimmer(env, tenure.counters());
        this.snapshotPosition = snapshotPosition;
        this.memoryIsShort = memoryIsShort;
        this.hurried = hurried;
    }

    public void start() {
        Duration interval = tenure.settings().packInterval();
        shortUntilNanos = env.loop().nanoTime();
        dueNanos = env.loop().nanoTime() + tenure.spread(interval).toNanos();
        tenure.repeat(interval.dividedBy(CHECKS_PER_INTERVAL), this::round);
    }

    public long snapshotPosition() {
        return snapshotPosition;
    }

    /** Whether a new owner would have about as little to replay now as it ever will. */
    public boolean logIsShort() {
        return manifest.holdings().loggedBytes() < SHORT_LOG_BYTES || env.loop().nanoTime() - shortUntilNanos < 0;
    }

    private CompletableFuture<Void> round() {
        long now = env.loop().nanoTime();
        long interval = tenure.settings().packInterval().toNanos();
        boolean hasRows = manifest.holdings().loggedBytes() > 0;
        // A burst of checkpoints or a takeover gets the processors first, but for half an interval at most.
        boolean due = now - dueNanos >= (hurried.getAsBoolean() ? interval / 2 : 0);
        if (!due && !(hasRows && memoryIsShort.getAsBoolean())) {
            return Futures.done();
        }
        dueNanos = now + interval;
        if (hasRows) {
            return packLog().thenRun(this::saveSnapshot);
        }
        if (manifest.position() - snapshotPosition >= IDLE_LOG_OBJECTS) {
            saveSnapshot();
        }
        return Futures.done();
    }

    private CompletableFuture<Void> packLog() {
        List<PackBuilder.Source> sources =
                sources(generation -> !generation.logged().isEmpty());
        return commit(
                CompletableFuture.supplyAsync(
                        () -> PackBuilder.build(sources, env.lake().blocks()), threads()),
                0,
                manifest.position(),
                List.of());
    }

    /** Chores yield to appends, which on a node out of CPU would then be read only to be refused for lack of memory. */
    private Executor threads() {
        return memoryIsShort.getAsBoolean() ? env.background() : env.chores();
    }

    private List<PackBuilder.Source> sources(Predicate<Generation> wanted) {
        var sources = new ArrayList<PackBuilder.Source>();
        for (Tablet tablet : manifest.tablets()) {
            for (Generation generation : tablet.generations().unmerged()) {
                if (wanted.test(generation)) {
                    sources.add(new PackBuilder.Source(
                            tablet.ref(), tablet.definition(), generation.number(), generation.logged()));
                }
            }
        }
        return sources;
    }

    /** Rule R5: the pack exists once its record is in the log, which is after it is stored. */
    private CompletableFuture<Void> commit(
            CompletableFuture<PackBuilder.Built> building, int level, long through, List<String> replaces) {
        return tenure.resume(building)
                .thenCompose(pack -> tenure.uploads().withLot(lot -> {
                    String key = lot.keyPrefix() + "rows.pack";
                    var record = new LogRecord.Packed(
                            key, lot.number(), pack.bytes().length, level, through, replaces, pack.entries());
                    CompletableFuture<Void> cached =
                            CompletableFuture.runAsync(() -> env.cache().put(key, pack.bytes()), threads());
                    return tenure.resume(CompletableFuture.allOf(
                                    env.store().upload(key, pack.bytes()), cached.exceptionally(_ -> null)))
                            .thenCompose(_ -> tenure.log().commit(record, ShardLog.Pace.GATHER));
                }))
                .thenRun(() -> tenure.counters().increment(Counters.Count.PACKS));
    }

    private void saveSnapshot() {
        if (saving) {
            return;
        }
        saving = true;
        Snapshot snapshot = manifest.snapshot();
        trimmer.saveAndTrim(snapshot).whenComplete((_, failure) -> {
            saving = false;
            if (failure == null) {
                snapshotPosition = snapshot.position();
                shortUntilNanos =
                        env.loop().nanoTime() + tenure.settings().packInterval().toNanos() / CHECKS_PER_INTERVAL;
            } else {
                tenure.report("a snapshot", failure);
            }
        });
    }
}
