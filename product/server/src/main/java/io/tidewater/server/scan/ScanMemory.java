package io.tidewater.server.scan;

import io.tidewater.core.memory.MemoryPool;
import io.tidewater.lake.scan.Allowance;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a node's scans share. Thread-safe.
 *
 * <ul>
 *   <li>A quarter is kept for small scans, so that they never queue behind large ones.
 *   <li>Scans ask for more as they go, so one at a time may overdraw: otherwise all could wait for each other.
 *   <li>A scan whose reader is behind parks when others wait, and keeps only what it has yet to send. If even that leaves
 *       no room, the parked scan that keeps the most is evicted.
 * </ul>
 */
final class ScanMemory {
    private static final long SMALL_SCAN_BYTES = 16 << 20;

    private final MemoryPool pool;
    private final Duration patience;
    private final Set<Lease> waiting = new LinkedHashSet<>();
    private final Set<Lease> parked = new HashSet<>();
    private @Nullable Lease overdrawn;

    /** @param patience how long a scan waits for parked ones before one of them is evicted */
    ScanMemory(MemoryPool pool, Duration patience) {
        this.pool = pool;
        this.patience = patience;
    }

    /** @param await blocks for a future, or throws if the scan's reader has left */
    Lease lease(Consumer<CompletableFuture<?>> await) {
        return new Lease(await);
    }

    synchronized boolean isWanted() {
        return !waiting.isEmpty();
    }

    private long limitForLarge() {
        long limit = pool.limitBytes();
        return limit - limit / 4;
    }

    private boolean fits(Lease lease, long bytes) {
        return lease.held + bytes <= SMALL_SCAN_BYTES
                ? bytes - (overdrawn == null ? 0 : overdrawn.held) <= pool.freeBytes()
                : pool.heldBytes() + bytes <= limitForLarge();
    }

    private boolean isFullOfParked() {
        return parked.stream()
                        .filter(lease -> !lease.evicted)
                        .mapToLong(lease -> lease.held)
                        .sum()
                >= limitForLarge();
    }

    private void serveWaiting() {
        if (pool.heldBytes() <= limitForLarge()) {
            overdrawn = null;
        }
        for (Lease lease : List.copyOf(waiting)) {
            boolean fits = fits(lease, lease.wanted);
            if (!fits && overdrawn == null && !isFullOfParked()) {
                overdrawn = lease;
            }
            if (fits || lease.equals(overdrawn)) {
                waiting.remove(lease);
                lease.add(lease.wanted);
                lease.turn.complete(null);
            }
        }
    }

    /** One scan's share. */
    final class Lease implements Allowance, AutoCloseable {
        private final Consumer<CompletableFuture<?>> await;
        private CompletableFuture<@Nullable Void> turn = new CompletableFuture<>();
        private long held;
        private long wanted;
        private boolean evicted;

        private Lease(Consumer<CompletableFuture<?>> await) {
            this.await = await;
        }

        @Override
        public void take(long bytes) {
            synchronized (ScanMemory.this) {
                parked.remove(this);
                evicted = false;
                if (bytes == 0 || fits(this, bytes) || equals(overdrawn)) {
                    add(bytes);
                    return;
                }
                wanted = bytes;
                turn = new CompletableFuture<>();
                waiting.add(this);
                serveWaiting();
            }
            while (!turn.isDone()) {
                await.accept(turn.copy().completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS));
                evictForWaiting();
            }
        }

        private void evictForWaiting() {
            synchronized (ScanMemory.this) {
                if (!turn.isDone() && isFullOfParked()) {
                    parked.stream()
                            .filter(lease -> !lease.evicted)
                            .max(Comparator.comparingLong(lease -> lease.held))
                            .ifPresent(lease -> lease.evicted = true);
                }
            }
        }

        @Override
        public boolean tryTake(long bytes) {
            synchronized (ScanMemory.this) {
                boolean spare =
                        bytes == 0 || (fits(this, bytes) && (waiting.isEmpty() || held + bytes <= SMALL_SCAN_BYTES));
                add(spare ? bytes : 0);
                return spare;
            }
        }

        @Override
        public void give(long bytes) {
            synchronized (ScanMemory.this) {
                add(-bytes);
                if (bytes > 0) {
                    serveWaiting();
                }
            }
        }

        @Override
        public <T> T await(CompletableFuture<T> read) {
            await.accept(read);
            return read.join();
        }

        long held() {
            synchronized (ScanMemory.this) {
                return held;
            }
        }

        /** Holds just this much, until the next {@link #take}. False once the scan must end to make room. */
        boolean park(long bytes) {
            synchronized (ScanMemory.this) {
                parked.add(this);
                shrinkTo(bytes);
                return !evicted;
            }
        }

        @Override
        public void close() {
            synchronized (ScanMemory.this) {
                waiting.remove(this);
                parked.remove(this);
                shrinkTo(0);
            }
        }

        private void shrinkTo(long bytes) {
            if (equals(overdrawn)) {
                overdrawn = null;
            }
            add(bytes - held);
            serveWaiting();
        }

        private void add(long bytes) {
            held += bytes;
            pool.add(bytes);
        }
    }
}
