package io.tidewater.bench.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.history.RowIds;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads receipts' snapshots. A run may outlast a receipt, so one that is about to expire is read then, which also tests
 * that it stays readable for as long as it says. Thread-safe.
 */
public final class Receipts implements AutoCloseable {
    /** Time enough to read a whole burst's receipts. */
    private static final Duration BEFORE_EXPIRY = Duration.ofSeconds(45);

    /** These run beside the load, so they are few. */
    private static final int EARLY_READERS = 8;

    private final Function<Receipt, RowIds> reader;
    private final Map<Receipt, Reading> known = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timers = Executors.newScheduledThreadPool(
            EARLY_READERS, Thread.ofPlatform().daemon().name("receipts-", 0).factory());

    /** What a read of a snapshot came to. */
    sealed interface Reading {
        record Rows(RowIds ids) implements Reading {}

        record Unreadable(String cause) implements Reading {}

        /** It could not be read, but by then nothing was promised. */
        record Expired() implements Reading {}
    }

    record Snapshot(String metadataLocation, @Nullable Long id) {
        static Snapshot of(Receipt receipt) {
            return new Snapshot(receipt.metadataLocation(), receipt.snapshotId());
        }
    }

    public Receipts(StoredObjects objects) {
        this(new StockReader(objects::fetch)::read);
    }

    Receipts(Function<Receipt, RowIds> reader) {
        this.reader = reader;
    }

    /** Arranges to read it just before it expires, if the run lasts that long. */
    public void watch(Receipt receipt) {
        long delay = receipt.readableUntilMillis() - BEFORE_EXPIRY.toMillis() - System.currentTimeMillis();
        timers.schedule(() -> known.put(receipt, fetch(receipt)), delay, MILLISECONDS);
    }

    Reading read(Receipt receipt) {
        Reading reading = known.get(receipt);
        if (reading == null) {
            reading = fetch(receipt);
            known.put(receipt, reading);
        }
        return reading;
    }

    RowIds rowsOf(Receipt receipt) {
        if (read(receipt) instanceof Reading.Rows(RowIds ids)) {
            return ids;
        }
        throw new TidewaterException(ErrorCode.UNAVAILABLE, "cannot read the receipt " + receipt.metadataLocation());
    }

    private Reading fetch(Receipt receipt) {
        try {
            return new Reading.Rows(reader.apply(receipt));
        } catch (RuntimeException e) {
            return System.currentTimeMillis() > receipt.readableUntilMillis()
                    ? new Reading.Expired()
                    : new Reading.Unreadable(
                            String.valueOf(TidewaterException.from(e).getMessage()));
        }
    }

    @Override
    public void close() {
        timers.shutdownNow();
    }
}
