package io.tidewater.repair.copy;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.core.port.Lake;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one backup or restore works with, and how far it has come. It is handed its threads, so the simulator can run it. */
public final class Workshop {
    /** At S3's 50 ms a request that is about 5,000 a second, which is what one bucket allows. */
    private static final int REQUESTS_AT_ONCE = 256;

    /** A busy shard's logged rows take some hundreds of megabytes while they are read and packed. */
    private static final long MEMORY_FOR_A_SHARD = 1 << 30;

    private static final int MOST_SHARDS_AT_ONCE = 4;

    /** What has been done so far. The bytes and objects are those that were written, some in place of damaged copies. */
    public record Progress(long tables, long objects, long bytes, long replaced) {}

    private record Tally(LongAdder tables, LongAdder objects, LongAdder bytes, LongAdder replaced) {}

    private final Scheduler loop;
    private final Executor background;
    private final Lake lake;
    private final BaseCopier bases;
    private final long memoryBytes;
    private final long transferBytes;
    private final Gate transfers;
    private final Gate tables;
    private final Gate batches;
    private final Tally tally;
    private volatile @Nullable Throwable stopped;

    /**
     * Starts no thread.
     *
     * @param lake encodes rows and makes empty tables, and reads nothing
     * @param memoryBytes the heap that it may fill
     */
    public Workshop(Scheduler loop, Executor background, Lake lake, BaseCopier bases, long memoryBytes) {
        this(
                loop,
                background,
                lake,
                bases,
                memoryBytes,
                new Tally(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder()));
    }

    private Workshop(Scheduler loop, Executor background, Lake lake, BaseCopier bases, long memoryBytes, Tally tally) {
        this.tally = tally;
        this.loop = loop;
        this.background = background;
        this.lake = lake;
        this.bases = bases;
        this.memoryBytes = memoryBytes;
        this.transferBytes = Math.min(512 << 20, memoryBytes / 8);
        this.transfers = new Gate(loop, transferBytes);
        this.tables = new Gate(loop, REQUESTS_AT_ONCE);
        this.batches = new Gate(loop, Math.clamp(memoryBytes / MEMORY_FOR_A_SHARD, 1, MOST_SHARDS_AT_ONCE));
    }

    /** One for another attempt, which can be stopped by itself. Its progress counts as this one's. */
    public Workshop another() {
        return new Workshop(loop, background, lake, bases, memoryBytes, tally);
    }

    public Scheduler loop() {
        return loop;
    }

    public Executor background() {
        return background;
    }

    public Lake lake() {
        return lake;
    }

    public BaseCopier bases() {
        return bases;
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    public Gate tables() {
        return tables;
    }

    public Gate batches() {
        return batches;
    }

    /** How many logged rows of tables with several tablets are read together. */
    long cohortBytes() {
        return transferBytes / 2;
    }

    /** Runs requests that hold an object of this size, or a small one if it is 0, once there is room. */
    public <T> CompletableFuture<T> transfer(long sizeBytes, Supplier<CompletableFuture<T>> requests) {
        return transfers.pass(Math.max(sizeBytes, transferBytes / REQUESTS_AT_ONCE), () -> {
            Throwable cause = stopped;
            return cause == null ? requests.get() : Futures.failed(cause);
        });
    }

    /** A failure ends the whole job, so that what is queued does not wait for a store that is down. */
    public CompletableFuture<Void> upload(ObjectStore store, String key, byte[] bytes) {
        return store.upload(key, bytes).whenComplete((_, failure) -> {
            if (failure != null) {
                stop(failure);
            } else {
                tally.objects.increment();
                tally.bytes.add(bytes.length);
            }
        });
    }

    /** Fails every transfer that has not begun. */
    public void stop(Throwable cause) {
        stopped = cause;
    }

    public void countTable() {
        tally.tables.increment();
    }

    public void countReplaced() {
        tally.replaced.increment();
    }

    public Progress progress() {
        return new Progress(tally.tables.sum(), tally.objects.sum(), tally.bytes.sum(), tally.replaced.sum());
    }
}
